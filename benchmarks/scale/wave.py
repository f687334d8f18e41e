"""Drains of half of the hosts, beside random reads and writes of the pool's other disks."""
import contextlib
import json
import subprocess
from typing import Any

from .cluster import Cluster, make_fio_command

HOST_COUNT = 16
# It is not drained.
DISK_HOST_NAME = f"host-{HOST_COUNT - 1}"
CLUSTER_ARGUMENTS = (f"--hosts={HOST_COUNT}", "--host-option=shards=1", "--host-option=cache-size=512M",
                     "--host-option=max-dirty-age=1h")
ROLES = ("storage", "host", "controller")
SCENARIO = """
[fleet]
hosts = {host_count}
precopy_duration = "200ms"

[run]
warmup = "1s"
cooldown = "1s"

[[vm]]
name = "sequential"
count = {class_vm_count}
hosts = "0-{last_drained_index}"
initial_dirty = "{dirty_kib}KiB"
working_set = "128KiB"
rate = 12
fua_share = 0
flush_interval = "never"

[[vm]]
name = "scattered"
count = {class_vm_count}
hosts = "0-{last_drained_index}"
initial_dirty = "{dirty_kib}KiB"
scatter_initial_dirty = true
working_set = "128KiB"
rate = 12
fua_share = 0
flush_interval = "never"

[[move]]
drain = "0-{last_drained_index}"

[expect]
"vms_left_behind" = {{ max = 0 }}
"""


def count_turns(cluster: Cluster) -> dict[str, list[float]]:
    names = ("event_loop_turns_total", "long_event_loop_turns_total", "long_event_loop_cpu_turns_total")
    return {role: [sum(cluster.read_metrics(role, name)) for name in names] for role in ROLES}


def run_wave(cluster: Cluster, disk_uris: list[str], vm_count: int, dirty_kib: int) -> dict[str, Any]:
    """The counts of turns and copies include the creation, verification and deletion of the VMs."""
    scenario_path = cluster.directory / "wave.toml"
    scenario_path.write_text(SCENARIO.format(host_count=HOST_COUNT, last_drained_index=HOST_COUNT // 2 - 1,
                                             class_vm_count=vm_count // 2, dirty_kib=dirty_kib))
    initial_turns = count_turns(cluster)
    initial_scrubbed_bytes = cluster.sum_storage_metric("scrubbed_bytes_total")
    with contextlib.ExitStack() as stack:
        loads = []
        for uri in disk_uris:
            command = make_fio_command(uri, "--rw=randrw", "--bs=4k", "--rate_iops=20", "--fsync=10",
                                       "--time_based", "--runtime=1h", "--thread")
            loads.append(stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL)))
            stack.callback(loads[-1].kill)
        process = subprocess.run([cluster.program, "--config", cluster.config_path, "bench", "run", "--json",
                                  scenario_path, "--history", cluster.history_directory],
                                 capture_output=True, text=True)
        if any(load.poll() is not None for load in loads):
            raise RuntimeError("fio failed on a disk of the pool")
    if process.returncode != 0:
        raise RuntimeError(f"the wave failed: exit_code={process.returncode}\n{process.stderr[-2000:]}")
    result = json.loads(process.stdout)
    turns = count_turns(cluster)
    return {
        "pause_ms": [result["pause_ms"][key] for key in ("p50", "p99", "max")],
        "pause_parts_p99_ms": {name: part["p99"] for name, part in result["pause_breakdown_ms"].items()},
        "scrubbed_mib": (cluster.sum_storage_metric("scrubbed_bytes_total") - initial_scrubbed_bytes) / 2**20,
        "drain_seconds": result["drain_seconds"],
        "drain_relocated_mib": result["pool"]["drain_relocated_bytes"] / 2**20,
        "violation_count": result["violation_count"],
        # All turns, those over 2 ms, and those over 2 ms of CPU time.
        "turns": {role: [count - initial for count, initial in zip(turns[role], initial_turns[role])]
                  for role in ROLES},
    }
