#!/usr/bin/python3
"""Checks the SPIN models: each is safe, needs each of its guards, and reaches each of its cover targets."""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

SPECS_DIRECTORY = Path(__file__).resolve().parent
MAX_DEPTH = 1_000_000
MEMORY_LIMIT_MIB = 4096
MAX_WORKER_COUNT = 16

# The bounds of each exhaustive search, as preprocessor definitions.
MODEL_BOUNDS = {
    "ownership": ["MAX_RELEASE_COUNT=2 MAX_ELECTION_COUNT=1", "MAX_RELEASE_COUNT=1 MAX_ELECTION_COUNT=2",
                  "MAX_RELEASE_COUNT=1 MAX_ELECTION_COUNT=2 MIN_EPOCH=9"],
    "external": [""],
    "recovery": ["IS_CLOCK_CORRECT=1", "IS_CLOCK_CORRECT=0"],
    "known_end": [""],
    "deletion": ["IS_CONTROLLER_CORRECT=1", "IS_CONTROLLER_CORRECT=0"],
    "log": ["MAX_EPOCH=3 MAX_LOG_LENGTH=3"],
    "copy": ["RECORD_COUNT=4"],
    "membership": ["FIRST_HOST_EPOCH=1", "FIRST_HOST_EPOCH=2",
                   *(f"FIRST_HOST_EPOCH=1 ROLLED_BACK_SERVER={index} IS_VIRTUAL={is_virtual}"
                     for is_virtual in (0, 1) for index in (0, 1, 3))],
    "rollback": ["HAS_SECOND_RECORD=1 RESTARTING_SERVER=0", "HAS_SECOND_RECORD=0 RESTARTING_SERVER=0",
                 "HAS_SECOND_RECORD=0 RESTARTING_SERVER=1",
                 "HAS_SECOND_RECORD=0 RESTARTING_SERVER=1 RESTART_LOSES_SHARD=1",
                 "HAS_SECOND_RECORD=0 RESTARTING_SERVER=1 RESTART_LOSES_SHARD=1 IS_VIRTUAL=1",
                 "HAS_SECOND_RECORD=0 RESTARTING_SERVER=1 IS_VIRTUAL=1"],
    "reacquisition": ["IS_HANDOFF=0", "IS_HANDOFF=1"],
    "restart": ["WRITE_COUNT=3 CRASH_COUNT=2"],
    "seal": ["WRITE_COUNT=3 MAX_EPOCH=3"],
    "lease": ["LEASE_DURATION=6", "LEASE_DURATION=2 IS_VIRTUAL=1"],
    "lease_quorum": ["LEASE_DURATION=2"],
    "lease_guest": [""],
    "commands": ["MAX_COMMAND_COUNT=3 MAX_REQUEST_COUNT=5"],
    "catalog_recovery": [""],
    "catalog": ["IS_VIRTUAL=0 LEADER_COUNT=2 TRANSACTION_COUNT=2 HAS_RESTORE=1 HAS_ROLLBACK=0",
                *(f"IS_VIRTUAL={is_virtual} HAS_ROLLBACK=1 {bounds}" for is_virtual in (0, 1) for bounds in (
                    "LEADER_COUNT=2 TRANSACTION_COUNT=1 HAS_RESTORE=1 IS_CLOCK_CORRECT=1 HAS_REPLACEMENT=1",
                    "LEADER_COUNT=3 TRANSACTION_COUNT=1 HAS_RESTORE=0",
                    "LEADER_COUNT=3 TRANSACTION_COUNT=0 HAS_RESTORE=1 IS_CLOCK_CORRECT=1"))],
}
# The guards and cover targets that only IS_VIRTUAL=1 reaches.
VIRTUAL_ONLY_NAMES = {"virtual_vote", "owner_end", "owner_membership", "promotion_promise",
                      "reinstatement_at_owner_end", "replacement_at_owner_end"}


class CheckError(Exception):
    """A search could not run, was incomplete, or had an unexpected result."""


@dataclass(frozen=True)
class SearchResult:
    state_count: int
    violation: str | None


def run_program(arguments: list[str], directory: str) -> str:
    process = subprocess.run(arguments, cwd=directory, capture_output=True, text=True)
    if process.returncode != 0:
        raise CheckError(f"{arguments} exited with {process.returncode}:\n{process.stdout}{process.stderr}")
    return process.stdout


def parse_report(report: str) -> SearchResult:
    """Raises CheckError unless `report` shows an assertion violation or a complete search without errors."""
    violation = re.search(r"^pan:\d+: (assertion violated.*)", report, re.MULTILINE)
    state_count = re.search(r"(\S+) states, stored", report)
    is_truncated = re.search("Search not completed|max search depth too small|out of memory|MEMLIM", report)
    is_complete = "errors: 0" in report and not is_truncated
    if not state_count or "invalid array index" in report or not (violation or is_complete):
        raise CheckError(f"the search is incomplete:\n{report}")
    return SearchResult(int(float(state_count[1])), violation[1] if violation else None)


def run_search(model: str, definitions: str) -> SearchResult:
    with tempfile.TemporaryDirectory(prefix="handoff-model-") as directory:
        shutil.copytree(SPECS_DIRECTORY, directory, dirs_exist_ok=True)
        run_program(["spin", *(f"-D{item}" for item in definitions.split()), "-a", f"{model}.pml"], directory)
        run_program(["gcc", "-O1", "-w", "-DSAFETY", "-DNOREDUCE", f"-DMEMLIM={MEMORY_LIMIT_MIB}",
                     "-o", "pan", "pan.c"], directory)
        # -E: a state in which the bounds allow no further step is not an error.
        return parse_report(run_program(["./pan", "-E", "-n", "-w24", f"-m{MAX_DEPTH}"], directory))


def check_safety(model: str, bounds: str) -> str:
    result = run_search(model, bounds)
    if result.violation:
        raise CheckError(result.violation)
    return f"no violation in {result.state_count:,} states"


def find_counterexample(model: str, definition: str) -> str:
    # A search with bounds that never reach the definition is exhaustive, which takes longest.
    is_virtual = definition.split("=")[1] in VIRTUAL_ONLY_NAMES
    for bounds in sorted(MODEL_BOUNDS[model], key=lambda bounds: is_virtual and "IS_VIRTUAL=1" not in bounds):
        result = run_search(model, f"{bounds} {definition}")
        if result.violation:
            return f"found after {result.state_count:,} states"
    raise CheckError("expected an assertion violation, but found none")


def list_counterexample_definitions(model: str) -> list[str]:
    source = (SPECS_DIRECTORY / f"{model}.pml").read_text()
    return [f"{parameter}={name}"
            for macro, parameter in [("GUARD", "REMOVED_GUARD"), ("COVER", "COVER_TARGET")]
            for name in sorted(set(re.findall(rf"\b{macro}\((\w+)", source)))]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", action="append", choices=MODEL_BOUNDS, help="repeatable; default: all")
    models = parser.parse_args().model or list(MODEL_BOUNDS)
    failure_count = 0
    with ThreadPoolExecutor(min(len(os.sched_getaffinity(0)), MAX_WORKER_COUNT)) as pool:
        checks = {f"{model} {bounds}": pool.submit(check_safety, model, bounds)
                  for model in models for bounds in MODEL_BOUNDS[model]}
        checks |= {f"{model} {definition}": pool.submit(find_counterexample, model, definition)
                   for model in models for definition in list_counterexample_definitions(model)}
        for name, future in checks.items():
            try:
                print(f"ok      {name.strip()}: {future.result()}", flush=True)
            except CheckError as error:
                print(f"FAILED  {name.strip()}: {error}", flush=True)
                failure_count += 1
    print(f"{len(checks) - failure_count} of {len(checks)} checks passed")
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
