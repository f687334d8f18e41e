"""Commands that follow a change of an adopted domain's interfaces, or overlap with a resize of its disk."""

import contextlib
import re
import subprocess
from pathlib import Path

import pytest

from harness.cluster import LONG_HANDOFF_LIMITS
from harness.domain import DomainGuest, format_handoff_disk, start_libvirt_cluster
from harness.network_namespace import network_namespace  # noqa: F401
from harness.polling import wait_until
from harness.programs import run_program
from harness.timeouts import poll_condition

MAC_ADDRESS = "52:54:00:12:34:56"
INTERFACE = f"""<interface type='bridge'><source bridge='br0'/><mac address='{MAC_ADDRESS}'/>
    <model type='virtio'/><driver name='qemu'/></interface>"""


@pytest.mark.known_bug("removed_interface_leaves_dangling_mac_entry", "the removed address is still in use")
@pytest.mark.usefixtures("network_namespace")
def test_the_mac_address_of_a_removed_interface_is_free(make_cluster, make_libvirtd, tmp_path):
    run_program("ip", "link", "add", "br0", "up", "type", "bridge")
    cluster = start_libvirt_cluster(make_cluster(), [make_libvirtd("host-0").start()])
    controller_pid = cluster.get_daemon_pid("controller-0")
    guest = DomainGuest.start_on_handoff_disks(cluster, tmp_path, INTERFACE, machine="pc")
    guest.run_virsh("host-0", "detach-interface", "linux", "bridge", "--mac", MAC_ADDRESS, "--live",
                    "--config")
    wait_until(lambda: not guest.get_vm()["spec"]["qemu"]["network_devices"], "the record has no interface")

    cluster.run_json("disk", "create", "web", "--size", "16M")
    (tmp_path / "web.xml").write_text(f"""<domain type='qemu'><name>web</name><memory unit='MiB'>32</memory>
        <os><type arch='x86_64' machine='pc'>hvm</type></os>
        <devices>{format_handoff_disk("web", "vda")}{INTERFACE}</devices></domain>""")
    guest.run_virsh("host-0", "define", tmp_path / "web.xml")
    cluster.run_json("vm", "adopt", "web", "--host", "host-0")
    # Unlike the use after free below, this effect of a stale entry does not depend on the allocator.
    message = cluster.run_json("vm", "start", "web", exit_code=None).get("error", {}).get("message", "")
    assert "already uses" not in message, "the removed address is still in use"
    assert message == ""

    cluster.run_json("vm", "stop", "web")
    cluster.run_json("vm", "delete", "linux")
    for index in range(12):
        cluster.create_workload_vm(f"other-{index}", requests_per_second=1)
    cluster.run_json("vm", "start", "web")
    assert cluster.get_daemon_pid("controller-0") == controller_pid


def test_a_migration_does_not_resume_a_guest_that_a_resize_has_disconnected(make_cluster, make_libvirtd,
                                                                            tmp_path):
    def start_migration():
        return cluster.run_json("vm", "migrate", "linux", "--to", "host-1", "--no-wait", *LONG_HANDOFF_LIMITS,
                                exit_code=None).get("id")

    def has_migration_ended():
        return cluster.run_json("migration", "show", migration_id)["outcome"] != "pending"

    libvirtds = [make_libvirtd(f"host-{index}", version=9).start() for index in range(2)]
    cluster = start_libvirt_cluster(make_cluster(), libvirtds)
    guest = DomainGuest.start_on_file(cluster, tmp_path)
    guest.adopt()
    guest.move_file_into_handoff()
    socket_path = Path(re.search(r"socket='([^']+)'", guest.run_virsh("host-0", "dumpxml", "linux"))[1])
    moved_path = socket_path.rename(socket_path.with_suffix(".moved"))
    virsh = ["virsh", "--connect", libvirtds[0].uri]
    with contextlib.ExitStack() as cleanup:
        events = cleanup.enter_context(subprocess.Popen([*virsh, "event", "--event", "lifecycle", "--loop"],
                                                        stdout=subprocess.PIPE, text=True))
        cleanup.callback(events.kill)
        resize = cleanup.enter_context(cluster.start_process("disk", "resize", "root", "--size", "256M"))
        cleanup.callback(resize.kill)
        wait_until(lambda: "paused" in guest.run_virsh("host-0", "domstate", "linux"), "the guest is paused")
        # The migration gets the VM's lock when the controller's request for the resize has timed out.
        if migration_id := poll_condition(start_migration, 60, 0.5):
            poll_condition(has_migration_ended, 5)
            cluster.run_json("migration", "cancel", migration_id, exit_code=None)
            wait_until(has_migration_ended, "the migration has ended")
        events.terminate()
        event_text = events.stdout.read()
        moved_path.rename(socket_path)
    assert "Resumed" not in event_text, "the guest has run without its disk"
    wait_until(lambda: cluster.run_json("command", "list", "--pending")["commands"] == [], "the resize ends")
    assert cluster.run_json("disk", "show", "root")["size"] == 256 << 20
    guest.wait_for_progress()
