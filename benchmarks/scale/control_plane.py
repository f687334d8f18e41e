"""The controller's CPU time, failovers and query latencies in a large fleet, idle and in a wave."""
import json
import os
import resource
import statistics
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from data_path.system import read_process_field

from .overload import measure_overload
from .stub_cluster import CONTROLLER_NAMES, StubCluster, run_stub_cluster

PHASE_NAMES = ("idle", "wave", "failover", "failover-in-wave")
# These take long, so they run only on request.
OPTIONAL_PHASE_NAMES = ("overload-in-wave", "rollout")
# `vm show` is the floor of a query: the start of the client, and the wait for the queued commits.
QUERIES = {"cluster_status_seconds": ("cluster", "status"), "vm_list_seconds": ("vm", "list"),
           "vm_show_seconds": ("vm", "show", "vm-0")}
QUERY_INTERVAL_SECONDS = 0.5
# One interval of the replica scan.
IDLE_SECONDS = 30
SETTLING_TIMEOUT_SECONDS = 120
FAILOVER_DELAY_SECONDS = 2.5
# One process has the listeners and connections of every stub host and storage shard.
STUB_DESCRIPTORS_PER_HOST = 5.2


def read_thread_seconds(pid: int) -> dict[str, float]:
    return {path.parent.name: int(path.read_text().split()[0]) / 1e9
            for path in Path(f"/proc/{pid}/task").glob("*/schedstat")}


def get_busiest_thread_seconds(initial_seconds: dict[str, float], pid: int) -> float:
    final_seconds = read_thread_seconds(pid)
    return max(seconds - initial_seconds.get(thread, 0) for thread, seconds in final_seconds.items())


def time_query(cluster: StubCluster, *arguments: str) -> float:
    start_time = time.monotonic()
    subprocess.run([*cluster.cli_command, *arguments], stdout=subprocess.DEVNULL, check=True)
    return time.monotonic() - start_time


def summarize_latencies(latencies: list[float]) -> dict[str, float]:
    return {"median": statistics.median(latencies), "max": max(latencies), "count": len(latencies)}


def wait_until_settled(cluster: StubCluster) -> None:
    """Return once every replica has been scanned, and the standby uses no more CPU time for its load."""
    deadline = time.monotonic() + SETTLING_TIMEOUT_SECONDS
    (standby,) = set(CONTROLLER_NAMES) - {cluster.find_leader()}
    pid = cluster.processes[standby].pid
    idle_count = 0
    while idle_count < 3 and time.monotonic() < deadline:
        initial_seconds = read_thread_seconds(pid)
        time.sleep(1)
        is_idle = (get_busiest_thread_seconds(initial_seconds, pid) < 0.03 and
                   cluster.run_cli("cluster", "status")["replica_health"]["degraded_log_count"] == 0)
        idle_count = idle_count + 1 if is_idle else 0


def measure_idle_fleet(cluster: StubCluster) -> dict[str, Any]:
    leader = cluster.find_leader()
    pid = cluster.processes[leader].pid
    initial_seconds = read_thread_seconds(pid)
    time.sleep(IDLE_SECONDS)
    result: dict[str, Any] = {
        "thread_percent": 100 * get_busiest_thread_seconds(initial_seconds, pid) / IDLE_SECONDS,
        "memory_mib": {"leader" if name == leader else "standby":
                       read_process_field(cluster.processes[name].pid, "status", "RssAnon") // 1024
                       for name in CONTROLLER_NAMES}}
    for key, arguments in QUERIES.items():
        result[key] = summarize_latencies([time_query(cluster, *arguments) for _ in range(3)])
    return result


def replace_leader(cluster: StubCluster, leader: str) -> dict[str, Any]:
    start_time = time.monotonic()
    cluster.kill_process(leader)
    cluster.run_cli("vm", "show", "vm-0")
    return {"failover_seconds": time.monotonic() - start_time}


def measure_wave(cluster: StubCluster, host_indexes: range, killed_leader: str | None) -> dict[str, Any]:
    """With a failover, the queries and the CPU time are those of the new leader."""
    (survivor,) = set(CONTROLLER_NAMES) - {killed_leader} if killed_leader else {cluster.find_leader()}
    pid = cluster.processes[survivor].pid
    initial_seconds = read_thread_seconds(pid)
    start_time = time.monotonic()
    result: dict[str, Any] = {}
    with ThreadPoolExecutor() as executor:
        host_names = [f"host-{index}" for index in host_indexes]
        command = [*cluster.cli_command, "--json", "host", "drain", *host_names]
        drain = executor.submit(lambda: subprocess.run(command, capture_output=True))
        if killed_leader:
            time.sleep(FAILOVER_DELAY_SECONDS)
            result |= replace_leader(cluster, killed_leader)

        def repeat_query(arguments: tuple[str, ...]) -> list[float]:
            latencies: list[float] = []
            while not latencies or not drain.done():
                time.sleep(QUERY_INTERVAL_SECONDS)
                latencies.append(time_query(cluster, *arguments))
            return latencies

        queries = {key: executor.submit(repeat_query, arguments) for key, arguments in QUERIES.items()}
        summary = json.loads(drain.result().stdout)
        result |= {"drain_seconds": time.monotonic() - start_time,
                   "thread_seconds": get_busiest_thread_seconds(initial_seconds, pid)}
        result |= {key: summarize_latencies(query.result()) for key, query in queries.items()}
    return result | {key: summary.get(key) for key in ("state", "migrations", "error")}


def measure_rollout(cluster: StubCluster, wave_size: int) -> dict[str, Any]:
    """No machine reboots, so this is many times the load of a real rollout."""
    pid = cluster.processes[cluster.find_leader()].pid
    initial_seconds = read_thread_seconds(pid)
    start_time = time.monotonic()
    command = [*cluster.cli_command, "--json", "rollout", f"--wave-size={wave_size}", "--exec=true",
               "--wait-for=exit", "--soak=10s", f"--log-dir={cluster.directory}"]
    summary = json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)
    return {"rollout_seconds": time.monotonic() - start_time,
            "thread_seconds": get_busiest_thread_seconds(initial_seconds, pid),
            **{key: summary.get(key) for key in ("state", "progress", "error")}}


def measure_phase(cluster: StubCluster, phase: str, wave_host_indexes: range) -> dict[str, Any]:
    wait_until_settled(cluster)
    cluster.take_stub_statistics()
    log_texts = {"down_host_count": "host is down", "term_count": "became the leader",
                 "reload_count": "loaded the replayed records"}
    initial_counts = {key: cluster.count_controller_log_lines(text) for key, text in log_texts.items()}
    killed_leader = cluster.find_leader() if phase.startswith("failover") else None
    if phase == "overload-in-wave":
        result = measure_overload(cluster, wave_host_indexes)
    elif phase.endswith("wave"):
        result = measure_wave(cluster, wave_host_indexes, killed_leader)
    elif phase == "rollout":
        result = measure_rollout(cluster, len(wave_host_indexes))
    else:
        result = replace_leader(cluster, killed_leader) if killed_leader else measure_idle_fleet(cluster)
    recorded_hosts = {vm["name"]: vm["host"] for vm in cluster.run_cli("vm", "list")["vms"]}
    result["stubs"] = cluster.take_stub_statistics()
    host_indexes = result["stubs"].pop("host_indexes")
    result["misplaced_vm_count"] = sum(recorded_hosts[f"vm-{vm_index}"] != f"host-{host_index}"
                                       for vm_index, host_index in enumerate(host_indexes))
    result["stub_descriptor_count"] = len(os.listdir(f"/proc/{cluster.processes['stubs'].pid}/fd"))
    if killed_leader:
        cluster.start_controller(killed_leader)
    return result | {key: cluster.count_controller_log_lines(text) - initial_counts[key]
                     for key, text in log_texts.items()}


def measure_control_plane(program_directory: Path, stub_program: Path, directory: Path, host_count: int,
                          phases: list[str], has_aged_witnesses: bool) -> dict[str, Any]:
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if STUB_DESCRIPTORS_PER_HOST * host_count > descriptor_limit:
        sys.exit(f"host_count={host_count} needs {STUB_DESCRIPTORS_PER_HOST * host_count:.0f} file "
                 f"descriptors, but the hard limit is {descriptor_limit}")
    wave_size = host_count // 10
    with run_stub_cluster(program_directory, directory) as cluster:
        cluster.start_stubs(stub_program, f"--hosts={host_count}", f"--servers={max(3, wave_size)}",
                            *["--aged-witnesses"] * has_aged_witnesses)
        for name in CONTROLLER_NAMES:
            cluster.start_controller(name)
        results = []
        for index, phase in enumerate(phases):
            wave_start = wave_size * sum(earlier.endswith("wave") for earlier in phases[:index])
            host_indexes = range(wave_start, wave_start + wave_size)
            results.append({"phase": phase} | measure_phase(cluster, phase, host_indexes))
            print(json.dumps(results[-1]), file=sys.stderr, flush=True)
    return {"phases": results}
