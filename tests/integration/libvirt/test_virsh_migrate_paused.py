"""`virsh migrate` of a domain that a client of libvirt pauses, before or during the copy."""

import time
from subprocess import TimeoutExpired

import pytest

from harness.libvirt import DEFAULT_VERSION
from harness.polling import wait_until
from harness.programs import COMMAND_TIMEOUT_SECONDS
from harness.virsh_migration import VirshGuest, start_virsh_cluster


@pytest.fixture
def guest(version, make_cluster, make_libvirtd, tmp_path):
    cluster = start_virsh_cluster(make_cluster(), make_libvirtd, version=version)
    return VirshGuest.start_on_handoff_disks(cluster, tmp_path, dirty_mib=16)


def assert_is_paused_on_source(guest):
    wait_until(lambda: guest.list_process_hosts() == [guest.source.host_name]
               and guest.source.list_domains("--state-paused") and guest.get_vm()["state"] == "paused",
               f"the only copy is paused on {guest.source.host_name}")


@pytest.mark.parametrize("version", [9, 11])
def test_a_paused_domain_migrates_and_libvirt_waits_for_the_commit(guest):
    guest.source.run_virsh("suspend", "linux")
    migration_id = guest.announce_migration("--hold-phase", "commit", "--hold-duration", "5m")
    virsh = guest.start_migrate("--p2p")
    wait_until(lambda: guest.get_migration(migration_id)["phase"] == "commit", "the phase is commit")
    with pytest.raises(TimeoutExpired):
        virsh.wait(timeout=1)
    guest.cluster.run_json("migration", "cancel", migration_id)
    assert "error" in virsh.communicate(timeout=COMMAND_TIMEOUT_SECONDS)[0]
    assert_is_paused_on_source(guest)

    for arguments in (["--p2p"], [], ["--p2p", "--suspend"]):
        if "--suspend" in arguments:
            guest.source.run_virsh("resume", "linux")
        migration_id = guest.announce_migration()
        guest.run_migrate(*arguments)
        guest.wait_for_outcome(migration_id, "completed")
        guest.swap_hosts()
        assert_is_paused_on_source(guest)
    guest.source.run_virsh("resume", "linux")
    guest.assert_runs_on_source()
    assert not guest.have_two_copies_run()


@pytest.mark.parametrize("version", [DEFAULT_VERSION])
def test_a_paused_guest_survives_a_crash_of_the_destinations_libvirtd_before_the_commit(guest):
    guest.source.run_virsh("suspend", "linux")
    migration_id = guest.announce_migration("--hold-phase", "commit", "--hold-duration", "2s")
    virsh = guest.start_migrate("--p2p")
    wait_until(lambda: guest.get_migration(migration_id)["phase"] == "commit", "the phase is commit")
    # libvirt's last step probably waits at the gate by then. Otherwise the handoff aborts.
    time.sleep(1)
    guest.destination.kill()
    wait_until(lambda: guest.get_migration(migration_id)["outcome"] != "pending", "the migration ends")
    guest.destination.start()
    virsh.communicate(timeout=COMMAND_TIMEOUT_SECONDS)
    if guest.get_migration(migration_id)["outcome"] == "completed":
        guest.swap_hosts()
    assert_is_paused_on_source(guest)
    guest.source.run_virsh("resume", "linux")
    guest.assert_runs_on_source()


@pytest.mark.parametrize("version", [DEFAULT_VERSION])
def test_a_pause_during_the_copy_does_not_start_the_pause_deadline(guest):
    migration_id = guest.announce_migration(pause_deadline="4s")
    virsh = guest.start_migrate("--p2p", "--bandwidth", "1")
    wait_until(lambda: "Memory processed" in guest.source.run_virsh("domjobinfo", "linux").stdout,
               "libvirt copies the RAM")
    guest.source.run_virsh("suspend", "linux")
    with pytest.raises(TimeoutExpired):
        virsh.wait(timeout=5)
    guest.source.run_virsh("migrate-setspeed", "linux", "10000")
    assert virsh.wait(timeout=COMMAND_TIMEOUT_SECONDS) == 0, virsh.communicate()[0]
    virsh.communicate()
    assert guest.wait_for_outcome(migration_id, "completed")["pause_ms"] >= 5000
    guest.swap_hosts()
    guest.assert_runs_on_source()
    assert not guest.have_two_copies_run()
