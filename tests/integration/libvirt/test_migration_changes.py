"""A change that libvirt makes to a domain during a migration by handoff aborts that, or is refused."""

import pytest

from harness.polling import wait_until
from harness.virsh_migration import VirshGuest, start_virsh_cluster


@pytest.fixture
def guest(make_cluster, make_libvirtd, tmp_path):
    return VirshGuest.start_on_handoff_disks(start_virsh_cluster(make_cluster(), make_libvirtd), tmp_path)


def run_monitor_command(guest, command):
    return guest.run_virsh("host-0", "qemu-monitor-command", "linux", "--hmp", command)


def start_slow_migration(guest):
    """Returns the migration ID once QEMU copies the RAM, which takes minutes."""
    run_monitor_command(guest, "migrate_set_parameter max-bandwidth 64K")
    migration_id = guest.start_migration("host-1", "--converge-timeout", "5m")
    wait_until(lambda: "active" in run_monitor_command(guest, "info migrate"), "QEMU copies the RAM")
    return migration_id


def start_block_copy(guest, **run_options):
    return guest.source.run_virsh("blockcopy", "linux", "vdb", guest.directory / "copy.qcow2", "--format",
                                  "qcow2", "--transient-job", **run_options)


def test_a_block_copy_aborts_the_memory_copy(guest):
    migration_id = start_slow_migration(guest)
    start_block_copy(guest)
    run_monitor_command(guest, "migrate_set_parameter max-bandwidth 10G")
    assert "was changed" in guest.wait_for_outcome(migration_id, "aborted")["reason"]
    guest.assert_runs_on_source()
    guest.source.run_virsh("blockjob", "linux", "vdb", "--abort")


def test_a_block_copy_is_refused_in_the_pause(guest):
    migration_id = guest.hold_migration("host-1", "release", "5m")
    assert "did not pin domain linux" in start_block_copy(guest, exit_code=1).stderr
    guest.cluster.run_json("migration", "cancel", migration_id)
    guest.wait_for_outcome(migration_id, "cancelled")
    guest.assert_runs_on_source()


def test_a_change_just_before_the_stop_aborts_the_migration(guest):
    migration_id = start_slow_migration(guest)
    guest.source.run_virsh("desc linux --config changed;"
                           "qemu-monitor-command linux --hmp migrate_set_parameter max-bandwidth 10G")
    assert "was changed" in guest.wait_for_outcome(migration_id, "aborted")["reason"]
    guest.assert_runs_on_source()
