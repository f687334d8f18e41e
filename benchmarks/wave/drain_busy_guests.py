#!/usr/bin/python3
"""Drains fleets whose RAM sizes differ by up to a factor of 1,000 and whose dirty rates are skewed.

Each fleet is drawn at random from a seed. The floor is computed here, from the fleet's parameters alone: each
guest's RAM and the pages that it would send again with the link to itself. No guest needs a throttle.
"""

import argparse
import concurrent.futures
import dataclasses
import json
import random
import statistics
import subprocess
import tempfile
from pathlib import Path
from typing import Any

KIB_PER_MIB = 1024
MAX_FLOOR_RATIO = 1.15
MAX_DIRTY_SHARE = 0.45
# A Linux guest has this much and a sixteenth more RAM than its load fills. Its kernel populates a part.
RESERVED_MIB = 128
KERNEL_MIB = 72
QEMU_SETTINGS = 'qemu10 = true\nbridge = "br0"'


@dataclasses.dataclass(frozen=True)
class Guest:
    source_index: int
    populated_mib: int
    rewritten_mib: float
    # The dirty rate over the link's rate.
    dirty_share: float
    kernel_mib: int

    def compute_sent_mib(self) -> float:
        first_pass_mib = self.populated_mib + self.kernel_mib
        second_pass_mib = min(self.rewritten_mib, self.dirty_share * first_pass_mib)
        return first_pass_mib + second_pass_mib / (1 - self.dirty_share)


@dataclasses.dataclass(frozen=True)
class Fleet:
    source_count: int
    destination_count: int
    link_mib: int
    delay_ms: float
    guests: list[Guest]

    def compute_floor_seconds(self) -> float:
        loads_mib = [sum(guest.compute_sent_mib() for guest in self.guests if guest.source_index == index)
                     for index in range(self.source_count)]
        return max(*loads_mib, sum(loads_mib) / self.destination_count) / self.link_mib


def generate_fleet(seed: int, options: argparse.Namespace) -> Fleet:
    generator = random.Random(seed)
    source_count = options.sources or generator.randint(1, 4)
    median_share = generator.choice([0.003, 0.01, 0.02, 0.05])
    guests = []
    for source_index in range(source_count):
        for guest_index in range(options.guests or generator.randint(20, 60)):
            is_largest = guest_index == 0
            size_mib = options.min_mib * (options.max_mib / options.min_mib) ** (
                generator.uniform(0.9, 1) if is_largest else generator.random() ** 2)
            dirty_share = min(median_share * generator.lognormvariate(0, 1.5), MAX_DIRTY_SHARE)
            guests.append(Guest(source_index, round(size_mib), round(size_mib) * generator.uniform(0.05, 0.6),
                                MAX_DIRTY_SHARE if is_largest and generator.random() < 0.5 else dirty_share,
                                KERNEL_MIB if options.qemu else 0))
    destination_count = generator.choice([source_count + 1, 2 * source_count, 3 * source_count])
    return Fleet(source_count, options.destinations or destination_count,
                 options.link_mib or generator.randint(80, 200), generator.choice([0, 0.2, 1]), guests)


def format_guest(index: int, guest: Guest, link_mib: int, uses_qemu: bool) -> str:
    memory_mib = guest.populated_mib * 17 // 16 + RESERVED_MIB
    load = (f'driver = "qemu"\nmemory = "{memory_mib}MiB"' if uses_qemu
            else f'memory = "{guest.populated_mib}MiB"\nworking_set = "256KiB"\nrate = 5')
    return f"""
[[vm]]
name = "vm{index}"
hosts = "{guest.source_index}"
{load}
populated_memory = "{guest.populated_mib}MiB"
rewrite_memory = "{64 * max(1, round(guest.rewritten_mib * KIB_PER_MIB / 64))}KiB"
memory_dirty_rate = "{max(1, round(guest.dirty_share * link_mib * KIB_PER_MIB))}KiB/s"
"""


def format_scenario(fleet: Fleet, uses_qemu: bool) -> str:
    return f"""\
[fleet]
{QEMU_SETTINGS if uses_qemu else ""}
hosts = {fleet.source_count + fleet.destination_count}
storage_servers = 3
storage = {{ link_delay = "{fleet.delay_ms}ms" }}

[fleet.host]
shards = 1
cache_size = "128MiB"
link_bandwidth = "{fleet.link_mib}MiB/s"
link_delay = "{fleet.delay_ms}ms"

[run]
warmup = "{12 if uses_qemu else 3}s"
cooldown = "500ms"
{"".join(format_guest(index, guest, fleet.link_mib, uses_qemu) for index, guest in enumerate(fleet.guests))}
[[move]]
drain = "0-{fleet.source_count - 1}"
timeout = "{round(3 * fleet.compute_floor_seconds()) + 10}s"
"""


def run_seed(options: argparse.Namespace, output_directory: Path, seed: int) -> dict[str, Any]:
    fleet = generate_fleet(seed, options)
    path = output_directory / f"{seed}.toml"
    path.write_text(format_scenario(fleet, options.qemu))
    command = ([options.build_dir / "test-bin/scenario_simulation"] if options.simulate
               else [options.build_dir / "bin/handoff", "bench", "run"])
    process = subprocess.run([*command, path, "--seed", str(seed), "--json",
                              *["--known-link-speed"] * options.known_link_speed],
                             capture_output=True, text=True, stdin=subprocess.DEVNULL)
    path.with_suffix(".json").write_text(process.stdout)
    if not process.stdout:
        raise RuntimeError(f"seed {seed} failed: {process.stderr[-1000:]}")
    result = json.loads(process.stdout)
    if result["errors"]:
        raise RuntimeError(f"seed {seed} failed: {result['errors']}")
    migrations = result["migration_list"]
    return {"sources": fleet.source_count, "destinations": fleet.destination_count, "vms": len(fleet.guests),
            "seconds": result["drain_seconds"],
            "floor_ratio": result["drain_seconds"] / fleet.compute_floor_seconds(),
            "reported_ratio": result["drain_floor_ratio"],
            "sent_ratio": sum(entry["memory_sent_bytes"] for entry in migrations) / 2**20
            / sum(guest.compute_sent_mib() for guest in fleet.guests),
            "left_behind": result["vms_left_behind"],
            "throttled": sum(entry["throttle_percentage"] > 0 for entry in migrations),
            "attempts": result["attempts_per_vm"]["max"], "pause_p99_ms": result["pause_ms"]["p99"],
            "disk_throughput": result["linux_guests"]["disk_throughput"]["ratio"] if options.qemu
            else result["migrating_guests"]["throughput_ratio"],
            "violations": result["violation_count"]}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seeds", type=int, nargs="+", help="tune on seeds below 1000, and report others")
    parser.add_argument("--simulate", action="store_true", help="use the simulator instead of real processes")
    parser.add_argument("--known-link-speed", action="store_true",
                        help="with --simulate: tell the hosts their link_bandwidth, as real runs do")
    parser.add_argument("--qemu", action="store_true", help="use Linux guests; needs root")
    parser.add_argument("--sources", type=int, help="hosts to drain (default: 1 to 4)")
    parser.add_argument("--destinations", type=int, help="other hosts (default: up to 3 for each source)")
    parser.add_argument("--guests", type=int, help="of each source (default: 20 to 60)")
    parser.add_argument("--min-mib", type=int, default=1, help="least populated RAM (default: 1)")
    parser.add_argument("--max-mib", type=int, default=1000, help="most populated RAM (default: 1000)")
    parser.add_argument("--link-mib", type=int, help="MiB/s of each host's link (default: 80 to 200)")
    parser.add_argument("--jobs", type=int, default=1, help="concurrent runs")
    parser.add_argument("--build-dir", type=Path, default=Path(__file__).parents[2] / "build")
    parser.add_argument("--output-dir", type=Path, help="keeps SEED.toml and the result SEED.json")
    options = parser.parse_args()
    if (options.known_link_speed and not options.simulate) or (options.qemu and options.simulate):
        parser.error("--known-link-speed needs --simulate, and --qemu excludes it")
    return options


def main() -> None:
    options = parse_arguments()
    ratios = []
    with (tempfile.TemporaryDirectory() as temporary_directory,
          concurrent.futures.ThreadPoolExecutor(options.jobs) as pool):
        output_directory = options.output_dir or Path(temporary_directory)
        output_directory.mkdir(parents=True, exist_ok=True)
        rows = pool.map(lambda seed: run_seed(options, output_directory, seed), options.seeds)
        for seed, row in zip(options.seeds, rows):
            ratios.append(row["floor_ratio"])
            print(seed, *(f"{key}={value:.2f}" if isinstance(value, float) else f"{key}={value}"
                          for key, value in row.items()), flush=True)
    print(f"floor_ratio: min={min(ratios):.2f} median={statistics.median(ratios):.2f} max={max(ratios):.2f} "
          f"met={sum(ratio <= MAX_FLOOR_RATIO for ratio in ratios)}/{len(ratios)}")


if __name__ == "__main__":
    main()
