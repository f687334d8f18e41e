"""A guest that the first build of version 0.1 booted must be stopped and started before an upgrade."""

import signal

import pytest

from harness.qemu import (TICKING_BOOT_SECTOR, boot_sector, list_qemu_processes, wait_for_output,
                          wait_for_state)
from harness.qemu_upgrade import edit_clean_stop_record


@pytest.mark.parametrize("pattern", [rb"device_set_version: 3", rb" boot \{[^}]*\}"])
def test_a_host_refuses_to_start_and_leaves_the_guest_to_the_previous_release(make_cluster, pattern):
    cluster = make_cluster().start("--hosts", 1)
    boot_sector(cluster, TICKING_BOOT_SECTOR)
    (process,) = list_qemu_processes(cluster)
    cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    path = cluster.directory / "data/host-0/clean-stop"
    current_record = path.read_bytes()
    edit_clean_stop_record(cluster, "host-0", (pattern, b""))
    outdated_record = path.read_bytes()

    cluster.expect_error("cluster", "up", "--dir", cluster.directory)
    assert "vm vm still runs, and the first build" in (cluster.directory / "logs/host-0.log").read_text()
    assert path.read_bytes() == outdated_record

    # This stands for the return of the previous release.
    path.write_bytes(current_record)
    cluster.start()
    wait_for_state(cluster, "vm", "running")
    wait_for_output(cluster, "vm")
    assert list_qemu_processes(cluster) == [process]
