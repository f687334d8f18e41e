"""A guest that has turned off a disk's write cache sends no flushes, so the mode must migrate with it."""

import os
import signal

import pytest

from harness.qemu import QemuGuest, start_qemu_cluster, write_qemu_program

# Where a legacy driver with MSI-X finds the writeback byte of a virtio-blk device.
WRITEBACK_PORT_OFFSET = 56


def list_write_cache_modes(monitor):
    """Returns whether each disk's write cache is on."""
    return [block["inserted"]["cache"]["writeback"] for block in monitor.execute_command("query-block")]


def set_write_cache(monitor, disk_index, is_enabled):
    """Does what the guest's driver would, at a time that the test chooses."""
    disks = [device for device in monitor.execute_command("query-pci")[0]["devices"]
             if device["id"]["vendor"] == 0x1AF4]
    port = disks[disk_index]["regions"][0]["address"] + WRITEBACK_PORT_OFFSET
    monitor.execute_command("human-monitor-command", {"command-line": f"o /b {port} {int(is_enabled)}"})
    assert list_write_cache_modes(monitor)[disk_index] == is_enabled


@pytest.mark.parametrize("version", [7, 10])
def test_synced_writes_survive_migrations_and_a_host_crash(make_cluster, tmp_path, version):
    cluster = start_qemu_cluster(make_cluster(), "--host-option", "max-dirty-age=10m",
                                 program=write_qemu_program(tmp_path / "qemu", version))
    guest = QemuGuest(cluster, write_through=1)
    guest.migrate_to("host-1")
    guest.migrate_to("host-0")
    synced_version = guest.wait_for_progress()["synced_version"]
    modes = list_write_cache_modes(guest.find_process("host-0").connect_monitor())

    os.kill(cluster.get_nodes()["host-0"]["pid"], signal.SIGKILL)
    assert guest.wait_for_boot()["recovered_version"] >= synced_version
    assert modes == [True, False]
    guest.assert_file_system_is_clean()


def test_the_mode_at_the_stop_is_the_one_that_migrates(make_cluster):
    guest = QemuGuest(start_qemu_cluster(make_cluster()))
    for source_host, host, is_enabled in [("host-0", "host-1", False), ("host-1", "host-0", True)]:
        migration_id, source = guest.start_limited_migration(source_host, host)
        set_write_cache(source, 0, is_enabled)
        source.execute_command("migrate-set-parameters", {"max-bandwidth": 1 << 40})
        guest.wait_for_outcome(migration_id, "completed")
        guest.assert_runs_only_on(host)
        assert list_write_cache_modes(guest.find_process(host).connect_monitor()) == [is_enabled, True]


def test_synced_writes_survive_if_the_destination_cannot_restore_the_mode(make_cluster, tmp_path):
    program = write_qemu_program(tmp_path / "qemu", arguments="-global virtio-blk-pci.disable-legacy=on")
    cluster = start_qemu_cluster(make_cluster(), "--host-option", "max-dirty-age=10m", program=program)
    guest = QemuGuest(cluster, write_through=1)
    guest.migrate_to("host-1")
    guest.migrate_to("host-0")
    synced_version = guest.wait_for_progress()["synced_version"]
    assert list_write_cache_modes(guest.find_process("host-0").connect_monitor()) == [True, True]

    cluster.kill_nodes("host-0")
    assert guest.wait_for_boot()["recovered_version"] >= synced_version
