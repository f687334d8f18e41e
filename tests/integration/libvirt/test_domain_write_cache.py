"""QEMU does not migrate a write cache's mode, and with the cache on it keeps qcow2's metadata in memory."""

import json

import pytest

from harness.polling import wait_until
from harness.virsh_migration import VirshGuest, start_virsh_cluster

# Where a legacy driver with MSI-X finds the writeback byte of a virtio-blk device.
WRITEBACK_PORT_OFFSET = 56


def query_monitor(guest, command, arguments=None):
    request = json.dumps({"execute": command, "arguments": arguments or {}})
    return json.loads(guest.source.run_virsh("qemu-monitor-command", "linux", request).stdout)["return"]


def list_write_cache_modes(guest):
    """Returns whether each disk's write cache is on."""
    return [block["inserted"]["cache"]["writeback"] for block in query_monitor(guest, "query-block")]


def migrate_with_handoff(guest):
    guest.migrate_to(guest.destination.host_name)
    guest.swap_hosts()


@pytest.mark.parametrize("version, machine, uses_virsh", [(9, "q35", False), (11, "pc-q35-4.2", True)])
def test_a_qcow2_device_behind_a_pcie_port_keeps_writing_through(
        make_cluster, make_libvirtd, scratch_directory, version, machine, uses_virsh):
    """The older machine type offers the flush feature only if the device starts with its cache on."""
    cluster = start_virsh_cluster(make_cluster(), make_libvirtd, "--host-option", "max-dirty-age=10m",
                                  version=version)
    guest = VirshGuest.start_on_file(cluster, scratch_directory, machine=machine, write_through=1)
    guest.adopt()
    guest.copy_into_qcow2_disk("vda")
    wait_until(lambda: not guest.get_domain()["blockers"], "the controller knows the new disk")
    if uses_virsh:
        guest.migrate_with_virsh("--p2p", "--persistent", "--undefinesource")
    else:
        migrate_with_handoff(guest)
    assert list_write_cache_modes(guest) == [False]
    migrate_with_handoff(guest)
    assert list_write_cache_modes(guest) == [False]

    synced_version = guest.wait_for_progress()["synced_version"]
    cluster.kill_nodes("host-0")
    assert guest.wait_for_boot()["recovered_version"] >= synced_version
    assert "write-cache" not in guest.destination.run_virsh("dumpxml", "linux").stdout


def test_a_migration_aborts_if_the_guest_turns_a_cache_off_meanwhile(make_cluster, make_libvirtd, tmp_path):
    cluster = start_virsh_cluster(make_cluster(), make_libvirtd)
    guest = VirshGuest.start_on_handoff_disks(cluster, tmp_path, machine="pc")
    query_monitor(guest, "migrate-set-parameters", {"max-bandwidth": 1 << 20})
    migration_id = guest.start_migration("host-1")
    wait_until(lambda: query_monitor(guest, "query-migrate").get("status") == "active", "QEMU sends memory")
    device = next(device for device in query_monitor(guest, "query-pci")[0]["devices"]
                  if device["qdev_id"] == "virtio-disk0")
    port = device["regions"][0]["address"] + WRITEBACK_PORT_OFFSET
    guest.source.run_virsh("qemu-monitor-command", "linux", "--hmp", f"o /b {port} 0")
    query_monitor(guest, "migrate-set-parameters", {"max-bandwidth": 1 << 40})
    assert "write cache of virtio-disk0 is off" in guest.wait_for_outcome(migration_id, "aborted")["reason"]

    guest.assert_runs_on_source()
    migrate_with_handoff(guest)
    assert list_write_cache_modes(guest) == [False, True]
