"""Guests whose requests or devices would extend the pause. The simulation checks every pause's length."""

import os
import re
import signal

import pytest

from harness.polling import wait_until
from harness.qemu import QemuGuest, start_qemu_cluster, write_qemu_program


def start_deep_queue_guest(make_cluster, program):
    """The guest keeps twice as many writes outstanding as QEMU sends."""
    cluster = start_qemu_cluster(make_cluster(), "--storage-option", "device-bandwidth=40MiB/s",
                                 program=program)
    return QemuGuest(cluster, raw_writer_count=32, interval_ms=0)


def cancel_in_pause(guest):
    """Returns whether QEMU saved a request with the state of the stopped guest."""
    source = guest.find_process("host-0").connect_monitor()
    migration_id = guest.hold_migration("host-1", "acquire", "60s")
    has_saved_request = "BLOCK_IO_ERROR" in source.list_event_names()
    guest.cluster.run_json("migration", "cancel", migration_id)
    guest.wait_for_outcome(migration_id, "cancelled")
    return has_saved_request


@pytest.mark.parametrize("version", [7, 10])
def test_the_requests_of_a_deep_queue_are_repeated_after_the_pause(make_cluster, tmp_path, version):
    guest = start_deep_queue_guest(make_cluster, write_qemu_program(tmp_path / "qemu", version))
    wait_until(lambda: cancel_in_pause(guest), "a stop finds a request in the guest's queue")
    guest.wait_for_outcome(guest.start_migration("host-1"), "completed")
    guest.assert_file_system_is_clean()


def test_a_guest_that_version_0_2_booted_gets_ioeventfd_from_its_migration(make_cluster, tmp_path):
    program = tmp_path / "qemu-of-0.2.0"
    program.write_text(f"""#!/bin/bash
[[ $* == *-incoming* ]] || set -- -global virtio-blk-pci.ioeventfd=off "$@"
exec {write_qemu_program(tmp_path / "qemu", 10)} "$@"
""")
    program.chmod(0o755)
    guest = QemuGuest(start_qemu_cluster(make_cluster(), program=program))

    def get_ioeventfd_settings(host):
        monitor = guest.find_process(host).connect_monitor()
        paths = [os.path.dirname(device["path"]) for device in monitor.execute_command("x-query-virtio")
                 if device["name"] == "virtio-blk"]
        return {monitor.execute_command("qom-get", {"path": path, "property": "ioeventfd"}) for path in paths}

    assert get_ioeventfd_settings("host-0") == {False}
    guest.migrate_to("host-1")
    assert get_ioeventfd_settings("host-1") == {True}
    guest.assert_file_system_is_clean()


def test_a_deep_queue_in_a_qemu_without_a_trace_is_refused_without_a_pause(make_cluster, tmp_path):
    """Such a QEMU was started by version 0.1, or lacks the trace backend log."""
    program = tmp_path / "qemu-without-trace"
    program.write_text(f"""#!/bin/bash
exec {write_qemu_program(tmp_path / "qemu", 10)} "${{@//vm_state_notify/qemu_system_shutdown_request}}"
""")
    program.chmod(0o755)
    guest = start_deep_queue_guest(make_cluster, program)
    source = guest.find_process("host-0").connect_monitor()
    migration_id = guest.start_migration("host-1", "--converge-timeout", "5s", pause_deadline="100ms")
    migration = guest.wait_for_outcome(migration_id, "refused")
    assert "queued disk requests" in migration["reason"] and "stop and start the VM" in migration["reason"]
    assert "STOP" not in source.list_event_names()
    guest.migrate_to("host-1")


@pytest.mark.parametrize("version", [7, 10])
def test_a_guest_migrates_within_300_ms_at_the_default_pause_deadline(make_cluster, tmp_path, version):
    """A loaded machine may delay some attempts, which must leave the guest intact."""
    cluster = start_qemu_cluster(make_cluster(), program=write_qemu_program(tmp_path / "qemu", version))
    guest = QemuGuest(cluster)

    def migrate_within_bound():
        migration_id = cluster.run_json("vm", "migrate", "linux", "--no-wait")["id"]
        wait_until(lambda: guest.get_migration(migration_id)["outcome"] != "pending", "the migration ends")
        migration = guest.get_migration(migration_id)
        is_completed = migration["outcome"] == "completed"
        assert migration["outcome"] in ("completed", "refused") or "deadline" in migration["reason"]
        guest.assert_runs_only_on(migration["destination_host" if is_completed else "source_host"])
        return is_completed and migration["pause_ms"] < 300

    wait_until(migrate_within_bound, "a migration completes with a pause below 300 ms", timeout_seconds=300)
    guest.assert_file_system_is_clean()


def test_a_guest_whose_devices_exceed_the_pause_deadline_is_refused_without_a_pause(make_cluster):
    guest = QemuGuest(start_qemu_cluster(make_cluster()), options=("--memory", "160M", "--vcpus", "32"),
                      nr_cpus=1)
    migration = guest.wait_for_outcome(guest.start_migration("host-1", pause_deadline="20ms"), "refused")
    assert "to load the device state" in migration["reason"]
    # The load alone counts as 65 ms, or as the time of Prepare. The setup of 64 ioeventfds adds 46%.
    estimate_ms = float(re.search(r"about ([\d.]+)ms", migration["reason"])[1])
    assert estimate_ms > 1.2 * min(65, migration["phase_durations_ms"]["prepare"])
    assert migration["pause_ms"] == 0
    guest.migrate_to("host-1")


def test_the_pause_includes_a_freeze_during_the_abort(make_cluster):
    guest = QemuGuest(start_qemu_cluster(make_cluster()))
    migration_id = guest.hold_migration("host-1", "admit", "60s")
    pid = guest.find_process("host-0").pid
    os.kill(pid, signal.SIGSTOP)
    try:
        guest.cluster.run_json("migration", "cancel", migration_id)
        assert guest.wait_for_outcome(migration_id, "cancelled")["pause_ms"] > 5000
    finally:
        os.kill(pid, signal.SIGCONT)
    guest.assert_runs_only_on("host-0")
