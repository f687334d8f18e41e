"""A migration must not run a paused domain, or keep a running one paused or on its source."""

import os
import signal
import time

import pytest

from harness.domain import create_file_disk
from harness.polling import wait_until
from harness.programs import COMMAND_TIMEOUT_SECONDS
from harness.timeouts import select_timeout
from harness.virsh_migration import VirshGuest, start_virsh_cluster


@pytest.fixture
def cluster(make_cluster, make_libvirtd):
    return start_virsh_cluster(make_cluster(), make_libvirtd)


@pytest.fixture
def guest(cluster, tmp_path):
    """An adopted, running domain. The tests do not need the end of its boot."""
    guest = VirshGuest.define_on_handoff_disks(cluster, tmp_path)
    guest.adopt()
    cluster.run_json("vm", "start", "linux", "--host", "host-0")
    return guest


@pytest.mark.known_bug("paused_guest_runs", "the paused guest has run")
def test_a_paused_domain_does_not_run_during_its_migration(guest):
    guest.source.run_virsh("suspend", "linux")
    guest.trace_start_time = time.time()
    migration_id = guest.announce_migration()
    guest.run_migrate("--p2p")
    guest.wait_for_outcome(migration_id, "completed")
    wait_until(lambda: guest.destination.list_domains("--state-paused"), "the domain is paused on host-1")
    changes = guest.list_run_state_changes()
    assert not any(is_running for _, _, is_running in changes), f"the paused guest has run: {changes}"


@pytest.mark.known_bug("migration_refused", "the migration is refused for its option --postcopy")
def test_a_migration_that_only_permits_postcopy_completes(guest):
    migration_id = guest.announce_migration()
    virsh = guest.start_migrate("--p2p", "--postcopy")
    output = virsh.communicate(timeout=COMMAND_TIMEOUT_SECONDS)[0]
    assert "postcopy is refused" not in output, "the migration is refused for its option --postcopy"
    assert virsh.returncode == 0, output
    guest.wait_for_outcome(migration_id, "completed")


@pytest.mark.known_bug("frozen_source_keeps_guest_paused", "the guest runs after the abort")
def test_an_abort_resumes_a_domain_that_was_adopted_while_running_without_libvirtd(cluster, tmp_path,
                                                                                   request):
    def is_running_on_source():
        return guest.list_run_state_changes()[-1][1:] == ("host-0", True)

    guest = VirshGuest(cluster, tmp_path, create_file_disk(tmp_path / "root.qcow2", "vda"))
    guest.source.run_virsh("start", "linux")
    guest.adopt()
    guest.move_file_into_handoff()
    migration_id = guest.hold_migration("host-1", "release", "5m", pause_deadline="60s")
    wait_until(lambda: not is_running_on_source(), "the guest is stopped")
    os.kill(guest.source.get_pid(), signal.SIGSTOP)
    with cluster.start_process("migration", "cancel", migration_id) as cancellation:
        try:
            wait_until(is_running_on_source, "the guest runs after the abort", select_timeout(request, 5))
        finally:
            os.kill(guest.source.get_pid(), signal.SIGCONT)
            cancellation.kill()
