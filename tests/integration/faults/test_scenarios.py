import datetime

import pytest

from harness.programs import Cli
from harness.scenarios import SCENARIO_DIRECTORY, write_small_scenario


def run_without_guard(scenario, guard):
    return Cli(program_directory="test-bin").run_json(
        "bench", "run", scenario, environment={"HANDOFF_REMOVED_GUARD": guard}, exit_code=1)


def test_every_fault_kind_causes_no_violation():
    result = Cli().run_json("bench", "run", SCENARIO_DIRECTORY / "faults.toml")

    assert (result["violation_count"], result["vms_stuck"], result["vms_running_twice"]) == (0, 0, 0)
    assert all(fault["fired_count"] == 1 for fault in result["faults"])
    assert len({fault["kind"] for fault in result["faults"]}) == 10


def test_storage_rejects_delayed_writeback():
    result = Cli().run_json("bench", "run", SCENARIO_DIRECTORY / "stale-writer.toml")

    assert result["violation_count"] == 0
    without_restart, _, with_restart, _ = result["faults"]
    assert without_restart["stale_epoch_rejections"] > 0 and without_restart["replayed_bytes"] == 0
    assert with_restart["stale_epoch_rejections"] > 0 and with_restart["replayed_bytes"] > 0


def test_delayed_writeback_is_violation_without_epoch_check():
    result = run_without_guard(SCENARIO_DIRECTORY / "stale-writer.toml", "epoch_check")
    assert result["violation_counts"]["stale_epoch_write"] > 0


def test_audit_finds_lost_writes_without_final_flush(tmp_path):
    scenario = write_small_scenario(tmp_path, """
        [[vm]]
        name = "writer"
        working_set = "1GiB"
        zipf_exponent = 0
        read_share = 0
        rate = 2000
        # The guest writes faster than this limit, so blocks are waiting for writeback when it stops.
        [[move]]
        migrate = ["writer"]
        max_bandwidth = "2MiB/s"
        pause_deadline = "1m"
        [[move]]
        migrate = ["writer"]
        delay = "50ms"
        repeat = 30
        pause_deadline = "1m"
        """)
    assert run_without_guard(scenario, "final_flush")["violation_count"] > 0


def test_checker_finds_stale_reads_without_revalidation(tmp_path):
    scenario = write_small_scenario(tmp_path, """
        [[vm]]
        name = "rewriter"
        working_set = "1MiB"
        rate = 1000
        precopy_duration = "300ms"
        [[move]]
        migrate = ["rewriter"]
        delay = "200ms"
        repeat = 5
        pause_deadline = "1m"
        """)
    counts = run_without_guard(scenario, "revalidation")["violation_counts"]
    assert counts.get("stale_read", 0) + counts.get("lost_acknowledged_write", 0) > 0


def test_fault_that_never_fires_fails_run(tmp_path):
    scenario = write_small_scenario(tmp_path, """
        precopy_duration = "1h"
        [[move]]
        name = "cancelled"
        migrate = ["web-0"]
        cancel_after = "100ms"
        [[fault]]
        kind = "kill"
        target = "source"
        move = "cancelled"
        phase = "commit"
        """)
    result = Cli().run_json("bench", "run", scenario, exit_code=1)

    assert "fault[0] kill never fired" in result["errors"][0]
    assert (result["faults"][0]["fired_count"], result["violation_count"]) == (0, 0)


@pytest.mark.parametrize("node_name", ["host-0", "controller-0"])
def test_clock_step_reaches_only_its_target(tmp_path, make_cluster, node_name):
    scenario = write_small_scenario(tmp_path, f"""
        [[move]]
        name = "first"
        migrate = ["web-0"]
        pause_deadline = "1m"
        [[fault]]
        kind = "clock_step"
        target = "{node_name}"
        move = "first"
        phase = "admit"
        offset = "+800d"
        hold = "6s"
        duration = "13s"
        """)
    directory = make_cluster().directory
    result = Cli().run_json("bench", "run", scenario, "--dir", directory)

    assert result["violation_count"] == 0 and result["pause_ms"]["max"] < 3_600_000
    stepped_year = (datetime.datetime.utcnow() + datetime.timedelta(days=800)).year
    stepped_names = [path.stem for path in directory.glob("logs/*.log")
                     if f"\n{stepped_year}-" in path.read_text()]
    assert stepped_names == [node_name]
