"""Generated scenarios in the simulator."""

import json
import sys
from pathlib import Path

import pytest
from harness.programs import BUILD_DIRECTORY, get_program_path, run_program
from harness.seeds import list_seeds

SCRIPT_DIRECTORY = Path(__file__).parents[3] / "benchmarks/random_fleets"


def run_seed(seed, directory, *options):
    run_program(sys.executable, SCRIPT_DIRECTORY / "run_seeds.py", "--seed", seed,
                "--build-dir", BUILD_DIRECTORY, "--output-dir", directory, *options)
    return json.loads((directory / f"{seed}.json").read_text())


def check_drain(result):
    assert result["violation_count"] == 0
    assert result["checks"]["checked_read_count"] > 0
    assert result["vms_left_behind"] == 0
    assert result["pause_ms"]["count"] >= result["waves"][0]["vm_count"] > 0


@pytest.mark.default_thresholds
@pytest.mark.parametrize("seed", list_seeds(4))
def test_simulated_drain_keeps_the_promises(seed, tmp_path):
    result = run_seed(seed, tmp_path, "--simulate")
    check_drain(result)
    assert result["pause_ms"]["p99"] < 300
    assert result["drain_floor_ratio"] >= 1


def test_simulator_refuses_a_scenario_that_it_cannot_play():
    path = Path(__file__).parents[3] / "scenarios/faults.toml"
    result = run_program(get_program_path("scenario_simulation", "test-bin"), path, exit_code=2)
    assert "without faults" in result.stderr
