#!/usr/bin/python3
"""Draws the pause and the load from the output of `run.py storm`. Requires python3-matplotlib."""

import argparse
import json
from pathlib import Path
from typing import Any

from matplotlib import rcParams
from matplotlib.figure import Figure

from run import PERCENTILES, REPOSITORY_ROOT, SERIES_INTERVAL_SECONDS

PAUSE_GOAL_MS = 8


def plot_pauses(summaries: list[Any]) -> Any:
    figure = Figure(figsize=(7, 3))
    axes = figure.subplots()
    labels = [f"{percentile:g}" for percentile in PERCENTILES]
    for number, summary in enumerate(summaries, start=1):
        axes.plot(labels, summary["percentiles_ms"], marker=".", label=f"run {number}")
    axes.axhline(PAUSE_GOAL_MS, color="gray", linestyle="--", label="goal for p99")
    axes.set(xlabel="Percentile", ylabel="Guest pause, ms", ylim=(0, None))
    axes.legend()
    return figure


def plot_wave(summary: Any) -> Any:
    figure = Figure(figsize=(7, 4))
    dirty_axes, load_axes = figure.subplots(2, sharex=True)
    series = summary["series_mib"]
    times = [(index - 0.5) * SERIES_INTERVAL_SECONDS for index in range(len(series["dirty"]))]
    for axes in (dirty_axes, load_axes):
        axes.axvspan(0, summary["drain_seconds"], color="0.93", label="drain")
    dirty_axes.plot(times, series["dirty"])
    dirty_axes.set(ylabel="Dirty data, MiB", ylim=(0, None))
    load_axes.plot(times, series["write"], label="device writes")
    load_axes.plot(times, series["read"], label="reads by hosts")
    load_axes.set(xlabel="Seconds since the drain began", ylabel="Storage load, MiB/s", ylim=(0, None))
    load_axes.legend()
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("summary_path", type=Path, help="file with one line for each run")
    parser.add_argument("--output-directory", type=Path, default=REPOSITORY_ROOT / "docs" / "plots")
    arguments = parser.parse_args()
    summaries = [json.loads(line) for line in arguments.summary_path.read_text().splitlines()]
    # The same input then gives the same file.
    rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "handoff"})
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    for name, figure in {"pause": plot_pauses(summaries), "wave": plot_wave(summaries[0])}.items():
        figure.savefig(arguments.output_directory / f"storm-{name}.svg", bbox_inches="tight",
                       metadata={"Date": None})


if __name__ == "__main__":
    main()
