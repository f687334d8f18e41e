"""Guests whose requests or devices would extend the pause. The simulation checks the pause's length."""

import pytest

from harness.qemu import QemuGuest, start_qemu_cluster, write_qemu_program


@pytest.mark.parametrize("version", [7, 10])
def test_the_requests_of_a_deep_queue_are_repeated_after_the_pause(make_cluster, tmp_path, version):
    cluster = start_qemu_cluster(make_cluster(), "--storage-option", "device-bandwidth=40MiB/s",
                                 program=write_qemu_program(tmp_path / "qemu", version))
    guest = QemuGuest(cluster, raw_writer_count=48, interval_ms=0)
    source = guest.find_process("host-0").connect_monitor()

    migration_id = guest.hold_migration("host-1", "acquire", "60s")
    source.wait_for_event("BLOCK_IO_ERROR")
    cluster.run_json("migration", "cancel", migration_id)
    guest.wait_for_outcome(migration_id, "cancelled")

    guest.migrate_to("host-1")
    guest.assert_file_system_is_clean()


def test_a_guest_whose_devices_exceed_the_pause_deadline_is_refused_without_a_pause(make_cluster):
    guest = QemuGuest(start_qemu_cluster(make_cluster()), options=("--memory", "160M", "--vcpus", "32"),
                      nr_cpus=1)
    migration = guest.wait_for_outcome(guest.start_migration("host-1", pause_deadline="20ms"), "refused")
    assert "to load the device state" in migration["reason"]
    assert migration["pause_ms"] == 0
    guest.migrate_to("host-1")
