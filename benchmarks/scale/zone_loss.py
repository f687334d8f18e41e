"""The restarts after a third of a stub fleet has gone silent with the leader, in a wave of a tenth."""
import collections
import time
from pathlib import Path
from typing import Any

from .control_plane import get_busiest_thread_seconds, read_thread_seconds, wait_until_settled
from .stub_cluster import CONTROLLER_NAMES, run_stub_cluster

ZONE_COUNT = 3
LOSS_DELAY_SECONDS = 1.5
OBSERVATION_SECONDS = 50
IDLE_SECONDS = 10


def measure_zone_loss(program_directory: Path, stub_program: Path, directory: Path, host_count: int,
                      host_memory_gib: int) -> dict[str, Any]:
    wave_size = host_count // 10
    server_count = ZONE_COUNT * max(1, round(wave_size / ZONE_COUNT))
    with run_stub_cluster(program_directory, directory) as cluster:
        cluster.start_stubs(stub_program, f"--hosts={host_count}", f"--servers={server_count}", "--zones",
                            f"--host-memory-gib={host_memory_gib}")
        for name in CONTROLLER_NAMES:
            cluster.start_controller(name)
        wait_until_settled(cluster)
        leader = cluster.find_leader()
        (survivor,) = set(CONTROLLER_NAMES) - {leader}
        pid = cluster.processes[survivor].pid
        drain = cluster.run_cli("host", "drain", "--no-wait",
                                *(f"host-{index}" for index in range(wave_size)))
        time.sleep(LOSS_DELAY_SECONDS)
        initial_seconds = read_thread_seconds(pid)
        cluster.kill_process(leader)
        cluster.take_stub_statistics("lose-zone")
        time.sleep(OBSERVATION_SECONDS)
        result: dict[str, Any] = {"thread_seconds": get_busiest_thread_seconds(initial_seconds, pid)}
        initial_seconds = read_thread_seconds(pid)
        time.sleep(IDLE_SECONDS)
        result["later_thread_percent"] = 100 * get_busiest_thread_seconds(initial_seconds, pid) / IDLE_SECONDS
        result["stubs"] = cluster.take_stub_statistics()
        placement = {f"vm-{vm_index}": f"host-{host_index}"
                     for vm_index, host_index in enumerate(result["stubs"].pop("host_indexes"))
                     if host_index < host_count}
        vms = cluster.run_cli("vm", "list")["vms"]
        hosts = cluster.run_cli("drain", "show", str(drain["id"]))["hosts"]
        surviving_hosts = [host for host in hosts
                           if int(host["name"].removeprefix("host-")) % ZONE_COUNT != 0]
        return result | {
            "misplaced_vm_count": len(placement.items() - {(vm["name"], vm["host"]) for vm in vms}),
            "down_vm_counts": collections.Counter(vm["spec"]["restart_priority"]
                                                  for vm in vms if vm["name"] not in placement),
            "unfinished_surviving_host_count": sum(not host["is_safe_to_reboot"] for host in surviving_hosts),
            "down_host_count": cluster.count_controller_log_lines("host is down: host="),
            "term_count": cluster.count_controller_log_lines("became the leader")}
