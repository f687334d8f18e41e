#!/usr/bin/python3
"""Compares the data path with Ceph RBD, nbdkit and the device, and prints a Markdown table.

It installs missing Debian packages, and needs the programs of scripts/build.sh. Each system runs alone, on
loopback, in a temporary directory. journal/earlier-figures.md has the method. One row takes seconds:

  benchmarks/compare_data_path.py --systems handoff-tls --rows read --disk-counts 1 --runs 1
"""
import argparse
import contextlib
import functools
import signal
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Callable, Iterator

from data_path import operations, storm
from data_path.ceph import Ceph
from data_path.handoff import Handoff
from data_path.system import DISK_COUNT, MIB, REPOSITORY, Metrics, Settings
from data_path.workloads import Workloads, measure_device, measure_nbdkit

SYSTEMS = ["handoff-tls", "handoff", "ceph", "nbdkit", "device"]
# In execution order: the scattered writes fragment the disks for the rows after them.
ROWS = ["sequential", "read", "flush", "scattered", "fragmented-read", "loaded-flush", "verify", "recovery",
        "clone", "snapshot", "hit", "storm", "cache-memory", "listing"]


class HelpFormatter(argparse.ArgumentDefaultsHelpFormatter, argparse.RawDescriptionHelpFormatter):
    """Shows the defaults, and keeps the layout of the description."""


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=HelpFormatter)
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS, help="table columns")
    parser.add_argument("--rows", nargs="+", choices=ROWS, default=ROWS[:-2], help="groups of table rows")
    parser.add_argument("--runs", type=int, default=3, help="alternating runs of each system")
    parser.add_argument("--seconds", type=int, default=4, help="duration of a timed workload")
    parser.add_argument("--disk-mib", type=int, default=512, help="size of each of the 8 disks")
    parser.add_argument("--disk-counts", nargs="+", type=int, choices=range(1, DISK_COUNT + 1),
                        default=[DISK_COUNT, 1], help="numbers of disks that a workload uses at once")
    parser.add_argument("--live-fraction", type=float, default=0.5, help="the disks' share of the capacity")
    parser.add_argument("--host-shards", type=int, default=16, help="--shards of handoff-host")
    parser.add_argument("--storage-shards", type=int, default=4, help="--shards of handoff-storage")
    parser.add_argument("--cluster-argument", action="append", default=[],
                        help="additional argument of `handoff cluster up`")
    parser.add_argument("--programs", type=Path, default=REPOSITORY / "build/bin", help="handoff programs")
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"),
                        help="a directory on the device; the defaults need 28 GiB")
    return parser.parse_args()


def list_measurements(system: Handoff | Ceph) -> dict[str, Callable[[], Metrics]]:
    workloads = Workloads(system)
    common: dict[str, Callable[[], Metrics]] = {
        "sequential": workloads.measure_sequential_writes,
        "read": workloads.measure_cold_reads,
        "flush": workloads.measure_flushes,
        "scattered": workloads.measure_scattered_writes,
        "fragmented-read": workloads.measure_fragmented_reads,
        "verify": workloads.verify_data,
        "clone": workloads.measure_clone,
        "snapshot": workloads.measure_snapshot,
        "hit": workloads.measure_cache_hits,
    }
    if isinstance(system, Ceph):
        return {**common, "storm": functools.partial(storm.measure_ceph_storm, system)}
    return {**common,
            "loaded-flush": functools.partial(operations.measure_flushes_under_load, system, workloads),
            "recovery": functools.partial(operations.measure_recovery, system, workloads),
            "storm": functools.partial(storm.measure_handoff_storm, system),
            "cache-memory": functools.partial(operations.measure_cache_memory, system),
            "listing": functools.partial(operations.measure_listings, system)}


def measure_system(name: str, rows: list[str], directory: Path, settings: Settings) -> Iterator[Metrics]:
    if name == "device":
        yield measure_device(directory, settings, rows)
    elif name == "nbdkit":
        yield measure_nbdkit(directory, settings) if "hit" in rows else {}
    else:
        with contextlib.ExitStack() as stack:
            measurements = list_measurements(
                Ceph(stack, directory, settings) if name == "ceph"
                else Handoff(stack, directory, settings, uses_tls=name == "handoff-tls"))
            for row in ROWS:
                if row in rows and row in measurements:
                    yield measurements[row]()


def format_value(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def format_cell(values: list[float]) -> str:
    """Return the median, and the range of several runs."""
    if len(values) < 2:
        return "".join(map(format_value, values))
    return "{} ({}-{})".format(*map(format_value, (statistics.median(values), min(values), max(values))))


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    subprocess.run(["bash", "-c", "source scripts/common.sh && install_packages $0",
                    "benchmarks/data_path/packages.txt"], cwd=REPOSITORY, check=True)
    settings = Settings(arguments.programs.resolve(), arguments.disk_mib * MIB, arguments.seconds,
                        arguments.host_shards, arguments.storage_shards, arguments.live_fraction,
                        arguments.disk_counts, arguments.cluster_argument)
    table: dict[str, dict[str, list[float]]] = {}
    for name in arguments.systems * arguments.runs:
        with tempfile.TemporaryDirectory(prefix="data-path-", dir=arguments.directory.resolve()) as directory:
            for metrics in measure_system(name, arguments.rows, Path(directory), settings):
                for label, value in metrics.items():
                    print(f"{name}: {label}: {format_value(value)}", file=sys.stderr)
                    table.setdefault(label, {}).setdefault(name, []).append(value)
    print("| Workload |", " | ".join(arguments.systems), "|")
    print("|---" * (len(arguments.systems) + 1) + "|")
    for label, cells in table.items():
        texts = [format_cell(cells.get(name, [])) for name in arguments.systems]
        print("|", " | ".join([label, *texts]), "|")


if __name__ == "__main__":
    main()
