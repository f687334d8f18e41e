"""The disks of an adopted domain to which its guest sends no request after a reload of handoff-host."""

import re

import pytest

from harness.domain import DomainGuest, format_handoff_disk, start_libvirt_cluster

EMPTY_DRIVE = "<disk type='file' device='cdrom'><target dev='sda'/><readonly/></disk>"


def start_guest_with_idle_disk(make_cluster, make_libvirtd, directory, version):
    libvirtds = [make_libvirtd(f"host-{index}", version=version).start() for index in (0, 1)]
    cluster = start_libvirt_cluster(make_cluster(), libvirtds)
    cluster.run_json("disk", "create", "idle", "--size", "16M")
    return DomainGuest.start_on_handoff_disks(cluster, directory, format_handoff_disk("idle", "vdc"))


@pytest.mark.parametrize("version", [9, 11])
def test_no_other_process_gets_the_export(make_cluster, make_libvirtd, tmp_path, version):
    guest = start_guest_with_idle_disk(make_cluster, make_libvirtd, tmp_path, version)
    guest.reload_host()
    guest.wait_for_progress()
    xml = guest.run_virsh("host-0", "dumpxml", "linux", "--inactive")
    device = next(element for element in re.findall(r"<disk .*?</disk>", xml, re.S) if "idle" in element)
    (tmp_path / "copy.xml").write_text(f"""<domain type='qemu'><name>copy</name><memory unit='MiB'>32</memory>
      <os><type arch='x86_64'>hvm</type></os><devices>{re.sub("<address .*", "", device)}</devices>
    </domain>""")
    result = guest.cluster.libvirtds["host-0"].run_virsh("create", tmp_path / "copy.xml", exit_code=1)
    assert "export not available" in result.stderr


def test_the_first_migration_completes(make_cluster, make_libvirtd, tmp_path):
    """libvirt 9 gives QEMU no reconnect delay."""
    guest = start_guest_with_idle_disk(make_cluster, make_libvirtd, tmp_path, version=9)
    # QEMU flushes only a disk that has been written.
    guest.run_virsh("host-0", "qemu-monitor-command", "linux", "--hmp",
                    'qemu-io -d /machine/peripheral/virtio-disk2/virtio-backend "write 0 512"')
    guest.reload_host()
    guest.wait_for_progress()
    guest.migrate_to("host-1")


def test_the_guest_continues_if_an_unconnected_medium_is_detached(make_cluster, make_libvirtd, tmp_path):
    libvirtd = make_libvirtd("host-0", version=9).start()
    cluster = start_libvirt_cluster(make_cluster(), [libvirtd])
    for name in ("root", "medium"):
        cluster.run_json("disk", "create", name, "--size", "128M", "--base", "base")
    # With this policy, a reload pauses the guest until its disks have reconnected.
    root_disk = format_handoff_disk("root", "vda").replace("<driver ", "<driver error_policy='report' ")
    guest = DomainGuest(cluster, tmp_path, root_disk + EMPTY_DRIVE)
    guest.adopt()
    cluster.run_json("vm", "start", "linux")
    guest.wait_for_boot()

    # QEMU reaches the medium through a link, whose removal prevents the reconnection.
    xml = cluster.run_text("vm", "attach-disk", "linux", "medium").stdout
    export_name, socket_path = re.search(r'<source .* name="(.+?)".*socket="(.+?)"', xml, re.S).groups()
    link_path = libvirtd.directory / "nbd-0.sock"
    link_path.symlink_to(socket_path)
    (tmp_path / "drive.xml").write_text(f"""<disk type='network' device='cdrom'><driver type='raw'/>
      <source protocol='nbd' name='{export_name}'><host transport='unix' socket='{link_path}'/></source>
      <target dev='sda'/><readonly/></disk>""")
    guest.run_virsh("host-0", "update-device", "linux", tmp_path / "drive.xml", "--live")
    link_path.unlink()

    guest.reload_host()
    assert guest.run_virsh("host-0", "domstate", "linux").strip() == "paused"
    cluster.wait_for_success("vm", "detach-disk", "linux", "medium")
    guest.wait_for_progress()
