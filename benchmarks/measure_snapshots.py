#!/usr/bin/python3
"""Measures what snapshots cost a disk on a local cluster with TLS. docs/performance.md describes the method.

stall: the longest time without a completed write during a snapshot, and the first writes after it.
reads: uncached reads of a disk with many snapshots, and of one without, which have had the same writes.
pause: the pause of a stand-in guest with many snapshots, and of one without.
"""

import argparse
import contextlib
import json
import os
import random
import statistics
import tempfile
import threading
import time
from pathlib import Path
from typing import Any

import nbd

from data_path.fio import make_nbd_target, run_fio
from data_path.system import MIB, run_command
from measure_miss_cpu import read_cpu_seconds

BLOCK_SIZE = 4096
INITIAL_DATA = os.urandom(MIB)
# The size of the writes and the pause after each, in seconds.
WRITERS = {"4KiB_paced": (BLOCK_SIZE, 0.001), "4KiB": (BLOCK_SIZE, 0.0), "256KiB": (256 * 1024, 0.0)}


class Cluster:
    def __init__(self, program_directory: Path, stack: contextlib.ExitStack) -> None:
        self.program = program_directory / "handoff"
        self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "cluster"
        run_command(self.program, "cluster", "up", "--dir", self.directory, "--hosts=2",
                    "--host-option=cache-size=8GiB", "--host-option=max-dirty-age=10m",
                    "--host-option=max-dirty-per-disk=5GiB", "--storage-option=capacity=16GiB")
        stack.callback(run_command, self.program, "cluster", "down", "--dir", self.directory, "--timeout=0s")

    def run_cli(self, *arguments: object) -> Any:
        return json.loads(run_command(self.program, "--config", self.directory / "config.toml", "--json",
                                      *arguments))

    def read_cpu_seconds(self) -> float:
        """Of the hosts and the storage servers."""
        return read_cpu_seconds([node.get("daemon_pid") or node["pid"]
                                 for node in self.run_cli("cluster", "status")["nodes"]
                                 if node["role"] in ("host", "storage")])

    def attach_disk(self, name: str, host_name: str = "host-0") -> str:
        return str(self.run_cli("disk", "attach", name, "--host", host_name)["nbd_uri"])

    def attach_without_cache(self, name: str) -> str:
        """Attaches the disk on a host that has none of its blocks. A detach keeps those of its layers."""
        run_command(self.program, "cluster", "kill", "host-1", "--dir", self.directory)
        run_command(self.program, "cluster", "up", "--dir", self.directory)
        return self.attach_disk(name, "host-1")


def connect_to_export(uri: str) -> Any:
    export = nbd.NBD()
    export.connect_uri(uri)
    return export


def fill_export(export: Any, size: int) -> None:
    """Writes the same data to every export. Each MiB starts with its offset."""
    for offset in range(0, size, MIB):
        export.pwrite(offset.to_bytes(8, "little") + INITIAL_DATA[8:], offset)


def time_durable_writes(export: Any, size: int) -> list[float]:
    """Returns the milliseconds of 4 KiB writes with FUA, each to another 4 MiB."""
    latencies = []
    for offset in random.sample(range(0, size, 4 * MIB), min(200, size // (4 * MIB))):
        data = os.urandom(BLOCK_SIZE)
        start_time = time.monotonic()
        export.pwrite(data, offset, nbd.CMD_FLAG_FUA)
        latencies.append(1e3 * (time.monotonic() - start_time))
    return latencies


def measure_stall(cluster: Cluster, dirty_size: int, writer_name: str) -> None:
    write_size, pause = WRITERS[writer_name]
    cluster.run_cli("disk", "create", "disk", "--size", dirty_size)
    export = connect_to_export(cluster.attach_disk("disk"))
    plain_latencies = time_durable_writes(export, dirty_size)
    fill_export(export, dirty_size)
    samples: list[tuple[float, float]] = []
    has_ended = threading.Event()

    def write_repeatedly() -> None:
        data = os.urandom(write_size)
        while not has_ended.wait(pause):
            start_time = time.monotonic()
            export.pwrite(data, random.randrange(dirty_size // write_size) * write_size)
            samples.append((start_time, time.monotonic()))

    writer = threading.Thread(target=write_repeatedly)
    writer.start()
    time.sleep(1)
    dirty_bytes = int(cluster.run_cli("host", "stats", "host-0")["dirty_bytes"])
    start_time = time.monotonic()
    cluster.run_cli("snapshot", "create", "busy", "--disk", "disk")
    end_time = time.monotonic()
    has_ended.set()
    writer.join()
    export.flush()
    idle_start_time = time.monotonic()
    cluster.run_cli("snapshot", "create", "idle", "--disk", "disk")
    idle_seconds = time.monotonic() - idle_start_time
    latencies = time_durable_writes(export, dirty_size)
    print(f"writer={writer_name} dirty_mib={dirty_bytes // MIB} command_s={end_time - start_time:.2f}",
          f"stall_ms={1e3 * max(end - start for start, end in samples if end > start_time):.1f}",
          f"longest_before_ms={1e3 * max(end - start for start, end in samples if end <= start_time):.1f}",
          f"idle_command_ms={1e3 * idle_seconds:.0f} first_write_ms={latencies[0]:.2f}",
          f"median_first_write_ms={statistics.median(latencies):.2f}",
          f"median_plain_write_ms={statistics.median(plain_latencies):.2f}", flush=True)
    export.shutdown()


def create_read_disks(cluster: Cluster, options: argparse.Namespace) -> None:
    """Writes both disks completely, and then the same random extents before each further snapshot."""
    size = options.disk_mib * MIB
    extent_size = options.extent_kib * 1024
    exports = []
    for name in ("plain", "layered"):
        cluster.run_cli("disk", "create", name, "--size", size)
        exports.append(connect_to_export(cluster.attach_disk(name)))
        fill_export(exports[-1], size)
    for index in range(options.layers):
        cluster.run_cli("snapshot", "create", f"snapshot-{index}", "--disk", "layered")
        for _ in range(int(size * options.changed_percent / 100) // extent_size):
            data, offset = os.urandom(extent_size), random.randrange(size // extent_size) * extent_size
            for export in exports:
                export.pwrite(data, offset)
        exports[0].flush()
    for name, export in zip(("plain", "layered"), exports):
        export.shutdown()
        cluster.run_cli("disk", "detach", name)


def measure_reads(cluster: Cluster, options: argparse.Namespace) -> None:
    size = options.disk_mib * MIB
    create_read_disks(cluster, options)
    workloads: dict[str, dict[str, Any]] = {
        "random_4KiB_depth_1": {"rw": "randread", "bs": BLOCK_SIZE, "iodepth": 1, "io_size": size // 16},
        "random_4KiB_depth_32": {"rw": "randread", "bs": BLOCK_SIZE, "iodepth": 32, "io_size": size // 2},
        "sequential_1MiB_depth_4": {"rw": "read", "bs": MIB, "iodepth": 4}}
    for _ in range(options.runs):
        for workload_name, workload in workloads.items():
            rates, cpu_seconds = {}, {}
            for name in ("plain", "layered"):
                target = make_nbd_target(cluster.attach_without_cache(name))
                initial_seconds = cluster.read_cpu_seconds()
                # fio reads no block twice.
                rates[name] = run_fio([target], size=size, **workload).get_mib_per_second()
                cpu_seconds[name] = cluster.read_cpu_seconds() - initial_seconds
                cluster.run_cli("disk", "detach", name)
            print(f"workload={workload_name} plain_mib_s={rates['plain']:.1f}",
                  f"layered_mib_s={rates['layered']:.1f} ratio={rates['layered'] / rates['plain']:.2f}",
                  f"cpu_ratio={cpu_seconds['layered'] / cpu_seconds['plain']:.2f}", flush=True)
    compare_contents(cluster, size)


def compare_contents(cluster: Cluster, size: int) -> None:
    plain, layered = (connect_to_export(cluster.attach_disk(name, "host-1")) for name in ("plain", "layered"))
    for offset in range(0, size, 4 * MIB):
        if plain.pread(4 * MIB, offset) != layered.pread(4 * MIB, offset):
            raise SystemExit(f"the disks differ: offset={offset}")


def measure_pauses(cluster: Cluster, options: argparse.Namespace) -> None:
    pauses: dict[str, list[float]] = {"plain": [], "layered": []}
    for name in pauses:
        cluster.run_cli("disk", "create", name, "--size", options.disk_mib * MIB)
        cluster.run_cli("vm", "create", name, "--host", "host-0", "--disk", name, "--driver", "workload",
                        "--workload=requests_per_second=1000")
    for index in range(options.layers):
        cluster.run_cli("snapshot", "create", f"snapshot-{index}", "--vm", "layered")
    for host_name in ["host-1", "host-0"] * 5 * options.runs:
        for name, values in pauses.items():
            values.append(cluster.run_cli("vm", "migrate", name, "--to", host_name)["pause_ms"])
    for name, values in pauses.items():
        print(f"disk={name} migration_count={len(values)} median_pause_ms={statistics.median(values):.1f}",
              f"max_pause_ms={max(values):.1f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program_directory", type=Path, metavar="BIN_DIR")
    parser.add_argument("measurement", choices=("stall", "reads", "pause"))
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--dirty-mib", type=int, default=2048)
    parser.add_argument("--writers", nargs="+", choices=WRITERS, default=list(WRITERS))
    parser.add_argument("--disk-mib", type=int, default=1024)
    parser.add_argument("--layers", type=int, default=100)
    parser.add_argument("--changed-percent", type=float, default=0.5, help="of the disk, in each layer")
    parser.add_argument("--extent-kib", type=int, default=64, help="of each of those writes")
    options = parser.parse_args()
    if options.measurement != "stall":
        measure = measure_reads if options.measurement == "reads" else measure_pauses
        with contextlib.ExitStack() as stack:
            measure(Cluster(options.program_directory, stack), options)
        return
    for writer_name in options.writers * options.runs:
        with contextlib.ExitStack() as stack:
            measure_stall(Cluster(options.program_directory, stack), options.dirty_mib * MIB, writer_name)


if __name__ == "__main__":
    main()
