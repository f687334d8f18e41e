"""Adopted domains whose only disk is the handoff disk "root", with other driver attributes than usual."""

from harness.domain import create_file_disk, format_handoff_disk
from harness.virsh_migration import VirshGuest


def start_on_root_disk(cluster, directory, driver_attributes, base="base"):
    """Returns a running VirshGuest."""
    cluster.run_json("disk", "create", "root", "--size", "1G", "--base", base)
    guest = VirshGuest(cluster, directory,
                       format_handoff_disk("root", "vda").replace("type='raw'", driver_attributes))
    guest.adopt()
    cluster.run_json("vm", "start", "linux", "--host", "host-0")
    guest.wait_for_boot()
    return guest


def start_on_qcow2_disk(cluster, directory):
    path = directory / "root.qcow2"
    create_file_disk(path, "vda")
    cluster.run_json("image", "import", "qcow2", path, "--format", "raw")
    path.unlink()
    return start_on_root_disk(cluster, directory, "type='qcow2'", base="qcow2")
