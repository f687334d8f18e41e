"""A domain on a libvirt network whose bridge gets its forwarding entries from libvirt."""

import pytest

from harness.domain import DomainGuest
from harness.network_namespace import network_namespace  # noqa: F401
from harness.polling import wait_until
from harness.programs import run_program
from harness.timeouts import poll_condition, select_timeout
from harness.virsh_migration import start_virsh_cluster

GUEST_ADDRESS = "192.168.90.10"
# libvirt adds an entry only if the bridge has not learned the address.
BRIDGE_SETUP = """
    ip link add {host} up type bridge
    ip link add {host}-uplink up master {host} type veth peer name {host}-port
    ip link set {host}-port up master switch
    bridge link set dev {host}-uplink learning off"""
# libvirtd loads it as active. To start the network, it would need CONFIG_BRIDGE_VLAN_FILTERING.
NETWORK_STATUS = """<networkstatus><network><name>guests</name>
  <uuid>6b1f0c52-6d0e-4d0c-9d57-0a5c1e2f3a4b</uuid><forward mode='bridge'/>
  <bridge name='{host}' macTableManager='libvirt'/></network></networkstatus>"""
INTERFACE = """<interface type='network'><source network='guests'/><model type='virtio'/><driver name='qemu'/>
  <rom enabled='no'/></interface>"""


def answers_ping():
    return run_program("ping", "-qc1", "-W1", GUEST_ADDRESS, exit_code=None).returncode == 0


@pytest.mark.known_bug("drain_disconnects_libvirt_mac_table_guest", "the guest is unreachable")
@pytest.mark.usefixtures("network_namespace")
def test_a_guest_is_reachable_after_a_drain(request, make_cluster, make_libvirtd, tmp_path):
    def make_libvirtd_with_network(host, **options):
        run_program("sh", "-ec", BRIDGE_SETUP.format(host=host))
        libvirtd = make_libvirtd(host, **options)
        # libvirt configures bridges through sysfs, which must show the devices of this network namespace.
        libvirtd.command[:0] = ["unshare", "--mount", "sh", "-ec",
                                'mount -t sysfs sysfs /sys; exec "$@"', "sh"]
        status_path = libvirtd.directory / "run/libvirt/network/guests.xml"
        status_path.parent.mkdir(parents=True)
        status_path.write_text(NETWORK_STATUS.format(host=host))
        return libvirtd

    run_program("ip", "link", "add", "switch", "address", "02:00:00:00:00:01", "up", "type", "bridge")
    run_program("ip", "address", "add", "192.168.90.1/24", "dev", "switch")
    cluster = start_virsh_cluster(make_cluster(), make_libvirtd_with_network)
    guest = DomainGuest.start_on_handoff_disks(cluster, tmp_path, INTERFACE, address=GUEST_ADDRESS)
    wait_until(answers_ping, "the guest answers before the drain")
    drain = cluster.run_text("host", "drain", "host-0", "--pause-deadline", "30s", exit_code=None)
    guest.assert_runs_only_on("host-1" if drain.returncode == 0 else "host-0")
    assert poll_condition(answers_ping, select_timeout(request, 4)), "the guest is unreachable"
