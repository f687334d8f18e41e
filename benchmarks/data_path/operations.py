"""Measurements of handoff that have no counterpart in the other systems."""
import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

from .fio import run_fio
from .handoff import Handoff
from .system import DISK_COUNT, GIB, KIB, MIB, Metrics, measure_seconds, read_process_field, wait_until
from .workloads import SCATTERED, Workloads

CACHE_SIZE_FACTOR = 8
LISTED_VM_COUNT = 12_000
LISTED_HOST_COUNT = 40


def measure_flushes_under_load(system: Handoff, workloads: Workloads) -> Metrics:
    """Flush one disk while scattered writes to all the others saturate the pool."""
    workloads.fragment_disks()
    targets = workloads.open_disks(DISK_COUNT)
    system.create_disk("unrelated", 4 * MIB)
    unrelated_disk = system.open_disk("unrelated")
    with ThreadPoolExecutor() as executor:
        load = executor.submit(workloads.run_writes, targets, rw="randwrite", norandommap=1, **SCATTERED)
        result = run_fio([unrelated_disk], rw="randwrite", bs=4 * KIB, size=4 * MIB, fsync=1, time_based=1,
                         startdelay=2, runtime=max(system.settings.duration_seconds - 2, 1))
        load.result()
    return {"Flush during scattered writeback, p99 ms": result.flush_p99_ms}


def get_resident_size(pid: int) -> int:
    return read_process_field(pid, "status", "VmRSS") * KIB


def kill_first_server(system: Handoff) -> None:
    pid = system.servers[0]["pid"]
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: system.list_nodes("storage")[0]["pid"] is None, f"the end of pid={pid}")


def measure_recovery(system: Handoff, workloads: Workloads) -> Metrics:
    def get_resident_mib() -> float:
        return get_resident_size(system.servers[0]["pid"]) / MIB

    def get_copied_bytes() -> float:
        return system.read_storage_metric(0, "catch_up_bytes_total")

    workloads.open_disks(DISK_COUNT)
    metrics = {"Storage server memory, MiB": get_resident_mib()}
    kill_first_server(system)
    metrics["Storage restart after SIGKILL, s"] = measure_seconds(system.start_nodes)
    metrics["Storage server memory after restart, MiB"] = get_resident_mib()

    kill_first_server(system)
    shutil.rmtree(system.servers[0]["data_dir"])
    system.start_nodes()
    data_size = DISK_COUNT * system.settings.disk_size
    wait_until(lambda: get_copied_bytes() > 0, "the start of the rebuild")
    remaining_size = data_size - get_copied_bytes()
    seconds = measure_seconds(lambda: wait_until(lambda: get_copied_bytes() >= data_size, "the rebuild"))
    return {**metrics, "Rebuild of an empty server, MiB/s": remaining_size / MIB / seconds}


def measure_cache_memory(system: Handoff) -> Metrics:
    """Fill a second host's cache with dirty data that is never written back."""
    disk_size = CACHE_SIZE_FACTOR * system.settings.disk_size
    data_size = DISK_COUNT * disk_size
    options = [f"cache-size={3 * data_size}", f"max-dirty-per-disk={data_size}", "max-dirty-age=1h"]
    system.start_nodes("--hosts=2", *(f"--node-option=host-1:{option}" for option in options))
    targets = []
    for index in range(DISK_COUNT):
        system.create_disk(f"dirty-{index}", disk_size)
        targets.append(system.attach_disk(f"dirty-{index}", "host-1"))
    run_fio(targets, rw="randwrite", bs=16 * KIB, iodepth=32, size=disk_size)
    resident_size = get_resident_size(system.list_nodes("host")[1]["daemon_pid"])
    return {f"Host memory beyond {data_size / GIB:g} GiB of data, %": 100 * (resident_size / data_size - 1)}


def measure_listings(system: Handoff) -> Metrics:
    def create_vm(index: int) -> None:
        name = f"vm-{index}"
        system.create_disk(name, 64 * MIB)
        system.run_cli("vm", "create", name, "--disk", name, "--driver=workload",
                       "--workload=requests-per-second=0.1", "--workload=working-set=64K")

    system.start_nodes(f"--hosts={LISTED_HOST_COUNT}", "--host-option=shards=1")
    with ThreadPoolExecutor(os.cpu_count()) as executor:
        list(executor.map(create_vm, range(LISTED_VM_COUNT)))
    commands = [[noun, "list"] for noun in ("vm", "disk", "host", "storage")] + [["cluster", "status"]]
    return {f"`{' '.join(arguments)}`, s": measure_seconds(lambda: system.run_cli_as_text(*arguments))
            for command in commands for arguments in (command, [*command, "--json"])}
