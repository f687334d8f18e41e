"""The RAM of stand-in guests, and the network client of Linux guests."""

import os

import pytest

from harness.programs import Cli


def run_drain(directory, fleet_keys, vm_keys, move_keys):
    (directory / "drain.toml").write_text(f"""
        fleet = {{ {fleet_keys} }}
        run = {{ warmup = "1s", cooldown = "1s" }}
        vm = [{{ hosts = "0", {vm_keys} }}]
        move = [{{ drain = "0", pause_deadline = "30s", {move_keys} }}]""")
    result = Cli().run_json("bench", "run", directory / "drain.toml")
    assert (result["violation_count"], result["vms_left_behind"]) == (0, 0)
    return result


def test_the_ram_of_a_stand_in_crosses_the_limited_link(tmp_path):
    result = run_drain(tmp_path, "hosts = 2", 'memory = "300MiB", memory_dirty_rate = "20MiB/s"',
                       'max_bandwidth = "100MiB/s"')
    assert result["drain_seconds"] > 3


@pytest.mark.skipif(os.geteuid() != 0, reason="namespaces need root")
def test_the_network_client_sees_the_stop_of_a_linux_guest(tmp_path):
    result = run_drain(tmp_path, 'hosts = 2, bridge = "br0", host = { link_delay = "100ms" }',
                       'driver = "qemu", memory = "160MiB"', "repeat = 1")
    assert result["linux_guests"]["ping_gap_ms"]["max"] > 100
    assert result["linux_guests"]["io_gap_ms"]["max"] > 100
