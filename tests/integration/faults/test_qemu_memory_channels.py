"""Faults around the multifd channels of QEMU 10, none of which may freeze a guest or keep it on its host."""

import os
import signal
import time

import pytest

from harness.polling import wait_until
from harness.qemu import QemuGuest, get_accelerator, start_qemu_cluster, write_qemu_program

MULTIFD = {"capability": "multifd", "state": True}
AUTO_CONVERGE = {"capability": "auto-converge", "state": True}
# The timer ticks every 5 s, and its first tick after a synchronization has no effect.
MAX_TWO_TIMER_PERIODS_MS = 15_000


@pytest.fixture
def cluster(make_cluster, tmp_path):
    return start_qemu_cluster(make_cluster(), program=write_qemu_program(tmp_path / "qemu", 10))


def test_a_source_whose_socket_directory_has_stalled_uses_one_channel(make_file_system, cluster):
    directory = cluster.find_socket_directory("host-0")
    cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    file_system = make_file_system(directory, size=32 << 20)
    try:
        guest = QemuGuest(cluster.start(), options=("--memory", "1G"))
        with file_system.stall_writes():
            guest.wait_for_outcome(guest.start_migration("host-1"), "completed")
        guest.assert_runs_only_on("host-1")
        destination = guest.find_process("host-1").connect_monitor()
        assert MULTIFD not in destination.execute_command("query-migrate-capabilities")
    finally:
        file_system.unmount(is_lazy=True)


@pytest.mark.parametrize("memory, uses_multifd", [("160M", False), ("1G", True)])
def test_a_paused_copy_does_not_freeze_the_guest(cluster, memory, uses_multifd):
    """QEMU's timer waits for the blocked migration thread 5 s after the start of any pass but the first.
    Under emulation it would also lose writes, so it must not run there."""
    guest = QemuGuest(cluster, options=("--memory", memory), rewrite_memory_mib=48)
    source = guest.find_process("host-0").connect_monitor()
    migration_id = guest.start_migration("host-1", "--bandwidth=20M", "--converge-timeout=5m")
    wait_until(lambda: source.execute_command("query-migrate").get("ram", {}).get("dirty-sync-count", 0) > 1,
               "the second pass has started")
    assert (MULTIFD in source.execute_command("query-migrate-capabilities")) == uses_multifd

    pids = cluster.signal_nodes(signal.SIGSTOP, "storage-0", "storage-1")
    wait_until(lambda: "quorum" in guest.get_migration(migration_id)["reason"], "the copy is paused")
    initial = source.execute_command("query-migrate")
    is_emulated = get_accelerator() == "tcg"
    assert (AUTO_CONVERGE in source.execute_command("query-migrate-capabilities")) != is_emulated

    def have_two_timer_periods_ended():
        start_time = time.monotonic()
        status = source.execute_command("query-migrate")
        assert time.monotonic() - start_time < 5 and status["status"] == "active"
        if is_emulated:
            return status["total-time"] >= initial["total-time"] + MAX_TWO_TIMER_PERIODS_MS
        return status["ram"]["dirty-sync-count"] >= initial["ram"]["dirty-sync-count"] + 2

    wait_until(have_two_timer_periods_ended, "the timer has had two periods")
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    guest.wait_for_outcome(migration_id, "completed")
    guest.assert_runs_only_on("host-1")
