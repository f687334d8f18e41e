"""Adopted domains whose devices have several images."""

import pytest

from harness.domain import (DomainGuest, create_file_disk, format_handoff_disk, reload_host,
                            start_minimal_domain, start_libvirt_cluster)
from harness.polling import wait_until
from harness.programs import run_program

BACKING_BLOCKER = "disk vda has a backing image outside handoff"


@pytest.fixture
def cluster(make_cluster, make_libvirtd):
    return start_libvirt_cluster(make_cluster(), [make_libvirtd(f"host-{index}").start() for index in (0, 1)])


def add_overlay(libvirtd, name, directory):
    libvirtd.run_virsh("snapshot-create-as", name, "--disk-only", "--no-metadata",
                       f"--diskspec=vda,file={directory}/overlay.qcow2")


def assert_migration_is_refused(guest):
    result = guest.cluster.run_text("vm", "migrate", "linux", "--to", "host-1", exit_code=1)
    assert BACKING_BLOCKER in result.stdout + result.stderr


def test_a_backing_file_keeps_a_domain_on_its_host_until_it_is_pulled(cluster, scratch_directory):
    base_path, top_path = scratch_directory / "base.qcow2", scratch_directory / "top.qcow2"
    device = create_file_disk(base_path, "vda").replace(str(base_path), str(top_path))
    run_program("qemu-img", "create", "-f", "qcow2", "-F", "qcow2", "-b", base_path, top_path)
    guest = DomainGuest(cluster, scratch_directory, device)
    guest.run_virsh("host-0", "start", "linux")
    guest.wait_for_boot()
    guest.adopt()
    guest.copy_into_qcow2_disk("vda", "--shallow")
    wait_until(lambda: guest.get_domain()["blockers"] == [f"{BACKING_BLOCKER}: {base_path}"],
               "the backing file is the only blocker")
    assert_migration_is_refused(guest)

    # From now on, only the header of the image names the backing file.
    guest.run_virsh("host-0", "destroy", "linux")
    wait_until(lambda: guest.get_vm()["state"] == "stopped", "the VM is stopped")
    cluster.expect_error("vm", "start", "linux", "--host", "host-1")
    cluster.run_json("vm", "start", "linux", "--host", "host-0")
    guest.wait_for_boot()
    assert str(base_path) not in guest.run_virsh("host-0", "dumpxml", "linux")
    assert_migration_is_refused(guest)

    guest.run_virsh("host-0", "blockpull", "linux", "vda", "--wait")
    wait_until(lambda: not guest.get_domain()["blockers"], "the blocker has ended")
    base_path.unlink()
    guest.migrate_to("host-1")


def test_a_backing_disk_cannot_be_detached(cluster, tmp_path):
    """A reload can leave an idle disk without a connection."""
    cluster.run_json("disk", "create", "data", "--size", "16M")
    libvirtd = start_minimal_domain(cluster, tmp_path, format_handoff_disk("data", "vda"))
    add_overlay(libvirtd, "minimal", tmp_path)
    reload_host(cluster, "minimal")
    assert "backing image of vda" in cluster.expect_error("vm", "detach-disk", "minimal", "data")
    cluster.run_json("vm", "stop", "minimal")
    assert "uses disk data" in cluster.expect_error("vm", "detach-disk", "minimal", "data")


def test_a_guest_on_an_overlay_sees_no_error_in_a_reload(cluster, scratch_directory):
    guest = DomainGuest.start_on_file(cluster, scratch_directory)
    guest.adopt()
    guest.move_file_into_handoff()
    add_overlay(cluster.libvirtds["host-0"], "linux", scratch_directory)
    wait_until(lambda: guest.get_domain()["blockers"], "the host knows the overlay")
    reload_host(cluster, "linux")
    guest.wait_for_progress()
    guest.wait_for_progress()


def test_a_resize_during_a_backup_is_applied_after_it(cluster, tmp_path):
    cluster.run_json("disk", "create", "data", "--size", "16M")
    guest = DomainGuest.start_on_handoff_disks(cluster, tmp_path, format_handoff_disk("data", "vdc"),
                                               loglevel=6)
    (tmp_path / "backup.xml").write_text(f"""<domainbackup mode='pull'>
      <server transport='unix' socket='/run/backup.sock'/>
      <disks><disk name='vdc' type='file'><scratch file='{tmp_path}/scratch.qcow2'/></disk></disks>
    </domainbackup>""")
    guest.run_virsh("host-0", "backup-begin", "linux", tmp_path / "backup.xml")
    result = cluster.run_text("disk", "resize", "data", "--size", "32M", exit_code=3)
    assert "a backup of disk data is running" in result.stderr
    guest.run_virsh("host-0", "domjobabort", "linux")
    wait_until(lambda: "[vdc] new size: 65536 512-byte" in guest.read_console(), "the guest has the new size")
