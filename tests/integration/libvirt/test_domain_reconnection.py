"""The disks of an adopted domain to which its guest sends no request after a reload of handoff-host."""

import re

import pytest

from harness.domain import (DomainGuest, format_handoff_disk, reload_host, start_minimal_domain,
                            start_libvirt_cluster)
from harness.qemu import LONG_PAUSE_DEADLINE

EMPTY_DRIVE = "<disk type='file' device='cdrom'><target dev='sda'/><readonly/></disk>"


def reload_host_of_idle_domain(cluster, directory):
    """Starts the domain "minimal" on the disk "data", writes to that, and reloads its host."""
    cluster.run_json("disk", "create", "data", "--size", "16M")
    libvirtd = start_minimal_domain(cluster, directory, format_handoff_disk("data", "vda"))
    # QEMU flushes only a disk that has been written.
    libvirtd.run_virsh("qemu-monitor-command", "minimal", "--hmp",
                       'qemu-io -d /machine/peripheral/virtio-disk0/virtio-backend "write 0 512"')
    reload_host(cluster, "minimal")
    return libvirtd


@pytest.mark.parametrize("version", [9, 11])
def test_a_copy_of_the_xml_does_not_start(make_cluster, make_libvirtd, tmp_path, version):
    cluster = start_libvirt_cluster(make_cluster(), [make_libvirtd("host-0", version=version).start()])
    libvirtd = reload_host_of_idle_domain(cluster, tmp_path)
    xml = re.sub("<uuid>.*</uuid>", "", libvirtd.run_virsh("dumpxml", "minimal", "--inactive").stdout)
    (tmp_path / "copy.xml").write_text(xml.replace("<name>minimal<", "<name>copy<"))
    assert "export not available" in libvirtd.run_virsh("create", tmp_path / "copy.xml", exit_code=1).stderr


def test_the_first_migration_completes(make_cluster, make_libvirtd, tmp_path):
    """libvirt 9 gives QEMU no reconnect delay."""
    libvirtds = [make_libvirtd(f"host-{index}", version=9).start() for index in (0, 1)]
    cluster = start_libvirt_cluster(make_cluster(), libvirtds)
    reload_host_of_idle_domain(cluster, tmp_path)
    cluster.run_json("vm", "migrate", "minimal", "--to", "host-1", "--pause-deadline", LONG_PAUSE_DEADLINE)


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

    reload_host(cluster, "linux")
    assert guest.run_virsh("host-0", "domstate", "linux").strip() == "paused"
    cluster.wait_for_success("vm", "detach-disk", "linux", "medium")
    guest.wait_for_progress()
