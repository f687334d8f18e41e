"""The commands of docs/guides/libvirt-disks.md and docs/guides/libvirt-backup.md."""

import os
import re
import signal

import pytest

from harness.ceph import Ceph
from harness.domain import DomainGuest, start_libvirt_cluster
from harness.guides import run_guide_section
from harness.polling import wait_until
from harness.programs import run_program
from harness.qemu import get_guest_directory
from harness.virsh_migration import VirshGuest, start_virsh_cluster

MIB = 1 << 20


@pytest.fixture
def cluster(make_cluster, make_libvirtd):
    return start_virsh_cluster(make_cluster(), make_libvirtd)


def run_section(guest, page, heading, **options):
    uri = guest.cluster.libvirtds[guest.get_vm()["host"]].uri
    variables = {"LIBVIRT_DEFAULT_URI": uri, "VM": "linux", "TARGET": "vda", "DISK": "root"}
    return run_guide_section(guest.cluster, page, heading, guest.directory, **(variables | options))


def start_adopted_guest(cluster, directory, disk, **settings):
    guest = VirshGuest(cluster, directory, disk, **settings)
    guest.run_virsh("host-0", "start", "linux")
    guest.wait_for_boot()
    guest.adopt()
    return guest


def create_source_file(directory, image_format):
    """Returns the element of a raw copy of the guest's disk, or of a qcow2 overlay on that."""
    path = directory / "source.raw"
    run_program("cp", "--sparse=always", get_guest_directory() / "root.img", path)
    if image_format == "qcow2":
        run_program("qemu-img", "create", "-f", "qcow2", "-F", "raw", "-b", path, directory / "source.qcow2")
    return f"""<disk type='file'><driver name='qemu' type='{image_format}'/>
      <source file='{directory}/source.{image_format}'/><target dev='vda'/></disk>"""


def move_in_and_migrate(guest):
    run_section(guest, "libvirt-disks.md", "Move a disk in")
    wait_until(lambda: not guest.get_domain()["blockers"], "the controller knows the new disk")
    guest.migrate_to("host-1")


def resize_disk(guest, size, expected_device_size):
    guest.cluster.run_json("disk", "resize", "root", "--size", size)
    message = f"[vda] new size: {expected_device_size // 512} 512-byte"
    wait_until(lambda: message in guest.read_console(), f"the guest prints {message}")
    guest.wait_for_progress()


def assert_power_cycle_keeps_flushed_writes(guest):
    synced_version = guest.wait_for_progress()["synced_version"]
    guest.cluster.run_json("vm", "stop", "linux")
    guest.cluster.run_json("vm", "start", "linux")
    assert guest.wait_for_boot()["recovered_version"] >= synced_version


def assert_backup_is_consistent(guest, name):
    """Restores the backup, replays its journal and checks its file system."""
    run_section(guest, "libvirt-backup.md", "Restore", NAME=name, DISK=name)
    path = guest.directory / f"{name}.export"
    guest.cluster.run_json("disk", "export", name, path)
    run_program("qemu-img", "compare", guest.directory / f"{name}.qcow2", path)
    run_program("/usr/sbin/e2fsck", "-p", "-E", "journal_only", path)
    run_program("/usr/sbin/e2fsck", "-fn", path)


@pytest.mark.parametrize("image_format", ["qcow2", "raw"])
def test_a_file_moves_in_grows_and_moves_out(cluster, scratch_directory, image_format):
    disk = create_source_file(scratch_directory, image_format)
    guest = start_adopted_guest(cluster, scratch_directory, disk, loglevel=6)
    move_in_and_migrate(guest)
    resize_disk(guest, 512 * MIB, 512 * MIB)
    run_section(guest, "libvirt-backup.md", "Full backup", NAME="full")
    assert_backup_is_consistent(guest, "full")

    path = scratch_directory / "result.qcow2"
    run_section(guest, "libvirt-disks.md", "Move a disk out", FILE=path)
    cluster.run_json("disk", "delete", "root")
    assert str(path) in guest.run_virsh("host-1", "domblklist", "linux", "--inactive")
    assert_power_cycle_keeps_flushed_writes(guest)


def test_an_rbd_image_moves_in_and_out(make_cluster, make_libvirtd, scratch_directory):
    # The unpacked QEMU 10 has no RBD module.
    libvirtds = [make_libvirtd(f"host-{index}", version=9).start() for index in (0, 1)]
    cluster = start_libvirt_cluster(make_cluster(), libvirtds)
    with Ceph(scratch_directory / "ceph") as ceph:
        ceph.start().run_command("rbd", "import", get_guest_directory() / "root.img", "source")
        guest = start_adopted_guest(cluster, scratch_directory, ceph.format_disk("source", "vda"))
        move_in_and_migrate(guest)

        size = cluster.run_json("disk", "show", "root")["size"]
        ceph.run_command("rbd", "create", "result", "--size", f"{size}B")
        path = scratch_directory / "result.xml"
        path.write_text(ceph.format_disk("result", "vda"))
        guest.run_virsh("host-1", "blockcopy", "linux", "vda", "--xml", path, "--reuse-external",
                        "--transient-job", "--wait", "--pivot")
        cluster.run_json("vm", "detach-disk", "linux", "root")
        assert_power_cycle_keeps_flushed_writes(guest)


def test_a_chain_of_backups_continues_across_migrations_and_ends_at_a_crash(cluster, scratch_directory):
    disk = create_source_file(scratch_directory, "qcow2")
    guest = start_adopted_guest(cluster, scratch_directory, disk, loglevel=6)
    run_section(guest, "libvirt-backup.md", "Prepare a disk for checkpoints")
    wait_until(lambda: not guest.get_domain()["blockers"], "the controller knows the new disk")

    def create_backup(name, previous_name, **options):
        return run_section(guest, "libvirt-backup.md", "Incremental backup", NAME=name,
                           PREVIOUS=previous_name, **options)

    create_backup("first", "")
    resize_disk(guest, 1024 * MIB, 1000 * MIB)
    guest.migrate_to("host-1")
    create_backup("second", "first")
    assert_backup_is_consistent(guest, "second")
    sizes = [(scratch_directory / f"{name}.qcow2").stat().st_size for name in ("first", "second")]
    # Half of the guest's 16 MiB of files are never rewritten.
    assert sizes[1] < sizes[0] - 4 * MIB

    migration_id = guest.hold_migration("host-0", "acquire", "5m")
    cluster.run_json("migration", "cancel", migration_id)
    guest.wait_for_outcome(migration_id, "cancelled")
    guest.assert_runs_only_on("host-1")
    guest.swap_hosts()
    guest.migrate_with_virsh("--persistent", "--undefinesource")
    cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    cluster.start()
    guest.assert_runs_only_on("host-0")
    guest.run_virsh("host-0", "suspend", "linux")
    create_backup("third", "second")
    run_section(guest, "libvirt-backup.md", "Full backup", NAME="expected")
    guest.run_virsh("host-0", "resume", "linux")
    run_program("qemu-img", "compare", scratch_directory / "third.qcow2",
                scratch_directory / "expected.qcow2")

    assert_power_cycle_keeps_flushed_writes(guest)
    assert "checkpoint inconsistent" in create_backup("fourth", "third", exit_code=1).stderr
    create_backup("fourth", "")
    cluster.run_json("vm", "stop", "linux")
    path = scratch_directory / "root.export"
    cluster.run_json("disk", "export", "root", path)
    # 3 means that the kill has only leaked clusters.
    assert run_program("qemu-img", "check", path, exit_code=None).returncode in (0, 3)


def attach_copy_destination(guest):
    """Returns the arguments of virsh that copy source.raw to the disk "root", which may exist."""
    size = (guest.directory / "source.raw").stat().st_size
    if "root" not in guest.get_vm()["disks"]:
        guest.cluster.run_json("disk", "create", "root", "--size", size)
    path = guest.directory / "root.xml"
    path.write_text(guest.cluster.run_text("vm", "attach-disk", "linux", "root").stdout)
    return "blockcopy", "linux", "vda", "--xml", path, "--reuse-external", "--transient-job", "--wait"


def crash_host_after_unreported_pivot(guest, copy_arguments):
    """Returns the last version that the guest has flushed."""
    host_pid = guest.cluster.get_nodes()["host-0"]["pid"]
    guest.cluster.kill_nodes("controller-0")
    guest.run_virsh("host-0", *copy_arguments, "--pivot")
    synced_version = guest.wait_for_progress()["synced_version"]
    os.kill(host_pid, signal.SIGKILL)
    wait_until(lambda: host_pid not in guest.cluster.list_pids(), "host-0 has exited")
    guest.cluster.start()
    return synced_version


def test_an_interrupted_copy_leaves_the_guest_on_its_source(cluster, scratch_directory):
    guest = start_adopted_guest(cluster, scratch_directory, create_source_file(scratch_directory, "raw"))
    copy_arguments = attach_copy_destination(guest)

    guest.run_virsh("host-0", *copy_arguments)
    assert "disk vda" in cluster.expect_error("vm", "migrate", "linux")
    cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    cluster.start()
    guest.assert_runs_only_on("host-0")
    guest.run_virsh("host-0", "blockjob", "linux", "vda", "--abort", exit_code=None)

    guest.run_virsh("host-0", *copy_arguments)
    synced_version = guest.wait_for_progress()["synced_version"]
    cluster.kill_nodes("host-0")
    cluster.start()
    assert guest.wait_for_boot()["recovered_version"] >= synced_version
    assert "source.raw" in guest.run_virsh("host-0", "domblklist", "linux")

    guest.assert_runs_only_on("host-0")
    synced_version = crash_host_after_unreported_pivot(guest, attach_copy_destination(guest))
    assert guest.wait_for_boot()["recovered_version"] >= synced_version


def test_a_transient_domain_does_not_boot_from_a_disk_that_it_may_have_left(cluster, scratch_directory):
    guest = start_adopted_guest(cluster, scratch_directory, create_source_file(scratch_directory, "raw"))
    guest.run_virsh("host-0", "undefine", "linux")
    wait_until(lambda: not guest.get_domain()["is_persistent"], "the controller knows that it is transient")
    copy_arguments = attach_copy_destination(guest)
    crash_host_after_unreported_pivot(guest, copy_arguments)
    wait_until(lambda: "may be outdated" in guest.get_vm()["reason"], "the boot is refused")
    assert not guest.list_process_hosts()


def test_libvirt_cannot_start_a_second_qemu_on_the_exports_of_a_domain(cluster, scratch_directory):
    guest = DomainGuest.start_on_handoff_disks(cluster, scratch_directory)
    libvirtd = cluster.libvirtds["host-0"]
    wait_until(lambda: "nbd-" in guest.run_virsh("host-0", "dumpxml", "linux", "--inactive"),
               "the definition names the exports")
    guest.xml_path.write_text(guest.run_virsh("host-0", "dumpxml", "linux", "--inactive"))
    clone_path = scratch_directory / "clone.xml"
    clone_path.write_text(re.sub(r"<name>.*?</uuid>", "<name>clone</name>", guest.xml_path.read_text(),
                                 count=1, flags=re.DOTALL))
    assert "export not available" in libvirtd.run_virsh("create", clone_path, exit_code=1).stderr
    guest.wait_for_progress()

    # Only the controller closes the group.
    cluster.kill_nodes("controller-0")
    libvirtd.run_virsh("destroy", "linux")
    wait_until(lambda: "nbd-" not in guest.run_virsh("host-0", "dumpxml", "linux", "--inactive"),
               "handoff-host has noticed the exit")
    assert "export not available" in libvirtd.run_virsh("create", guest.xml_path, exit_code=1).stderr
