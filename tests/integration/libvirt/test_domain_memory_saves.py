"""libvirt's snapshots and dumps of a domain's memory leave its guest running."""

import pytest

from harness.domain import DomainGuest
from harness.polling import wait_until
from harness.single_disk_domain import start_on_qcow2_disk
from harness.timeouts import call_with_timeout, select_timeout
from harness.virsh_migration import start_slow_migration, start_virsh_cluster


@pytest.mark.known_bug("memory_snapshot_is_not_cancelled", "the revert has failed and killed the guest")
def test_an_internal_snapshot_is_refused_or_its_revert_keeps_the_guest(make_cluster, make_libvirtd,
                                                                       scratch_directory):
    cluster = start_virsh_cluster(make_cluster(), make_libvirtd, version=9, hosts=["host-0"])
    libvirtd = cluster.libvirtds["host-0"]
    guest = start_on_qcow2_disk(cluster, scratch_directory)
    qemu_pids = libvirtd.list_qemu_pids()
    if libvirtd.run_virsh("snapshot-create-as", "linux", "monday", exit_code=None).returncode == 0:
        revert = libvirtd.run_virsh("snapshot-revert", "linux", "monday", exit_code=None)
        assert revert.returncode == 0 or libvirtd.list_qemu_pids() == qemu_pids, (
            f"the revert has failed and killed the guest: {revert.stderr}")
    guest.wait_for_progress()


@pytest.mark.known_bug("released_domain_hangs_at_gate", "waiting until the live dump has ended")
def test_a_domain_that_was_released_after_a_cancelled_migration_survives_a_live_dump(
        request, make_cluster, make_libvirtd, scratch_directory):
    cluster = start_virsh_cluster(make_cluster(), make_libvirtd)
    guest = DomainGuest.start_on_file(cluster, scratch_directory)
    guest.adopt()
    guest.move_file_into_handoff()
    migration_id = start_slow_migration(guest)
    cluster.run_json("migration", "cancel", migration_id)
    guest.assert_runs_only_on("host-0")

    guest.run_virsh("host-0", "blockcopy", "linux", "vda", scratch_directory / "copy.qcow2", "--format",
                    "qcow2", "--transient-job", "--wait")
    wait_until(lambda: "is being copied" in str(guest.get_vm()), "the controller knows the copy")
    guest.run_virsh("host-0", "blockjob", "linux", "vda", "--pivot")
    cluster.wait_for_success("vm", "detach-disk", "linux", "root")
    cluster.run_json("vm", "release", "linux")
    call_with_timeout(lambda: guest.run_virsh("host-0", "dump", "--live", "linux", scratch_directory / "dump",
                                              exit_code=None),
                      "the live dump has ended", select_timeout(request))
    guest.wait_for_progress()
