"""`disk resize` of disks that an adopted domain does not use as plain, writable images."""

import pytest

from harness.domain import DomainGuest, format_handoff_disk, start_libvirt_cluster
from harness.polling import wait_until
from harness.programs import run_program

MIB = 1 << 20
SECRET_UUID = "11111111-2222-3333-4444-555555555555"


@pytest.fixture
def cluster(make_cluster, make_libvirtd):
    return start_libvirt_cluster(make_cluster(), [make_libvirtd("host-0").start()])


def test_a_luks_device_grows_by_the_added_size(cluster, scratch_directory):
    path = scratch_directory / "luks.raw"
    # A key derivation that is timed by CPU usage can fail with the coarse clocks of a virtual machine.
    wait_until(lambda: run_program("qemu-img", "create", "--object", "secret,id=key,data=pw", "-f", "luks",
                                   "-o", "key-secret=key,iter-time=10", path, "4M",
                                   exit_code=None).returncode == 0, "qemu-img creates the image")
    header_size = path.stat().st_size - 4 * MIB
    cluster.run_json("image", "import", "luks", path, "--format", "raw")
    cluster.run_json("disk", "create", "data", "--size", "64M", "--base", "luks")
    libvirtd = cluster.libvirtds["host-0"]
    (scratch_directory / "secret.xml").write_text(f"<secret><uuid>{SECRET_UUID}</uuid></secret>")
    libvirtd.run_virsh("secret-define", scratch_directory / "secret.xml")
    libvirtd.run_virsh("secret-set-value", SECRET_UUID, "--base64", "cHc=")
    encryption = f"<encryption format='luks'><secret type='passphrase' uuid='{SECRET_UUID}'/></encryption>"
    guest = DomainGuest.start_on_handoff_disks(cluster, scratch_directory,
                                               format_handoff_disk("data", "vdc", encryption), loglevel=6)
    cluster.run_json("disk", "resize", "data", "--size", "128M")
    message = f"[vdc] new size: {(128 * MIB - header_size) // 512} 512-byte"
    wait_until(lambda: message in guest.read_console(), f"the guest prints {message}")
    guest.wait_for_progress()


def test_a_disk_whose_device_cannot_grow_keeps_its_size(cluster, tmp_path):
    def assert_resize_is_refused(name, expected_reason):
        size = cluster.run_json("disk", "show", name)["size"]
        assert expected_reason in cluster.expect_error("disk", "resize", name, "--size", "8G")
        assert cluster.run_json("disk", "show", name)["size"] == size

    for name, size in (("medium", "8M"), ("copy", "128M")):
        cluster.run_json("disk", "create", name, "--size", size)
    guest = DomainGuest.define_on_handoff_disks(cluster, tmp_path,
                                                format_handoff_disk("medium", "vdc", "<readonly/>"))
    guest.adopt()
    cluster.run_json("vm", "start", "linux")
    assert_resize_is_refused("medium", "is read-only as vdc")

    (tmp_path / "copy.xml").write_text(cluster.run_text("vm", "attach-disk", "linux", "copy").stdout)
    guest.run_virsh("host-0", "blockcopy", "linux", "vdb", "--xml", tmp_path / "copy.xml", "--reuse-external",
                    "--transient-job")
    assert_resize_is_refused("copy", "is the destination of a block copy of vdb")
    assert_resize_is_refused("root", "is the source of a block copy of vdb")
    guest.run_virsh("host-0", "blockjob", "linux", "vdb", "--abort")

    guest.run_virsh("host-0", "snapshot-create-as", "linux", "--disk-only", "--no-metadata", "--diskspec",
                    f"vda,file={tmp_path}/overlay.qcow2", "--diskspec", "vdb,snapshot=no")
    assert_resize_is_refused("raw", "is the backing image of vda")
    cluster.run_json("vm", "stop", "linux")
    assert_resize_is_refused("raw", "is the backing image of vda")
    cluster.run_json("disk", "resize", "medium", "--size", "16M")
