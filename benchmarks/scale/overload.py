"""How soon the reports of a stub fleet succeed again after the leader has lacked CPU time in a wave."""
import contextlib
import os
import subprocess
import time
from pathlib import Path
from typing import Any, Iterator

from .stub_cluster import StubCluster

BUSY_PROCESS_COUNT = 15
OVERLOAD_SECONDS = 20
RECOVERY_TIMEOUT_SECONDS = 80
# The fleet has recovered at the start of an interval of this length without a failed report or a down node.
STABLE_SECONDS = 5
POLL_INTERVAL_SECONDS = 0.5


@contextlib.contextmanager
def starve_process(pid: int) -> Iterator[None]:
    """Confines the busiest thread of `pid` to one CPU, which it shares with busy processes."""
    task = max(Path(f"/proc/{pid}/task").iterdir(),
               key=lambda path: int((path / "schedstat").read_text().split()[0]))
    cpus = sorted(os.sched_getaffinity(0))
    with contextlib.ExitStack() as stack:
        for _ in range(BUSY_PROCESS_COUNT):
            # The kernel may first divide the CPU among the sessions.
            process = subprocess.Popen(["sh", "-c", "while :; do :; done"], start_new_session=True)
            stack.callback(stack.enter_context(process).kill)
            os.sched_setaffinity(process.pid, cpus[-1:])
        stack.callback(os.sched_setaffinity, int(task.name), cpus)
        os.sched_setaffinity(int(task.name), cpus[-1:])
        yield


def measure_overload(cluster: StubCluster, host_indexes: range) -> dict[str, Any]:
    pid = cluster.processes[cluster.find_leader()].pid
    drain = cluster.run_cli("host", "drain", "--no-wait", *(f"host-{index}" for index in host_indexes))
    with starve_process(pid):
        time.sleep(OVERLOAD_SECONDS)
    end_time = healthy_time = time.monotonic()
    statistics = [cluster.take_stub_statistics()]
    while time.monotonic() < min(healthy_time + STABLE_SECONDS, end_time + RECOVERY_TIMEOUT_SECONDS):
        time.sleep(POLL_INTERVAL_SECONDS)
        nodes = cluster.run_cli("cluster", "status")["nodes"]
        statistics.append(cluster.take_stub_statistics())
        if statistics[-1]["failed_report_count"] > 0 or any(node["state"] != "up" for node in nodes):
            healthy_time = time.monotonic()
    has_recovered = time.monotonic() >= healthy_time + STABLE_SECONDS
    summary = cluster.run_cli("drain", "wait", str(drain["id"]))
    return {"recovery_seconds": healthy_time - end_time if has_recovered else None,
            **{key: sum(entry[key] for entry in statistics)
               for key in ("failed_report_count", "restart_count", "completed_migration_count")},
            **{key: summary.get(key) for key in ("state", "migrations")}}
