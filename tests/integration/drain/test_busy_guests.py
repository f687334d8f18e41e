"""Drains of guests that rewrite their RAM or outrun writeback, in the simulator."""

import json

import pytest

from harness.programs import get_program_path, run_program

LINK_MIB = 40


def simulate_drain(directory, vms, *options, source_count=1, destination_count=2, fleet="", move="",
                   timeout="60s"):
    """Each of `vms` is the inside of a TOML table, and `move` has more keys of the drain."""
    path = directory / "scenario.toml"
    path.write_text(f"""
        run = {{ warmup = "2s", cooldown = "100ms" }}
        move = [{{ drain = "0-{source_count - 1}", timeout = "{timeout}"{move and ", "}{move} }}]
        vm = [{", ".join(f'{{ working_set = "1MiB", {vm} }}' for vm in vms)}]
        [fleet]
        hosts = {source_count + destination_count}
        host = {{ link_bandwidth = "{LINK_MIB}MiB/s", link_delay = "1ms" }}
        {fleet}
        """)
    program = get_program_path("scenario_simulation", "test-bin")
    return json.loads(run_program(program, path, "--json", *options, exit_code=None).stdout)


def describe_guest(name, memory_mib, dirty_share, count=1, hosts="0"):
    return (f'name = "{name}", count = {count}, hosts = "{hosts}", rate = 2, memory = "{memory_mib}MiB", '
            f'memory_dirty_rate = "{round(dirty_share * LINK_MIB * 1024)}KiB/s"')


def assert_moved_unthrottled(result, solo_mib):
    """solo_mib is what the guests would send if each had the link to itself."""
    assert result["vms_left_behind"] == result["cpu_throttle_ms"]["count"] == 0
    assert result["attempts_per_vm"]["max"] == 1
    assert result["drain_seconds"] < 1.15 * solo_mib / LINK_MIB
    assert result["drain_floor_seconds"] == pytest.approx(solo_mib / LINK_MIB, rel=0.03)


@pytest.mark.default_thresholds
@pytest.mark.parametrize("options", [[], ["--known-link-speed"]], ids=["unknown_rate", "known_rate"])
def test_guests_that_converge_alone_drain_unthrottled_near_the_floor(tmp_path, options):
    result = simulate_drain(tmp_path, [describe_guest("large", 128, 0.45), describe_guest("fast", 32, 0.7),
                                       describe_guest("small", 16, 0.1, count=8)], *options)
    assert_moved_unthrottled(result, 128 / 0.55 + 32 / 0.3 + 8 * 16 / 0.9)


@pytest.mark.default_thresholds
def test_busy_guests_of_several_sources_take_turns_on_one_destination(tmp_path):
    result = simulate_drain(tmp_path, [describe_guest("busy", 64, 0.45, count=3, hosts="0-2")],
                            "--known-link-speed", source_count=3, destination_count=1)
    assert_moved_unthrottled(result, 3 * 64 / 0.55)


@pytest.mark.default_thresholds
def test_a_guest_that_cannot_converge_is_refused_early_and_retried_once_after_the_others(tmp_path):
    result = simulate_drain(tmp_path, [describe_guest("runaway", 4096, 30),
                                       describe_guest("quiet", 8, 0.1, count=12)])
    attempts = sorted(result["migration_list"], key=lambda entry: entry["start_seconds"])
    refusals = [entry for entry in attempts if entry["outcome"] != "completed"]
    assert refusals == [attempts[0], attempts[-1]] and len(attempts) == 14
    for refusal in refusals:
        assert refusal["vm"] == "runaway-0" and refusal["memory_sent_bytes"] < 4 * LINK_MIB << 20
        assert "dirty_rate=1.17GiB/s transfer_rate=" in refusal["reason"]


@pytest.mark.default_thresholds
def test_a_fast_writer_is_not_throttled_while_it_waits_for_the_link(tmp_path):
    writer = ('name = "writer", hosts = "0", memory = "8MiB", memory_dirty_rate = "4MiB/s", rate = 1500, '
              'read_share = 0, fua_share = 0, discard_share = 0, sizes = { "4KiB" = 1 }, '
              'flush_interval = "never"')
    result = simulate_drain(tmp_path, [describe_guest("large", 256, 0.2), writer], "--known-link-speed",
                            fleet='storage = { device_bandwidth = "4MiB/s" }')
    migration = next(entry for entry in result["migration_list"] if entry["vm"] == "writer-0")
    assert migration["outcome"] == "completed" and migration["end_seconds"] > 8
    assert 100 < migration["brownout"]["write_throttle_ms"] < 1000 * migration["end_seconds"] / 2


@pytest.mark.default_thresholds
def test_busy_guests_under_bandwidth_limits_share_their_destination(tmp_path):
    result = simulate_drain(tmp_path, [describe_guest("busy", 96, 0.14, count=3, hosts="0-2")],
                            source_count=3, destination_count=1, move='max_bandwidth = "8MiB/s"',
                            timeout="150s")
    assert result["vms_left_behind"] == 0
    # One copy after the other would take 3 times the floor.
    assert result["drain_seconds"] < 2.5 * result["drain_floor_seconds"]
