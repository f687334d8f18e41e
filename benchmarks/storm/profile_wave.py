#!/usr/bin/python3
"""Runs a scenario with one wave on a local cluster, and prints where the wave's time went."""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import threading
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

PHASES = ("prepare", "converge", "admit", "release", "acquire", "commit")
SAMPLE_INTERVAL_SECONDS = 1
SECTOR_SIZE = 512
MIB = 1 << 20
SLOWEST_HOST_COUNT = 4

# Cumulative values by (node or "machine", counter name).
Counters = dict[tuple[str, str], float]


def find_daemons(run_directory: Path) -> dict[str, Path]:
    """Returns the /proc directory of each daemon of the run, by the name of its data directory."""
    prefix = f"{run_directory}/data/"
    daemons = {}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            arguments = (process / "cmdline").read_text(errors="replace").replace("=", "\0").split("\0")
        except OSError:
            continue
        if "--data-dir" in arguments:
            data_directory = arguments[arguments.index("--data-dir") + 1]
            if data_directory.startswith(prefix):
                daemons[data_directory.removeprefix(prefix)] = process
    return daemons


def read_counters(daemons: dict[str, Path], run_directory: Path) -> Counters:
    counters: Counters = {}
    for name, process in daemons.items():
        fields = (process / "stat").read_text().rpartition(")")[2].split()
        counters[name, "user"] = int(fields[11]) / os.sysconf("SC_CLK_TCK")
        counters[name, "kernel"] = int(fields[12]) / os.sysconf("SC_CLK_TCK")
    device = os.stat(run_directory).st_dev
    disk = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
    counters["machine", "disk_mib"] = int(disk[6]) * SECTOR_SIZE / MIB
    counters["machine", "disk_busy"] = int(disk[9]) / 1e3
    counters["machine", "sent_mib"] = int(Path("/sys/class/net/lo/statistics/tx_bytes").read_text()) / MIB
    ticks = [int(value) for value in Path("/proc/stat").read_text().split()[1:9]]
    counters["machine", "busy_cores"] = (sum(ticks[:3]) + sum(ticks[5:7])) / os.sysconf("SC_CLK_TCK")
    counters["machine", "stolen_cores"] = ticks[7] / os.sysconf("SC_CLK_TCK")
    return counters


def run_scenario(program: Path, scenario: Path, run_directory: Path) -> tuple[Any, dict[float, Counters]]:
    """Returns the result document, and the counters by seconds since the start of the drain."""
    samples: dict[float, Counters] = {}
    has_drain_ended = threading.Event()

    def sample_counters(daemons: dict[str, Path]) -> None:
        start_time = time.monotonic()
        while not has_drain_ended.is_set():
            samples[time.monotonic() - start_time] = read_counters(daemons, run_directory)
            has_drain_ended.wait(SAMPLE_INTERVAL_SECONDS)

    command: list[str | Path] = [program, "bench", "run", scenario, "--dir", run_directory]
    daemons: dict[str, Path] = {}
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as process:
        for line in process.stderr or ():
            sys.stderr.write(line)
            if "] warming up" in line:
                daemons = find_daemons(run_directory)
            elif "] draining" in line:
                threading.Thread(target=sample_counters, args=(daemons,), daemon=True).start()
            elif "] drain " in line and " VMs remain" in line and " running" not in line:
                has_drain_ended.set()
    return json.loads((run_directory / "result.json").read_text()), samples


def get_percentile(values: list[float], percent: int) -> float:
    return sorted(values)[-(-len(values) * percent // 100) - 1]


def format_percentiles(values: list[float], *percents: int) -> str:
    return "/".join(f"{get_percentile(values, percent):.1f}" for percent in percents)


def print_phases(migrations_by_host: dict[str, list[Any]]) -> None:
    print("phase: hosts finished at p50/p90/last s; one migration p50/p99 ms")
    for index, phase in enumerate(PHASES):
        def get_end_seconds(migration: Any) -> float:
            later_ms = sum(migration["phase_ms"].get(later, 0) for later in PHASES[index + 1:])
            return float(migration["end_seconds"] - later_ms / 1e3)

        host_times = [max(map(get_end_seconds, migrations)) for migrations in migrations_by_host.values()]
        durations = [migration["phase_ms"].get(phase, 0)
                     for migrations in migrations_by_host.values() for migration in migrations]
        print(f"  {phase}: {format_percentiles(host_times, 50, 90, 100)}; "
              f"{format_percentiles(durations, 50, 99)}")


def print_usage(result: Any, samples: dict[float, Counters], sources: set[str], end_seconds: float) -> None:
    duration = min((seconds for seconds in samples if seconds > min(samples)),
                   key=lambda seconds: abs(seconds - end_seconds))
    rates: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    members = defaultdict(set)
    for (node, name), value in samples[duration].items():
        role = "source" if node in sources else node.partition("-")[0]
        members[role].add(node)
        rates[role][name] += (value - samples[min(samples)][node, name]) / duration
    print(f"first {duration:.0f} s, per second and node:")
    for role, role_rates in sorted(rates.items()):
        print(f"  {role} x{len(members[role])}:",
              *(f"{name}={rate / len(members[role]):.3g}" for name, rate in role_rates.items()))
    series = [sample for sample in result["time_series"] if 0 < sample["seconds"] <= duration]
    print("  pool MiB/s:", *(
        f"{name}={sum(sample[name + '_bytes_per_second'] for sample in series) / len(series) / MIB:.0f}"
        for name in ("storage_write", "storage_read", "writeback", "guest_write")))


def print_profile(result: Any, samples: dict[float, Counters]) -> None:
    migrations_by_host = defaultdict(list)
    for migration in result["migration_list"]:
        migrations_by_host[migration["source_host"]].append(migration)
    end_times = {host: max(migration["end_seconds"] for migration in migrations)
                 for host, migrations in migrations_by_host.items()}
    print(f"verdict={result['verdict']} violations={result['violation_count']} {result['migrations']}")
    print(f"drain={result['drain_seconds']:.1f} s floor={result['drain_floor_seconds']:.1f} s "
          f"dirty={result['dirty_bytes_at_start'] / MIB:.0f} MiB "
          f"stall={result['migrating_guests']['longest_stall_ms']:.0f} ms")
    print_phases(migrations_by_host)
    print_usage(result, samples, set(end_times), get_percentile(list(end_times.values()), 90))
    hosts = sorted(end_times, key=end_times.__getitem__)
    print("the first, the median and the last hosts: end s, attempts, dirty MiB, start of the last attempt s")
    for host in [hosts[0], hosts[len(hosts) // 2], *hosts[-SLOWEST_HOST_COUNT:]]:
        migrations = migrations_by_host[host]
        print(f"  {host}: {end_times[host]:.1f} {len(migrations)} "
              f"{sum(migration['dirty_bytes_at_start'] for migration in migrations) / MIB:.0f} "
              f"{max(migration['start_seconds'] for migration in migrations):.1f}")
    print("pause ms:", *(f"{name}={result['pause_ms'][name]:.1f}" for name in ("p50", "max", "p99")))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--program", type=Path, default=Path(__file__).parents[2] / "build/bin/handoff")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        result, samples = run_scenario(arguments.program, arguments.scenario, Path(directory) / "run")
    print_profile(result, samples)
    sys.exit(result["verdict"] != "passed")


if __name__ == "__main__":
    main()
