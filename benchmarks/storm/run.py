#!/usr/bin/python3
"""Runs one variant of the storm benchmarks, and prints its main metrics as one line of JSON."""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

sys.path.insert(1, str(Path(__file__).resolve().parents[1]))

from percentile import get_percentile  # noqa: E402

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
PERCENTILES = (0, 1, 10, 25, 50, 75, 90, 95, 98, 99, 99.5, 99.9, 100)
SERIES_INTERVAL_SECONDS = 5
MIB = 1 << 20
METRIC_PATHS = (
    "verdict", "violation_count", "errors", "pause_ms", "attempts_per_vm.mean", "migrations.refused",
    "vms_left_behind", "drain_seconds", "drain_floor_seconds", "dirty_bytes_at_start", "migrating_guests",
    "bystanders", "cache.hit_ratio", "cache.base_evicted_bytes", "base_refetch_bytes",
    "storage.read_bytes_per_second", "storage.write_amplification", "phase_ms.admit", "phase_ms.release",
    "phase_ms.acquire", "phase_ms.commit", "pause_breakdown_ms",
)


@dataclass(frozen=True)
class Variant:
    scenario_path: str
    replacements: dict[str, str] = field(default_factory=dict)


STORM = "scenarios/flush-storm.toml"
BASE_IMAGE = "scenarios/base-image.toml"
QUARTER = {"count = 1280": "count = 320", "10_737_418_240": "2_684_354_560", "min = 60": "min = 15"}
SLOW_STORAGE = {
    "80MiB/s": "8MiB/s", "count = 320": "count = 40", "count = 1280": "count = 40",
    "10_737_418_240": "335_544_320", "min = 60": "min = 15",
}
STORAGE_FAULTS = {"[expect]": """
[[fault]]
kind = "freeze"
target = "storage-0"
at = "12s"
duration = "10s"

[[fault]]
kind = "kill"
target = "storage-1"
at = "45s"
duration = "10s"

[expect]"""}
# Hosts and servers each delay what they send by 1 ms.
DELAYED_LINKS = {"[fleet.host]": '[fleet.host]\nlink_delay = "1ms"',
                 "[fleet.storage]": '[fleet.storage]\nlink_delay = "1ms"'}
EARLY_FAULTS = {'"12s"': '"7s"', '"45s"': '"17s"', 'duration = "10s"': 'duration = "5s"'}

VARIANTS = {
    "storm": Variant(STORM),
    "storage-faults": Variant(STORM, STORAGE_FAULTS),
    "delayed-links": Variant(STORM, DELAYED_LINKS),
    "slow-storage": Variant(STORM, SLOW_STORAGE),
    "quarter": Variant(STORM, QUARTER),
    "quarter-faults": Variant(STORM, QUARTER | STORAGE_FAULTS | EARLY_FAULTS),
    "base-image": Variant(BASE_IMAGE),
    "dirty-sweep": Variant("benchmarks/storm/dirty-sweep.toml"),
    "size-sweep": Variant("benchmarks/storm/size-sweep.toml"),
}


def make_scenario_text(variant: Variant, has_ram: bool) -> str:
    text = (REPOSITORY_ROOT / variant.scenario_path).read_text()
    for old_text, new_text in variant.replacements.items():
        if old_text not in text:
            sys.exit(f"{variant.scenario_path} does not contain {old_text!r}")
        text = text.replace(old_text, new_text)
    return text if has_ram else text.replace("[[vm]]", '[[vm]]\npopulated_memory = "0B"')


def run_variant(variant: Variant, has_ram: bool, build_directory: Path) -> Any:
    """Returns the result document, also of a run that failed."""
    program = build_directory / "bin/handoff"
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as scenario:
        scenario.write(make_scenario_text(variant, has_ram))
        scenario.flush()
        process = subprocess.run([program, "bench", "run", scenario.name, "--json"], stdout=subprocess.PIPE)
    if not process.stdout:
        sys.exit(f"{program} printed no result: exit_code={process.returncode}")
    return json.loads(process.stdout)


def get_field(document: Any, path: str) -> Any:
    for key in path.split("."):
        document = document[key]
    return document


def round_metrics(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: round_metrics(item) for key, item in value.items() if item is not None}
    if isinstance(value, list):
        return [round_metrics(item) for item in value]
    if isinstance(value, float):
        return round(value) if value >= 100 else float(f"{value:.3g}")
    return value


def summarize_series(samples: list[Any]) -> dict[str, list[int]]:
    """Averages the samples over intervals, starting one interval before the first move."""
    intervals = defaultdict(list)
    for sample in samples:
        if sample["seconds"] >= -SERIES_INTERVAL_SECONDS:
            intervals[sample["seconds"] // SERIES_INTERVAL_SECONDS].append(sample)
    keys = {"dirty": "dirty_bytes", "write": "storage_write_bytes_per_second",
            "read": "storage_read_bytes_per_second"}
    return {name: [round(statistics.mean(sample[key] for sample in interval) / MIB)
                   for interval in intervals.values()] for name, key in keys.items()}


def summarize_classes(result: Any) -> dict[str, list[float]]:
    """Returns each VM class's median and maximum pause in ms, and its median dirty data in MiB."""
    pauses = defaultdict(list)
    dirty_sizes = defaultdict(list)
    for pause in result["pause_list"]:
        pauses[pause["vm"].rpartition("-")[0]].append(pause["pause_ms"])
    for migration in result["migration_list"]:
        dirty_sizes[migration["vm"].rpartition("-")[0]].append(migration["dirty_bytes_at_start"] / MIB)
    return {name: [statistics.median(values), max(values), statistics.median(dirty_sizes[name])]
            for name, values in pauses.items()}


def summarize_result(result: Any) -> Any:
    summary = {path: get_field(result, path) for path in METRIC_PATHS}
    pauses = sorted(pause["pause_ms"] for pause in result["pause_list"])
    summary["percentiles_ms"] = [get_percentile(pauses, percent) for percent in PERCENTILES if pauses]
    summary["classes"] = summarize_classes(result)
    summary["series_mib"] = summarize_series(result["time_series"])
    return round_metrics(summary)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("variant", choices=VARIANTS)
    parser.add_argument("--build-directory", type=Path, default=REPOSITORY_ROOT / "build")
    parser.add_argument("--result", type=Path, help="file that receives the whole result document")
    parser.add_argument("--without-ram", dest="has_ram", action="store_false",
                        help="the guests transfer no RAM, instead of 1 MiB each")
    arguments = parser.parse_args()
    result = run_variant(VARIANTS[arguments.variant], arguments.has_ram, arguments.build_directory)
    if arguments.result:
        arguments.result.write_text(json.dumps(result))
    print(json.dumps(summarize_result(result), separators=(",", ":")))
    sys.exit(result["verdict"] != "passed")


if __name__ == "__main__":
    main()
