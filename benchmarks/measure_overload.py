#!/usr/bin/python3
"""Starves a local cluster of CPU time, and measures how soon it is healthy after that has ended.

Every thread of the cluster gets one CPU and the lowest priority, beside busy processes. Calls then time out,
so the daemons reconnect with TLS while they cannot keep up. Run it as root.
"""

import argparse
import contextlib
import json
import os
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

LOWEST_PRIORITY = 19
RECOVERY_TIMEOUT_SECONDS = 120
# The cluster has recovered at the start of a healthy interval of this length.
STABLE_SECONDS = 5


class Cluster:
    def __init__(self, program: Path, directory: str) -> None:
        self.program = program
        self.directory = directory

    def run_command(self, *arguments: object, check: bool = True) -> Any:
        command = [self.program, "--json", "--config", f"{self.directory}/config.toml", *arguments]
        return json.loads(subprocess.run(list(map(str, command)), stdout=subprocess.PIPE, check=check,
                                         stderr=subprocess.DEVNULL).stdout)

    def create_vm(self, name: str) -> None:
        self.run_command("disk", "create", name, "--size", "80G")
        self.run_command("vm", "create", name, "--disk", name, "--driver", "workload",
                         "--workload=requests_per_second=1", "--workload=working_set=64K")

    def list_daemon_pids(self) -> list[int]:
        nodes = self.run_command("cluster", "status")["nodes"]
        return [node.get("daemon_pid") or node["pid"] for node in nodes if node["role"] != "etcd"]

    def is_healthy(self) -> bool:
        status = self.run_command("cluster", "status", check=False)
        if "replica_health" not in status or any(node["state"] != "up" for node in status["nodes"]):
            return False
        vms = self.run_command("vm", "list", check=False).get("vms", [])
        return bool(vms) and all(vm["state"] == "running" for vm in vms)

    def measure_recovery_seconds(self) -> float | None:
        start_time = time.monotonic()
        healthy_time = None
        while time.monotonic() < start_time + RECOVERY_TIMEOUT_SECONDS:
            healthy_time = (healthy_time or time.monotonic()) if self.is_healthy() else None
            if healthy_time and time.monotonic() > healthy_time + STABLE_SECONDS:
                return round(healthy_time - start_time, 1)
            time.sleep(0.2)
        return None


def schedule_threads(pids: list[int], cpus: list[int], priority: int) -> None:
    for pid in pids:
        # The kernel may first divide the CPU among the sessions.
        with contextlib.suppress(FileNotFoundError):
            Path(f"/proc/{pid}/autogroup").write_text(str(priority))
        for path in Path(f"/proc/{pid}/task").glob("*"):
            # A thread may have ended, and those of io_uring accept no affinity.
            with contextlib.suppress(OSError):
                os.setpriority(os.PRIO_PROCESS, int(path.name), priority)
                os.sched_setaffinity(int(path.name), cpus)


def read_cpu_seconds(pids: list[int]) -> float:
    fields = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    return sum(int(values[11]) + int(values[12]) for values in fields) / os.sysconf("SC_CLK_TCK")


def measure_overload(cluster: Cluster, options: argparse.Namespace) -> dict[str, Any]:
    cpus = sorted(os.sched_getaffinity(0))
    cluster.run_command("cluster", "up", "--dir", cluster.directory, "--hosts", options.hosts, "--storage",
                        options.servers, "--host-option", "cache-size=16M", "--host-option", "busy-poll=0s",
                        "--storage-option", "busy-poll=0s")
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(cluster.create_vm, [f"vm-{index}" for index in range(options.vms)]))
    pids = cluster.list_daemon_pids()
    with contextlib.ExitStack() as overload:
        for _ in range(options.busy_processes):
            process = overload.enter_context(subprocess.Popen(["sh", "-c", "while :; do :; done"]))
            overload.callback(process.kill)
            os.sched_setaffinity(process.pid, cpus[:1])
        overload.callback(schedule_threads, pids, cpus, 0)
        schedule_threads(pids, cpus[:1], LOWEST_PRIORITY)
        time.sleep(options.seconds)
    initial_cpu_seconds = read_cpu_seconds(pids)
    recovery_seconds = cluster.measure_recovery_seconds()
    vms = cluster.run_command("vm", "list", check=False).get("vms", [])
    return {"recovery_seconds": recovery_seconds,
            "recovery_cpu_seconds": round(read_cpu_seconds(pids) - initial_cpu_seconds, 1),
            "restarted_vm_count": sum(vm["restart_count"] > 0 for vm in vms)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin-dir", type=Path, default=Path(__file__).parents[1] / "build/bin")
    parser.add_argument("--hosts", type=int, default=60)
    parser.add_argument("--servers", type=int, default=12)
    parser.add_argument("--vms", type=int, default=600)
    parser.add_argument("--seconds", type=float, default=20, help="duration of the overload")
    parser.add_argument("--busy-processes", type=int, default=8)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(options.bin_dir / "handoff", directory)
        try:
            print(json.dumps(measure_overload(cluster, options)))
        finally:
            cluster.run_command("cluster", "down", "--dir", directory, "--timeout", "5s", check=False)


if __name__ == "__main__":
    main()
