#!/usr/bin/python3
"""Drains fleets of stand-in guests with RAM and dirty data, each drawn at random from a seed.

Prints the drain time over its floor, and the dry run's estimate over the drain time.
"""

import argparse
import concurrent.futures
import json
import random
import statistics
import subprocess
import tempfile
from pathlib import Path
from typing import Any

KIB_PER_MIB = 1024
MAX_FLOOR_RATIO = 1.15
MAX_ESTIMATE_ERROR = 0.25


def generate_vm_class(generator: random.Random, name: str, source_count: int, memory_mib: float,
                      dirty_mib: float, rewrite_mib_per_second: float) -> str:
    """The sizes and the rate are those of the class's VMs on one source together."""
    count = generator.choice([1, 2, 4, 8, 16])
    memory_kib = 4 * round(memory_mib * KIB_PER_MIB / count / 4)
    return f"""
[[vm]]
name = "{name}"
count = {source_count * count}
hosts = "0-{source_count - 1}"
memory = "{memory_kib}KiB"
rewrite_memory = "{4 * round(memory_kib * generator.uniform(0.05, 0.25) / 4)}KiB"
memory_dirty_rate = "{round(rewrite_mib_per_second * KIB_PER_MIB / count)}KiB/s"
initial_dirty = "{4 * round(dirty_mib * KIB_PER_MIB / count / 4)}KiB"
working_set = "1MiB"
rate = {generator.choice([5, 20, 50])}
flush_interval = "never"
fua_share = 0
"""


def generate_scenario(seed: int) -> str:
    generator = random.Random(seed)
    source_count = generator.randint(1, 3)
    server_count = generator.randint(3, 6)
    link_mib = generator.randint(60, 150)
    device_mib = generator.randint(20, 120)
    seconds = generator.uniform(6, 12)
    # Up to as much dirty data as storage takes while the link carries the RAM, and 20% more.
    storage_load = generator.choice([0, 0.3, 0.7, 1.2])
    dirty_mib = min(storage_load * seconds * device_mib * server_count / 3 / source_count,
                    seconds * link_mib / 2)
    busy_share = generator.choice([0.01, 0.05, 0.2])
    delay_ms = generator.choice([0, 0.2, 1])
    weights = [[generator.random() ** 2 + 0.01 for _ in range(3)] for _ in range(3)]
    memory_shares, dirty_shares, rate_shares = ([value / sum(row) for value in row] for row in weights)
    classes = [generate_vm_class(generator, f"class{index}", source_count,
                                 (seconds * link_mib - dirty_mib) * memory_shares[index],
                                 dirty_mib * dirty_shares[index], busy_share * link_mib * rate_shares[index])
               for index in range(3)]
    return f"""\
# {source_count=} {server_count=} {link_mib=} {device_mib=} {storage_load=} {busy_share=} {delay_ms=}
[fleet]
hosts = {source_count + generator.randint(source_count + 1, 5)}
storage_servers = {server_count}

[fleet.host]
cache_size = "4GiB"
max_dirty_per_disk = "1GiB"
max_dirty_age = "1h"
link_bandwidth = "{link_mib}MiB/s"
link_delay = "{delay_ms}ms"

[fleet.storage]
device_bandwidth = "{device_mib}MiB/s"
link_delay = "{delay_ms}ms"

[run]
warmup = "5s"
cooldown = "500ms"
{"".join(classes)}
[[move]]
drain = "0-{source_count - 1}"
dry_run = true

[expect]
vms_left_behind = {{ max = 0 }}
"""


def run_seed(command: list[str], output_directory: Path, seed: int) -> dict[str, Any]:
    path = output_directory / f"{seed}.toml"
    path.write_text(generate_scenario(seed))
    process = subprocess.run([*command, str(path), "--seed", str(seed), "--json"], capture_output=True,
                             text=True, stdin=subprocess.DEVNULL)
    path.with_suffix(".json").write_text(process.stdout)
    if process.returncode != 0:
        raise RuntimeError(f"seed {seed} failed: {process.stderr[-500:]} {process.stdout[:1000]}")
    result = json.loads(process.stdout)
    return {"seconds": result["drain_seconds"], "floor_ratio": result["drain_floor_ratio"],
            "estimate_ratio": result["waves"][0]["estimated_seconds"] / result["drain_seconds"],
            "sent_ratio": sum(entry["memory_sent_bytes"] or 0 for entry in result["migration_list"])
            / result["drained_memory_bytes"],
            "pause_p99_ms": result["pause_ms"]["p99"], "attempts": result["attempts_per_vm"]["max"]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seeds", type=int, nargs="+", help="tune on seeds below 1000, and report others")
    parser.add_argument("--simulate", action="store_true", help="use the simulator instead of real processes")
    parser.add_argument("--jobs", type=int, default=1, help="concurrent runs")
    parser.add_argument("--build-dir", type=Path, default=Path(__file__).parents[2] / "build")
    parser.add_argument("--output-dir", type=Path, help="keeps SEED.toml and the result SEED.json")
    options = parser.parse_args()
    command = ([str(options.build_dir / "test-bin/scenario_simulation")] if options.simulate
               else [str(options.build_dir / "bin/handoff"), "bench", "run"])
    rows = []
    with (tempfile.TemporaryDirectory() as temporary_directory,
          concurrent.futures.ThreadPoolExecutor(options.jobs) as pool):
        output_directory = options.output_dir or Path(temporary_directory)
        output_directory.mkdir(parents=True, exist_ok=True)
        results = pool.map(lambda seed: run_seed(command, output_directory, seed), options.seeds)
        for seed, row in zip(options.seeds, results):
            rows.append(row)
            print(seed, *(f"{key}={value:.2f}" for key, value in row.items()),
                  generate_scenario(seed).splitlines()[0], flush=True)
    for key, is_met in (("floor_ratio", lambda ratio: ratio <= MAX_FLOOR_RATIO),
                        ("estimate_ratio", lambda ratio: abs(ratio - 1) <= MAX_ESTIMATE_ERROR)):
        values = [row[key] for row in rows]
        print(f"{key}: min={min(values):.2f} median={statistics.median(values):.2f} max={max(values):.2f} "
              f"met={sum(map(is_met, values))}/{len(values)}")


if __name__ == "__main__":
    main()
