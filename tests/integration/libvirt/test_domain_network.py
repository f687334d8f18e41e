"""The checks of an adopted domain's bridges, in a private network namespace."""

import os
import subprocess

import pytest

from harness.polling import wait_until
from harness.programs import run_program
from harness.virsh_migration import VirshGuest, start_virsh_cluster

NAMESPACE_SETUP = """
    ip link set lo up
    ip link add br0 up type bridge
    ip link add uplink up master br0 type veth peer name switch
    ip link set switch up
    echo ready
    read -r line"""
INTERFACES = """<interface type='user'><model type='virtio'/></interface>
    <interface type='bridge'><source bridge='br0'/><model type='virtio'/><driver name='qemu'/></interface>"""

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="a network namespace needs root")


@pytest.fixture
def enter_command():
    """The prefix of a command that runs in the namespace. It must precede the fixtures that use it."""
    with subprocess.Popen(["unshare", "--net", "sh", "-ec", NAMESPACE_SETUP], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, text=True) as namespace:
        assert namespace.stdout.readline() == "ready\n"
        yield ["nsenter", "--target", str(namespace.pid), "--net"]


def test_a_domain_does_not_migrate_to_a_bridge_without_its_uplink(enter_command, make_cluster, make_libvirtd,
                                                                  tmp_path):
    def make_libvirtd_in_namespace(host_name, **options):
        libvirtd = make_libvirtd(host_name, **options)
        libvirtd.command[:0] = enter_command
        return libvirtd

    def set_uplink(*arguments):
        run_program(*enter_command, "ip", "link", "set", "uplink", *arguments)

    cluster = make_cluster()
    cluster.command[:0] = enter_command
    start_virsh_cluster(cluster, make_libvirtd_in_namespace)
    guest = VirshGuest.start_on_handoff_disks(cluster, tmp_path, INTERFACES)
    wait_until(lambda: [bridge["needs_uplink"] for bridge in guest.get_vm()["spec"]["qemu"]["machine"]["boot"]
                        ["bridges"]] == [True], "the controller knows the bridge")

    set_uplink("nomaster")
    wait_until(lambda: guest.get_vm()["state"] == "disconnected", "the fault is reported")
    assert "no uplink" in guest.run_migrate("--p2p", exit_code=1)
    wait_until(lambda: guest.get_vm()["state"] == "disconnected", "the migration has ended")
    assert "no uplink" in guest.wait_for_outcome(guest.start_migration("host-1"), "aborted")["reason"]

    set_uplink("master", "br0")
    guest.assert_runs_on_source()
    guest.migrate_with_virsh("--p2p", "--persistent")

    # A cloud manager may connect the bridge only after the migration.
    cluster.run_json("vm", "delete", "linux")
    cluster.wait_for_success("vm", "adopt", "linux", "--host", "host-1", "--external")
    guest.source.run_virsh("start", "linux")
    guest.wait_for_boot()
    set_uplink("nomaster")
    guest.migrate_with_virsh("--p2p")
