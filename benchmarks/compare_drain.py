#!/usr/bin/python3
"""Drains the same Debian guests with handoff, and with QEMU's own migration on Ceph RBD and on files.

It needs root and the programs of scripts/build.sh. It installs missing Debian packages, builds the guest, and
runs in a private network namespace. The guests of all systems boot once, and the systems then take turns.
It prints a Markdown table, and fails if a guest's RAM or a written block does not verify.
docs/performance.md describes the method. To choose the cores, run it under taskset.
"""
import argparse
import contextlib
import json
import mmap
import os
import signal
import statistics
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

sys.path[1:1] = [str(Path(__file__).resolve().parents[1] / name)
                 for name in ("benchmarks/qemu", "tools/debian_demo")]

from data_path.ceph import Ceph  # noqa: E402
from data_path.system import DISK_COUNT, MIB, REPOSITORY, Settings, run_command  # noqa: E402
from drain.guest import (BRIDGE, CLIENT_ADDRESS, LoadedGuest, Workload, list_stops,  # noqa: E402
                         write_tracing_launcher)
from drain.handoff import Handoff  # noqa: E402
from drain.plain_qemu import CephQemu, FileQemu, ZstdFileQemu  # noqa: E402
from drain.system import Environment, System, map_concurrently  # noqa: E402
from ping_client import PingClient  # noqa: E402

DEFAULT_SYSTEMS = ["handoff", "ceph", "ceph-writeback", "file"]
SYSTEMS = [*DEFAULT_SYSTEMS, "file-zstd"]
# The guest's directories whose files fill its RAM: programs, libraries and a PostgreSQL database.
RAM_CONTENTS: dict[str, list[str]] = {"random": [], "files": ["/usr", "/var/lib/postgresql"]}
WORKLOADS = {"cached": Workload(500, flush_interval_ms=10_000),
             "flushed": Workload(100, writes_per_flush=10),
             "storm": Workload(500, flush_interval_ms=10_000, has_storm=True)}
WARM_UP_SECONDS = 1
# An emulated guest is slow until the destination has translated its code again.
SETTLING_SECONDS = 1.5
# For the guest's kernel and services.
RESERVED_MEBIBYTES = 256
# A cell has the median and the maximum of a metric's values.
COLUMNS = {"drain_seconds": "Drain, s", "cpu_seconds": "CPU, s", "ping_gap_ms": "Ping gap, ms",
           "write_stall_ms": "Write stall, ms", "stop_to_resume_ms": "Stop to resume, ms",
           "ping_gap_before_ms": "Gap before, ms"}
CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "handoff"
IMAGE_DIRECTORY = CACHE_DIRECTORY / "debian"
QEMU_DIRECTORY = CACHE_DIRECTORY / "qemu-10-rbd"

Row = dict[str, Any]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=DEFAULT_SYSTEMS)
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=list(WORKLOADS))
    parser.add_argument("--runs", type=int, default=3, help="drains of each system and workload (default: 3)")
    parser.add_argument("--guests", type=int, choices=range(1, 33), default=4, metavar="COUNT",
                        help="guests of each system (default: 4)")
    parser.add_argument("--memory-mib", type=int, default=1024, help="RAM of a guest (default: 1024)")
    parser.add_argument("--populated-mib", type=int,
                        help=f"RAM that a guest fills (default: all but {RESERVED_MEBIBYTES} MiB and 3%%)")
    parser.add_argument("--contents", choices=RAM_CONTENTS, default="random",
                        help="of that RAM: random bytes, or the guest's own files (default: random)")
    parser.add_argument("--link-mbit", type=int, default=0,
                        help="emulated link of each handoff host, and the sum of QEMU's own limits")
    parser.add_argument("--channels", type=int, default=4, help="of QEMU's own migration (default: 4)")
    parser.add_argument("--baseline-seconds", type=float, default=4, help="load before a drain (default: 4)")
    parser.add_argument("--storm-mib", type=int, default=40,
                        help="dirty data of each of the 32 disks of a storm (default: 40)")
    parser.add_argument("--osd-mib", type=int, default=4096, help="size of each Ceph OSD (default: 4096)")
    parser.add_argument("--programs", type=Path, default=REPOSITORY / "build/bin", help="handoff programs")
    parser.add_argument("--baseline-programs", type=Path, help="adds another build as the system 'baseline'")
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"), help="a directory on the device")
    parser.add_argument("--json", type=Path, metavar="FILE",
                        help="also write every measurement and timeline to FILE")
    options = parser.parse_args()
    if options.runs < 1 or options.memory_mib < 2 * RESERVED_MEBIBYTES:
        parser.error(f"--runs must be positive, and --memory-mib at least {2 * RESERVED_MEBIBYTES}")
    if options.link_mbit < 0:
        parser.error(f"--link-mbit must not be negative: {options.link_mbit}")
    if options.populated_mib is None:
        options.populated_mib = options.memory_mib * 97 // 100 - RESERVED_MEBIBYTES
    options.systems = list(dict.fromkeys(options.systems)) + ["baseline"] * bool(options.baseline_programs)
    return options


def report_step(text: str) -> None:
    print(text, file=sys.stderr, flush=True)


def restart_in_namespaces(program_directory: Path) -> None:
    """The downloads come first, because the namespace has no route to the outside."""
    report_step("Preparing the packages, QEMU 10 and the Debian guest")
    run_command("bash", "-ec", 'source "$0" && install_packages "$@"', REPOSITORY / "scripts/common.sh",
                "benchmarks/drain/packages.txt", "tools/debian_demo/packages.txt")
    run_command(REPOSITORY / "scripts/unpack-qemu10.sh", QEMU_DIRECTORY, "qemu-block-extra")
    run_command(REPOSITORY / "tools/debian_demo/build-image.sh", IMAGE_DIRECTORY)
    os.environ["HANDOFF_ACCELERATOR"] = run_command(program_directory / "handoff-select-accelerator").strip()
    script = str(REPOSITORY / "scripts/run-with-bridge.sh")
    os.execv(script, [script, BRIDGE, f"{CLIENT_ADDRESS}/24", sys.executable, "-B", *sys.argv])


def start_ceph(environment: Environment, options: argparse.Namespace) -> Ceph:
    directory = environment.directory / "ceph-cluster"
    directory.mkdir()
    ceph = Ceph(environment.stack, directory, Settings(
        options.programs, disk_size=options.osd_mib * MIB // DISK_COUNT, duration_seconds=0,
        host_shard_count=0,
        storage_shard_count=0, live_fraction=1, disk_counts=[], cluster_arguments=[]))
    ceph.import_image("debian", environment.raw_image_path)
    return ceph


def create_systems(environment: Environment, options: argparse.Namespace) -> list[System]:
    ceph = start_ceph(environment, options) if any("ceph" in name for name in options.systems) else None
    systems: list[System] = []
    for name in options.systems:
        guests = [LoadedGuest(f"{name}-{index}", len(systems) * options.guests + index, IMAGE_DIRECTORY)
                  for index in range(options.guests)]
        if ceph and "ceph" in name:
            systems.append(CephQemu(name, environment, guests, ceph, uses_writeback=name == "ceph-writeback"))
        elif name.startswith("file"):
            systems.append((FileQemu if name == "file" else ZstdFileQemu)(name, environment, guests))
        else:
            programs = options.programs if name == "handoff" else options.baseline_programs
            systems.append(Handoff(name, environment, guests, programs.resolve()))
    return systems


def populate_memory(size: int) -> mmap.mmap:
    """Returns resident memory. Closed just before a drain, it becomes the destinations' RAM.

    In a virtual machine, the first access to a free page can take longer than its migration.
    """
    memory = mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE)
    memory.madvise(mmap.MADV_HUGEPAGE)
    memory[::mmap.PAGESIZE] = bytes(size // mmap.PAGESIZE)
    return memory


def read_busy_seconds() -> float:
    """Returns the total time in which the CPUs that this process may use have run any program."""
    names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    lines = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    # user, nice, system, irq and softirq
    return sum(int(fields[index]) for fields in lines if fields[0] in names
               for index in (1, 2, 3, 6, 7)) / os.sysconf("SC_CLK_TCK")


def measure_drain(system: System, workload: Workload, baseline_seconds: float) -> Row:
    guests = system.guests
    with contextlib.ExitStack() as stack:
        start_storm = system.prepare_storm(stack) if workload.has_storm else lambda: None
        spare_memory = populate_memory(len(guests) * system.environment.memory_mebibytes * MIB * 5 // 4)
        for guest in guests:
            guest.start_workload(workload)
        with PingClient([guest.address for guest in guests]) as pings:
            # Heartbeats and traces have the time of day, and pings the monotonic time.
            offset = time.monotonic() - time.time()
            time.sleep(WARM_UP_SECONDS)
            baseline = time.time(), time.time() + baseline_seconds
            time.sleep(baseline_seconds)
            start_storm()
            spare_memory.close()
            initial_busy_seconds = read_busy_seconds()
            start_time = time.time()
            system.drain_guests()
            drain_end_time = time.time()
            cpu_seconds = read_busy_seconds() - initial_busy_seconds
            time.sleep(SETTLING_SECONDS)
            end_time = time.time()
    system.finish_drain()
    trace_directory = system.environment.qemu_program.parent
    stops = [(guest, *stop) for guest in guests
             for stop in list_stops(trace_directory, guest.name, start_time)]
    return {
        "drain_seconds": [drain_end_time - start_time],
        "floor_seconds": system.get_floor_seconds(),
        "cpu_seconds": [cpu_seconds],
        "ping_gap_ms": [pings.get_longest_gap_ms(guest.address, start_time + offset, end_time + offset)
                        for guest in guests],
        "write_stall_ms": [guest.get_longest_stall_ms(start_time, end_time) for guest in guests],
        "stop_to_resume_ms": [1000 * (resume_time - stop_time) for _, stop_time, resume_time in stops],
        "timeline_ms": {
            guest.name: {"stop": 1000 * (stop_time - start_time),
                         "resume": 1000 * (resume_time - start_time),
                         "lag_at_stop": guest.get_write_lag_ms(workload, start_time, stop_time),
                         "lag_at_end": guest.get_write_lag_ms(workload, start_time, drain_end_time),
                         "lag_after_settling": guest.get_write_lag_ms(workload, start_time, end_time)}
            for guest, stop_time, resume_time in stops},
        "phases_ms": system.list_phase_times_ms(start_time),
        "ping_gap_before_ms": [pings.get_longest_gap_ms(guest.address, baseline[0] + offset,
                                                        baseline[1] + offset)
                               for guest in guests],
        "throughput_ratio": [
            statistics.mean(guest.get_write_rate(start_time, drain_end_time) for guest in guests)
            / workload.writes_per_second],
        "verified_block_count": sum(map_concurrently(LoadedGuest.stop_workload, guests))}


def run_comparison(stack: contextlib.ExitStack, options: argparse.Namespace) -> list[Row]:
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="drain-", dir=options.directory)))
    environment = Environment(
        stack, directory, write_tracing_launcher(f"{QEMU_DIRECTORY}/qemu-system-x86_64",
                                                 directory / "traces"),
        IMAGE_DIRECTORY, directory / "root.raw", options.memory_mib, options.channels,
        options.storm_mib * MIB, os.environ["HANDOFF_ACCELERATOR"], options.link_mbit * 10**6 // 8)
    report_step(f"Starting {', '.join(options.systems)}")
    run_command("qemu-img", "convert", "-Oraw", IMAGE_DIRECTORY / "root.qcow2", environment.raw_image_path)
    systems = create_systems(environment, options)
    map_concurrently(lambda system: system.boot_guests(), systems)
    guests = [guest for system in systems for guest in system.guests]
    report_step(f"Booting {len(guests)} guests, each of which fills {options.populated_mib} MiB")
    program = options.programs / "handoff-guest-load"
    map_concurrently(lambda guest: guest.start_program(stack, program, options.populated_mib,
                                                       RAM_CONTENTS[options.contents]), guests)
    rows = []
    for _ in range(options.runs):
        for name in options.workloads:
            for system in systems:
                row = measure_drain(system, WORKLOADS[name], options.baseline_seconds)
                rows.append({"workload": name, "system": system.name, **row})
                report_step(format_row(name, system.name, rows[-1:]))
    report_step("Verifying RAM")
    map_concurrently(LoadedGuest.verify_memory, guests)
    return rows


def format_row(workload_name: str, system_name: str, rows: list[Row]) -> str:
    cells = [workload_name, system_name]
    for key in COLUMNS:
        values = [value for row in rows for value in row[key]]
        precision = {"drain_seconds": 2, "cpu_seconds": 1}.get(key, 0)
        cells.append(f"{statistics.median(values):.{precision}f} ({max(values):.{precision}f})")
    ratios = [value for row in rows for value in row["throughput_ratio"]]
    cells.append(f"{statistics.median(ratios):.0%} ({min(ratios):.0%})")
    return f"| {' | '.join(cells)} |"


def print_table(rows: list[Row], options: argparse.Namespace) -> None:
    titles = ["Workload", "System", *COLUMNS.values(), "Writes completed"]
    print(f"| {' | '.join(titles)} |\n{'|---' * len(titles)}|")
    for workload in options.workloads:
        for system in options.systems:
            print(format_row(workload, system,
                             [row for row in rows if (row["workload"], row["system"]) == (workload, system)]))
    print(f"\nMedian (worst). RAM and {sum(row['verified_block_count'] for row in rows)} blocks verified.",
          f"Accelerator: {os.environ['HANDOFF_ACCELERATOR']}.")
    if floors := [row["floor_seconds"] for row in rows if row["floor_seconds"]]:
        print(f"The link needs {statistics.median(floors):.2f} s for the uncompressed data.")


def main() -> None:
    options = parse_arguments()
    if os.geteuid() != 0:
        sys.exit("compare_drain.py needs root for its network namespace")
    if "HANDOFF_IN_NAMESPACES" not in os.environ:
        os.environ["HANDOFF_IN_NAMESPACES"] = "1"
        restart_in_namespaces(options.programs)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with contextlib.ExitStack() as stack:
        rows = run_comparison(stack, options)
    if options.json:
        options.json.write_text(json.dumps(rows) + "\n")
    print_table(rows, options)


if __name__ == "__main__":
    main()
