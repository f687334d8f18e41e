"""A domain boots, and gets a VM snapshot, only with a definition whose disk graph storage confirms."""

import os
import signal

import pytest

from harness.domain import UEFI_FIRMWARE, format_handoff_disk
from harness.polling import wait_until
from harness.virsh_migration import VirshGuest, start_virsh_cluster

PIN_REASON = "may have written to a file on host"


@pytest.fixture
def cluster(make_cluster, make_libvirtd):
    return start_virsh_cluster(make_cluster(), make_libvirtd)


@pytest.fixture
def guest(cluster, tmp_path):
    return VirshGuest.start_on_handoff_disks(cluster, tmp_path)


def create_overlay(guest, host, **run_options):
    return guest.cluster.libvirtds[host].run_virsh(
        "snapshot-create-as", "linux", "--disk-only", "--no-metadata", "--diskspec", "vda,snapshot=no",
        "--diskspec", f"vdb,file={guest.directory}/overlay.qcow2", **run_options)


def kill_launcher(cluster, pid):
    """Unlike kill_nodes, it does not ask the controller, and so does not wait for one that is down."""
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: pid not in cluster.list_pids(), "the launcher has exited")


def read_root_source(guest, host):
    sources = dict(line.split() for line in guest.run_virsh(host, "domblklist", "linux").splitlines() if line)
    return sources["vdb"]


def lose_host_after_unrecorded_copy(guest):
    """Copies the disk "root" to the disk "copy". Returns the last version that the guest has flushed."""
    cluster = guest.cluster
    cluster.run_json("disk", "create", "copy", "--size", "128M")
    path = guest.directory / "copy.xml"
    path.write_text(cluster.run_text("vm", "attach-disk", "linux", "copy").stdout)
    host_pid = cluster.get_nodes()["host-0"]["pid"]
    [controller_pid] = cluster.signal_nodes(signal.SIGSTOP, "controller-0")
    guest.run_virsh("host-0", "blockcopy", "linux", "vdb", "--xml", path, "--reuse-external",
                    "--transient-job", "--wait", "--pivot")
    for _ in range(3):
        synced_version = guest.wait_for_progress()["synced_version"]
    kill_launcher(cluster, host_pid)
    os.kill(controller_pid, signal.SIGCONT)
    wait_until(lambda: PIN_REASON in guest.get_vm()["reason"] or guest.destination.list_qemu_pids(),
               "the controller has decided about another host")
    assert not guest.destination.list_qemu_pids()
    return synced_version


def test_a_vm_snapshot_is_refused_before_the_controller_knows_of_an_overlay(guest):
    create_overlay(guest, "host-0")
    guest.source.kill()
    error = guest.cluster.expect_error("snapshot", "create", "partial", "--vm", "linux")
    assert "may have changed" in error or "overlay.qcow2" in error


def test_an_unrecorded_copy_between_two_disks_keeps_the_vm_on_its_host(guest):
    cluster = guest.cluster
    synced_version = lose_host_after_unrecorded_copy(guest)
    cluster.wait_for_success("vm", "stop", "linux")
    assert "may have changed" in cluster.expect_error("vm", "detach-disk", "linux", "copy")
    assert "may have changed" in cluster.expect_error("snapshot", "create", "stale", "--vm", "linux")
    assert PIN_REASON in cluster.run_text("vm", "start", "linux", exit_code=None).stderr
    cluster.run_json("vm", "stop", "linux")

    cluster.start()
    cluster.run_json("vm", "start", "linux", "--host", "host-1")
    assert guest.wait_for_boot()["recovered_version"] >= synced_version
    assert read_root_source(guest, "host-1").startswith("copy.")


def test_the_deletion_of_the_pinned_host_abandons_its_definition(guest):
    lose_host_after_unrecorded_copy(guest)
    guest.cluster.wait_for_success("vm", "stop", "linux")
    guest.cluster.run_json("host", "delete", "host-0")
    guest.cluster.run_json("vm", "start", "linux")
    assert read_root_source(guest, "host-1").startswith("root.")


def test_a_failed_boot_keeps_the_pin(guest):
    cluster = guest.cluster
    host_pid = cluster.get_nodes()["host-0"]["pid"]
    cluster.kill_nodes("controller-0")
    create_overlay(guest, "host-0")
    synced_version = guest.wait_for_progress()["synced_version"]
    kill_launcher(cluster, host_pid)
    guest.source.kill()
    cluster.start()
    log_path = cluster.directory / "logs/host-0.log"
    wait_until(lambda: log_path.read_text().count('cause="libvirt cannot connect') >= 2
               or guest.destination.list_qemu_pids(), "a boot has followed a failed one")
    assert not guest.destination.list_qemu_pids()
    guest.source.start()
    assert guest.wait_for_boot()["recovered_version"] >= synced_version
    assert read_root_source(guest, "host-0").endswith("overlay.qcow2")


def test_the_pinned_host_boots_its_own_definition_after_an_unrecorded_arrival(guest):
    cluster = guest.cluster
    host_pid = cluster.get_nodes()["host-1"]["pid"]
    guest.hold_migration("host-1", "commit", "3s")
    cluster.kill_nodes("controller-0")
    wait_until(lambda: "nbd-" in guest.run_virsh("host-1", "dumpxml", "linux", "--inactive", exit_code=None)
               and guest.destination.list_domains("--persistent"), "host-1 has defined the domain")
    wait_until(lambda: create_overlay(guest, "host-1", exit_code=None).returncode == 0,
               "the domain has an overlay")
    synced_version = guest.wait_for_progress()["synced_version"]
    kill_launcher(cluster, host_pid)
    cluster.start()
    assert guest.wait_for_boot()["recovered_version"] >= synced_version
    assert read_root_source(guest, "host-1").endswith("overlay.qcow2")


def test_a_stopped_domain_whose_disks_were_edited_starts_on_another_host(cluster, tmp_path):
    guest = VirshGuest.define_on_handoff_disks(cluster, tmp_path)
    guest.adopt()
    cluster.run_json("vm", "start", "linux", "--host", "host-0")
    cluster.run_json("vm", "stop", "linux")
    wait_until(lambda: not guest.source.list_domains(), "libvirt has noticed the stop")
    cluster.run_json("disk", "create", "data", "--size", "1M")
    cluster.run_json("vm", "attach-disk", "linux", "data")
    path = tmp_path / "data.xml"
    path.write_text(format_handoff_disk("data", "vdc"))
    guest.run_virsh("host-0", "attach-device", "linux", path, "--config")
    cluster.run_json("vm", "start", "linux", "--host", "host-1")
    assert "vdc" in guest.run_virsh("host-1", "domblklist", "linux")


def test_a_full_variable_store_is_a_blocker_and_later_changes_are_recorded(cluster, tmp_path):
    store_path = tmp_path / "variables.fd"
    firmware = UEFI_FIRMWARE.replace("</nvram>", f"{store_path}</nvram>")
    guest = VirshGuest.define_on_handoff_disks(cluster, tmp_path, firmware=firmware)
    guest.adopt()
    cluster.run_json("vm", "start", "linux", "--host", "host-0")
    with store_path.open("r+b") as store:
        store.seek(-(256 << 10), os.SEEK_END)
        store.write(os.urandom(256 << 10))
    cluster.run_json("disk", "create", "data", "--size", "1M")
    cluster.run_json("vm", "attach-disk", "linux", "data", "--target", "vdc")
    domain = guest.get_domain()
    assert "data" in domain["disks"]
    assert "variable store exceed" in "".join(domain["blockers"])


def test_a_copy_to_a_network_image_waits_for_the_pin(guest):
    cluster = guest.cluster
    cluster.run_json("disk", "create", "copy", "--size", "128M")
    path = guest.directory / "copy.xml"
    path.write_text(cluster.run_text("vm", "attach-disk", "linux", "copy").stdout)
    hook_socket = cluster.find_socket_directory("host-0") / "libvirt-hook.sock"
    hook_socket.rename(hook_socket.with_name("moved.sock"))
    copy = guest.source.run_virsh("blockcopy", "linux", "vdb", "--xml", path, "--reuse-external",
                                  "--transient-job", exit_code=1)
    assert "did not pin domain linux" in copy.stderr
    guest.wait_for_progress()


def test_a_snapshot_is_refused_until_the_definition_would_get_its_overlay(guest):
    # `virsh migrate --persistent` also leaves another attachment's exports, until the next refresh.
    definition = guest.run_virsh("host-0", "dumpxml", "linux", "--inactive")
    export_name = read_root_source(guest, "host-0")
    guest.xml_path.write_text(definition.replace(export_name, export_name[:-16] + "0" * 16))
    guest.run_virsh("host-0", "define", guest.xml_path)
    wait_until(lambda: create_overlay(guest, "host-0", exit_code=None).returncode == 0,
               "the domain has an overlay")
    assert "overlay.qcow2" in guest.run_virsh("host-0", "domblklist", "linux", "--inactive")


def test_a_domain_with_a_volume_of_a_storage_pool_boots(make_cluster, make_libvirtd, tmp_path):
    # The unpacked libvirt 11 has no storage driver.
    cluster = start_virsh_cluster(make_cluster(), make_libvirtd, version=9)
    pool_directory = tmp_path / "pool"
    pool_directory.mkdir()
    (pool_directory / "data.raw").write_bytes(bytes(1 << 20))
    libvirtd = cluster.libvirtds["host-0"]
    libvirtd.run_virsh("pool-create-as", "images", "dir", "--target", pool_directory)
    volume = """<disk type='volume'><driver name='qemu' type='raw'/><source pool='images' volume='data.raw'/>
      <target dev='vdc'/></disk>"""
    VirshGuest.start_on_handoff_disks(cluster, tmp_path, volume).assert_runs_on_source()


def test_a_renamed_domain_is_pinned(cluster, tmp_path):
    guest = VirshGuest.start_on_handoff_disks(cluster, tmp_path)
    guest.migrate_with_virsh("--dname", "renamed")
    guest.run_virsh("host-1", "snapshot-create-as", "renamed", "--disk-only", "--no-metadata", "--diskspec",
                    "vda,snapshot=no", "--diskspec", f"vdb,file={tmp_path}/overlay.qcow2")
    wait_until(lambda: guest.get_domain()["blockers"], "the controller knows the overlay")
