"""Restarts and crashes of handoff-host and QEMU outside a migration."""

import os
import signal

import pytest

from harness.polling import wait_until
from harness.qemu import QemuGuest, list_qemu_processes, start_qemu_cluster


@pytest.fixture
def guest(make_cluster):
    """A guest that keeps verifying 32 MiB of data that it has never flushed."""
    cluster = start_qemu_cluster(make_cluster(), "--host-option", "max-dirty-age=1h")
    guest = QemuGuest(cluster, dirty_mib=32)
    assert cluster.run_json("host", "stats", "host-0")["dirty_bytes"] >= 32 << 20
    yield guest
    guest.assert_file_system_is_clean()


def assert_guest_reboots(guest, synced_version):
    assert guest.wait_for_boot()["recovered_version"] >= synced_version
    guest.assert_runs_only_on(guest.get_vm()["host"])


def test_a_graceful_restart_keeps_the_guest_and_its_unflushed_writes(guest):
    process = guest.find_process("host-0")
    for _ in range(2):
        guest.cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
        assert process.get_run_state() == "running"
        guest.cluster.start()
        guest.assert_runs_only_on("host-0")
        assert guest.find_process("host-0") == process
    guest.migrate_to("host-1")


def test_a_graceful_restart_inside_the_pause_keeps_the_guest(guest):
    guest.hold_migration("host-1", "acquire", "5m")
    guest.cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    assert guest.find_process("host-0").get_run_state() == "running"
    guest.cluster.start()
    guest.assert_runs_only_on("host-0")


@pytest.mark.parametrize("is_adopted", [False, True])
def test_qemu_dies_with_a_crashed_host(guest, is_adopted):
    if is_adopted:
        guest.cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
        guest.cluster.start()
    process = guest.find_process("host-0")
    synced_version = guest.wait_for_progress()["synced_version"]
    guest.cluster.kill_nodes("host-0")
    wait_until(lambda: process not in list_qemu_processes(guest.cluster), "QEMU has exited")
    guest.cluster.start()
    assert not process.directory.exists()
    assert_guest_reboots(guest, synced_version)


def test_a_qemu_that_outlived_an_unclean_stop_is_killed_before_it_reconnects(guest):
    """Without its clean-stop file, the host cannot know that it flushed every acknowledged write."""
    process = guest.find_process("host-0")
    synced_version = guest.wait_for_progress()["synced_version"]
    guest.cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    os.remove(os.path.join(guest.cluster.get_nodes()["host-0"]["data_dir"], "clean-stop"))
    assert process.get_run_state() == "running"
    guest.cluster.start()
    assert_guest_reboots(guest, synced_version)


def test_a_detached_qemu_is_killed_if_its_vm_was_restarted_elsewhere(make_cluster):
    cluster = start_qemu_cluster(make_cluster(), "--controller-option", "host-restart-timeout=2s")
    guest = QemuGuest(cluster)
    cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    guest.wait_for_boot()
    cluster.start()
    guest.assert_runs_only_on("host-1")
    guest.assert_file_system_is_clean()


def test_a_crashed_qemu_is_restarted(guest):
    synced_version = guest.wait_for_progress()["synced_version"]
    os.kill(guest.find_process("host-0").pid, signal.SIGKILL)
    assert_guest_reboots(guest, synced_version)
    assert guest.get_vm()["restart_count"] == 1
