"""A domain whose disk reports errors to its guest gets none from handoff's own operations."""

import os
import re
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.domain import DomainGuest
from harness.polling import wait_until
from harness.single_disk_domain import start_on_root_disk
from harness.timeouts import poll_condition, select_symptom_timeout
from harness.virsh_migration import start_slow_migration, start_virsh_cluster

GUEST_HAS_ERROR = "the guest has got an I/O error"
STORAGE_NAMES = [f"storage-{index}" for index in range(3)]


def assert_no_io_error(guest, timeout_seconds):
    match = poll_condition(lambda: re.search(r".*error\W.*", guest.read_console()), timeout_seconds)
    assert not match, f"{GUEST_HAS_ERROR}: {match[0]}"


@pytest.mark.known_bug("aborted_migration_fails_guest_writes", GUEST_HAS_ERROR)
def test_a_migration_that_ends_in_a_storage_stall_fails_no_write(request, make_cluster, make_libvirtd,
                                                                 tmp_path):
    cluster = start_virsh_cluster(make_cluster(), make_libvirtd, version=9)
    guest = start_on_root_disk(cluster, tmp_path, "type='raw' error_policy='report'")
    guest.wait_for_progress()

    migration_id = start_slow_migration(guest)
    pids = cluster.signal_nodes(signal.SIGSTOP, *STORAGE_NAMES)
    try:
        wait_until_guest_stalls(guest)
        [destination_pid] = cluster.libvirtds["host-1"].list_qemu_pids()
        os.kill(destination_pid, signal.SIGKILL)
        assert_no_io_error(guest, select_symptom_timeout(request, 6))
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
    guest.wait_for_outcome(migration_id, "aborted")
    guest.assert_runs_only_on("host-0")


def wait_until_guest_stalls(guest):
    """A guest that makes progress prints its status four times a second."""
    def is_silent():
        console = guest.read_console()
        return not poll_condition(lambda: guest.read_console() != console, 1)

    wait_until(is_silent, "the guest waits for a flush")


@pytest.mark.known_bug("resume_during_restart_fails_requests", GUEST_HAS_ERROR)
def test_a_resume_during_a_restart_of_the_daemon_fails_no_request(request, make_cluster, make_libvirtd,
                                                                  tmp_path):
    """A disk that was copied in keeps QEMU's default error policy, and libvirt 9 has no reconnect delay."""
    cluster = start_virsh_cluster(make_cluster(), make_libvirtd, version=9, hosts=["host-0"])
    guest = DomainGuest.start_on_file(cluster, tmp_path)
    guest.adopt()
    guest.move_file_into_handoff()
    guest.run_virsh("host-0", "suspend", "linux")
    cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    with ThreadPoolExecutor() as executor:
        executor.submit(guest.run_virsh, "host-0", "resume", "linux", exit_code=None)
        assert_no_io_error(guest, select_symptom_timeout(request, 2))
        cluster.start()
    wait_until(lambda: guest.get_vm()["state"] in ("running", "paused"), "the daemon serves the domain")
    guest.run_virsh("host-0", "resume", "linux", exit_code=None)
    guest.wait_for_progress()
