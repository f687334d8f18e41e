"""Each failure of a migration must leave exactly one running guest, with a working disk."""

import contextlib
import os
import signal
import time

import pytest

from harness.polling import wait_until
from harness.qemu import QemuGuest, start_qemu_cluster, write_qemu_program

# The destination's QEMU exists from "converge" on. The source's QEMU has completed its migration
# from "release" on.
PHASES = ["converge", "admit", "memory copy", "release", "acquire", "commit"]
SHORT_HOLD = "4s"


@pytest.fixture
def guest(request, make_cluster, tmp_path):
    """After the test, the guest must still migrate, and its file system must be clean."""
    program = write_qemu_program(tmp_path / "qemu", version=getattr(request, "param", 7))
    guest = QemuGuest(start_qemu_cluster(make_cluster(), program=program))
    yield guest
    guest.migrate_to("host-1" if guest.get_vm()["host"] == "host-0" else "host-0")
    guest.assert_file_system_is_clean()


def start_slow_memory_copy(guest, pause_deadline="3s"):
    """Returns the migration ID and the source's monitor once QEMU is sending memory."""
    source = guest.find_process("host-0").connect_monitor()
    migration_id = guest.start_migration("host-1", "--bandwidth", "2M", pause_deadline=pause_deadline)
    source.wait_for_event("MIGRATION", "active")
    return migration_id, source


def enter_phase(guest, phase, hold_duration):
    """Starts a migration to host-1, and returns its ID once it is in `phase`."""
    if phase == "memory copy":
        return start_slow_memory_copy(guest)[0]
    return guest.hold_migration("host-1", phase, hold_duration, pause_deadline="3s")


@pytest.mark.parametrize("guest", [7, 10], indirect=True)
def test_cancel_in_each_phase(guest):
    for phase in ["prepare", *PHASES]:
        migration_id = enter_phase(guest, phase, "5m")
        guest.cluster.run_json("migration", "cancel", migration_id)
        guest.wait_for_outcome(migration_id, "cancelled")
        guest.assert_runs_only_on("host-0")


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
def test_destination_qemu_fails_in_each_phase(guest, signal_number):
    for phase in PHASES:
        migration_id = enter_phase(guest, phase, SHORT_HOLD)
        os.kill(guest.find_process("host-1").pid, signal_number)
        guest.wait_for_outcome(migration_id, "aborted")
        guest.assert_runs_only_on("host-0")


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
def test_destination_host_fails_in_each_phase(guest, signal_number):
    cluster = guest.cluster
    for phase in PHASES:
        host = cluster.get_nodes()["host-1"]
        host_pid = host["pid"]
        migration_id = enter_phase(guest, phase, SHORT_HOLD)
        os.kill(host_pid, signal_number)
        if signal_number == signal.SIGSTOP:
            os.kill(host["daemon_pid"], signal_number)
        guest.wait_for_outcome(migration_id, "aborted")
        guest.wait_for_progress()
        if signal_number == signal.SIGSTOP:
            os.kill(host_pid, signal.SIGCONT)
        guest.assert_runs_only_on("host-0")
        cluster.start()


@pytest.mark.parametrize("phase", ["memory copy", "commit"])
@pytest.mark.parametrize("target", ["qemu", "host"])
def test_a_crash_of_the_source_reboots_the_guest_with_its_flushed_writes(guest, target, phase):
    synced_version = guest.wait_for_progress()["synced_version"]
    pids = {"qemu": guest.find_process("host-0").pid, "host": guest.cluster.get_nodes()["host-0"]["pid"]}
    enter_phase(guest, phase, SHORT_HOLD)
    os.kill(pids[target], signal.SIGKILL)
    assert guest.wait_for_boot()["recovered_version"] >= synced_version
    guest.assert_runs_only_on(guest.get_vm()["host"])
    guest.cluster.start()


def test_qemu_resumes_by_itself_inside_the_pause(guest):
    source = guest.find_process("host-0")
    migration_id = guest.hold_migration("host-1", "release", SHORT_HOLD)
    source.connect_monitor().execute_command("cont")
    wait_until(lambda: source.get_run_state() == "running", "QEMU has resumed the guest")
    assert "resumed the guest" in guest.wait_for_outcome(migration_id, "aborted")["reason"]
    guest.assert_runs_only_on("host-0")


def test_qemu_ends_its_migration_by_itself(guest):
    migration_id, source = guest.start_limited_migration("host-0", "host-1")
    source.execute_command("migrate_cancel")
    # The reason comes from the host that notices first.
    reason = guest.wait_for_outcome(migration_id, "aborted")["reason"]
    assert "memory transfer ended" in reason or "load of migration failed" in reason
    guest.assert_runs_only_on("host-0")


def test_a_source_qemu_that_freezes_after_its_final_pass_is_killed(guest):
    source = guest.find_process("host-0")
    migration_id = guest.hold_migration("host-1", "release", SHORT_HOLD)
    os.kill(source.pid, signal.SIGSTOP)
    guest.wait_for_outcome(migration_id, "completed")
    guest.assert_runs_only_on("host-1")


@pytest.mark.parametrize("command", ["cont", "quit"])
def test_requests_of_a_source_that_has_completed_are_not_served(guest, command):
    """After cont a second copy of the guest writes. After quit QEMU flushes."""
    source = guest.find_process("host-0").connect_monitor()
    migration_id = guest.hold_migration("host-1", "commit", SHORT_HOLD)
    source.send_command(command)
    source.wait_for_event("RESUME" if command == "cont" else "SHUTDOWN")
    guest.wait_for_outcome(migration_id, "completed")
    guest.assert_runs_only_on("host-1")


def test_destination_rejects_the_device_state(make_cluster):
    cluster = start_qemu_cluster(make_cluster(), environment={"QEMU_BOOT_ONLY_DEVICE": "virtio-rng-pci"})
    guest = QemuGuest(cluster)
    migration = guest.wait_for_outcome(guest.start_migration("host-1"), "aborted")
    assert migration["pause_ms"] > 0 and "virtio-rng" in migration["reason"]
    guest.assert_runs_only_on("host-0")
    guest.assert_file_system_is_clean()


@contextlib.contextmanager
def freeze_storage_quorum(cluster):
    pids = cluster.signal_nodes(signal.SIGSTOP, "storage-0", "storage-1")
    yield
    for pid in pids:
        os.kill(pid, signal.SIGCONT)


def start_cluster_that_stops_guests_in_an_outage(make_cluster, **options):
    """Otherwise only an outage that begins just before the stop would reach it."""
    return start_qemu_cluster(make_cluster(program_directory="test-bin"),
                              environment={"HANDOFF_REMOVED_GUARD": "admission_until_stop"}, **options)


def test_the_memory_copy_waits_for_the_end_of_a_storage_outage(guest):
    migration_id, source = guest.start_limited_migration("host-0", "host-1", pause_deadline="30s")
    with freeze_storage_quorum(guest.cluster):
        wait_until(lambda: "quorum" in guest.get_migration(migration_id)["reason"], "the copy is paused")
        source.execute_command("migrate-set-parameters", {"max-bandwidth": 1 << 40})
        time.sleep(3)
        assert source.execute_command("query-status")["running"]
        assert source.execute_command("query-migrate")["status"] == "active"
    guest.wait_for_outcome(migration_id, "completed")
    guest.assert_runs_only_on("host-1")


@pytest.mark.known_bug("refused_migration_pauses", "the refused migration has stopped the guest")
def test_a_refusal_during_a_storage_outage_does_not_stop_the_guest(make_cluster):
    guest = QemuGuest(start_qemu_cluster(make_cluster()))
    # The timeout exceeds the lease, after which each request of the guest waits.
    migration_id, source = guest.start_limited_migration("host-0", "host-1", "--converge-timeout", "8s")
    with freeze_storage_quorum(guest.cluster):
        wait_until(lambda: source.execute_command("query-migrate")["status"] in ("cancelled", "failed"),
                   "the RAM copy has ended")
    assert "STOP" not in source.list_event_names(), "the refused migration has stopped the guest"
    guest.wait_for_outcome(migration_id, "refused")


def test_the_source_resumes_the_guest_if_storage_stalls_at_the_commit(guest):
    source = guest.find_process("host-0").connect_monitor()
    migration_id = guest.hold_migration("host-1", "commit", SHORT_HOLD, pause_deadline="3s")
    with freeze_storage_quorum(guest.cluster):
        source.wait_for_event("RESUME")
    assert "did not commit" in guest.wait_for_outcome(migration_id, "aborted")["reason"]
    guest.assert_runs_only_on("host-0")


def test_an_idle_guest_resumes_while_storage_withholds_the_flush_at_its_stop(make_cluster):
    cluster = start_cluster_that_stops_guests_in_an_outage(make_cluster)
    guest = QemuGuest(cluster, dirty_mib=1, interval_ms=1_000_000)
    migration_id, source = guest.start_limited_migration("host-0", "host-1", pause_deadline="3s")
    with freeze_storage_quorum(guest.cluster):
        source.execute_command("migrate-set-parameters", {"max-bandwidth": 1 << 40})
        source.wait_for_event("STOP")
        source.wait_for_event("RESUME")
        assert source.execute_command("query-status")["running"]
    guest.wait_for_outcome(migration_id, "aborted")
    guest.assert_file_system_is_clean()


@pytest.mark.parametrize("version", [7, 10])
def test_a_busy_guest_resumes_without_an_error_if_storage_stalls_at_its_stop(make_cluster, tmp_path, version):
    """QEMU 10 waits for the guest's requests before it reports the stop."""
    program = write_qemu_program(tmp_path / "qemu", version)
    guest = QemuGuest(start_cluster_that_stops_guests_in_an_outage(make_cluster, program=program))
    migration_id, source = guest.start_limited_migration("host-0", "host-1", pause_deadline="3s")
    with freeze_storage_quorum(guest.cluster):
        source.execute_command("migrate-set-parameters", {"max-bandwidth": 1 << 40})
        source.wait_for_event("RESUME")
        wait_until(lambda: source.execute_command("query-status")["running"], "the guest runs")
    assert "reached its deadline" in guest.wait_for_outcome(migration_id, "aborted")["reason"]
    guest.assert_runs_only_on("host-0")
    guest.migrate_to("host-1")
    guest.assert_file_system_is_clean()


def test_a_migration_that_an_interrupted_flush_ends_names_the_pause_deadline(make_cluster):
    """The hold postpones the handoff's own deadline, so the interruption comes first."""
    guest = QemuGuest(start_cluster_that_stops_guests_in_an_outage(make_cluster))
    migration_id, source = guest.start_limited_migration(
        "host-0", "host-1", "--hold-phase", "commit", "--hold-duration", SHORT_HOLD, pause_deadline="3s")
    with freeze_storage_quorum(guest.cluster):
        source.execute_command("migrate-set-parameters", {"max-bandwidth": 1 << 40})
        source.wait_for_event("RESUME")
    assert "reached its deadline" in guest.wait_for_outcome(migration_id, "aborted")["reason"]
