#!/usr/bin/python3
"""Runs generated scenarios on real processes or in the simulator, and reports the worst cases."""

import argparse
import concurrent.futures
import dataclasses
import json
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

from generate import add_ram_option, generate_scenario

BUILD_DIRECTORY = Path(__file__).parents[2] / "build"
# The column's name, the metric's path in the result, and its goal.
METRICS = [
    ("pause_p50", "pause_ms.p50", 15),
    ("pause_p99", "pause_ms.p99", 20),
    ("pause_max", "pause_ms.max", 100),
    ("moved_stall", "migrating_guests.longest_stall_ms", 100),
    ("other_stall", "bystanders.longest_stall_ms", 100),
    ("read_ratio", "bystanders.read_p99_ms.ratio", 2),
    ("flush_ratio", "bystanders.flush_p99_ms.ratio", 2),
    ("floor_ratio", "drain_floor_ratio", 1.15),
    ("attempts", "attempts_per_vm.max", 1),
    ("violations", "violation_count", 0),
]


@dataclasses.dataclass
class Run:
    seed: int
    description: str
    result: dict[str, Any]

    def get_metric(self, path: str) -> float | None:
        value: Any = self.result
        for key in path.split("."):
            value = (value or {}).get(key)
        return None if value is None else float(value)

    def has_passed(self) -> bool:
        return bool(self.result["verdict"] == "passed")


def run_seed(seed: int, has_ram: bool, command: list[str], output_directory: Path) -> Run:
    scenario = generate_scenario(seed, has_ram)
    path = output_directory / f"{seed}.toml"
    path.write_text(scenario.text)
    process = subprocess.run([*command, str(path), "--seed", str(seed), "--json"], stdin=subprocess.DEVNULL,
                             capture_output=True, text=True, check=False)
    path.with_suffix(".json").write_text(process.stdout)
    failure = {"verdict": "failed", "errors": [f"exit_code={process.returncode} {process.stderr[-500:]}"]}
    return Run(seed, scenario.description, json.loads(process.stdout) if process.stdout else failure)


def format_metric(value: float | None) -> str:
    return "-" if value is None else f"{value:.3g}" if value < 1000 else f"{value:.0f}"


def print_run(run: Run) -> None:
    cells = [format_metric(run.get_metric(path)).rjust(len(name)) for name, path, _ in METRICS]
    print(f"{run.seed:>8}", *cells, "", run.description, flush=True)
    if not run.has_passed():
        print(" " * 8, "FAILED:", *run.result["errors"], *run.result.get("violations", [])[:3], flush=True)


def print_worst_cases(runs: list[Run]) -> None:
    print(f"\n{'metric':<12} {'goal':>5} {'missed':>7} {'median':>7}  worst (seed)")
    for name, path, goal in METRICS:
        values = sorted(((value, run.seed) for run in runs if (value := run.get_metric(path)) is not None),
                        reverse=True)
        missed = f"{sum(value > goal for value, _ in values)}/{len(values)}"
        median = format_metric(statistics.median(value for value, _ in values) if values else None)
        print(f"{name:<12} {goal:>5} {missed:>7} {median:>7} ",
              ", ".join(f"{format_metric(value)} ({seed})" for value, seed in values[:3]))
    print(f"{sum(run.has_passed() for run in runs)} of {len(runs)} runs passed their checks")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1, help="first seed")
    parser.add_argument("--seed-count", type=int, default=1, help="number of consecutive seeds")
    parser.add_argument("--simulate", action="store_true", help="use the simulator instead of real processes")
    parser.add_argument("--jobs", type=int, default=1, help="concurrent runs")
    parser.add_argument("--build-dir", type=Path, default=BUILD_DIRECTORY, help="has bin/ and test-bin/")
    parser.add_argument("--output-dir", type=Path, help="keeps SEED.toml and the result SEED.json")
    add_ram_option(parser)
    arguments = parser.parse_args()
    command = ([str(arguments.build_dir / "test-bin/scenario_simulation")] if arguments.simulate
               else [str(arguments.build_dir / "bin/handoff"), "bench", "run"])
    seeds = range(arguments.seed, arguments.seed + arguments.seed_count)
    runs = []
    print(f"{'seed':>8}", *(name for name, _, _ in METRICS))
    with (tempfile.TemporaryDirectory() as temporary_directory,
          concurrent.futures.ThreadPoolExecutor(arguments.jobs) as executor):
        output_directory = arguments.output_dir or Path(temporary_directory)
        output_directory.mkdir(parents=True, exist_ok=True)
        for run in executor.map(lambda seed: run_seed(seed, arguments.has_ram, command, output_directory),
                                seeds):
            print_run(run)
            runs.append(run)
    print_worst_cases(runs)
    return 0 if all(run.has_passed() for run in runs) else 1


if __name__ == "__main__":
    sys.exit(main())
