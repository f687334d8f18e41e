"""Existing libvirt domains that `vm adopt` turns into VMs."""

import json
import os
import shutil
import signal
import socket
import tempfile
from pathlib import Path
from xml.etree import ElementTree

import pytest

from harness.cluster import is_process_stopped
from harness.domain import (UEFI_FIRMWARE, DomainGuest, create_file_disk, format_handoff_disk,
                            restart_host_beside_libvirtd, start_libvirt_cluster)
from harness.etcd_backup import EtcdBackup
from harness.polling import wait_until
from harness.qemu import QemuGuest, get_guest_directory
from harness.virsh_migration import VirshGuest, start_virsh_cluster


@pytest.fixture
def cluster(make_cluster, make_libvirtd):
    return start_libvirt_cluster(make_cluster(), [make_libvirtd(f"host-{index}").start() for index in (0, 1)])


def run_monitor_command(guest, host, command, **arguments):
    request = json.dumps({"execute": command, "arguments": arguments})
    return json.loads(guest.run_virsh(host, "qemu-monitor-command", "linux", request))["return"]


def read_xml(guest, host, *options):
    return ElementTree.fromstring(guest.run_virsh(host, "dumpxml", "linux", *options))


def restart_host(cluster, name, signal_number):
    cluster.kill_nodes(name, signal_number=signal_number)
    cluster.start()


def test_a_running_domain_is_adopted_and_drained_without_a_reboot(cluster, tmp_path):
    guest = DomainGuest.start_on_file(cluster, tmp_path, machine="pc")
    assert "not found" in cluster.expect_error("vm", "adopt", "absent", "--host", "host-0")
    vm = guest.adopt()
    assert (vm["state"], vm["spec"]["memory_bytes"], vm["disks"]) == ("running", 256 << 20, [])
    assert "already exists" in cluster.expect_error("vm", "adopt", "linux", "--host", "host-0")

    blocker = f"disk vda is writable and not a handoff disk: {tmp_path}/root.qcow2"
    assert blocker in cluster.run_text("host", "drain", "host-0", "--dry-run", exit_code=1).stdout
    assert blocker in cluster.run_json("vm", "migrate", "linux", exit_code=1)["reason"]
    assert blocker in json.dumps(cluster.run_json("host", "drain", "host-0", exit_code=1))
    cluster.run_json("host", "uncordon", "host-0")

    # No other copy can exist, so a crash of the daemon must not end this one.
    restart_host(cluster, "host-0", signal.SIGKILL)
    wait_until(lambda: guest.get_vm()["epoch"] > vm["epoch"], "the new daemon has the domain")
    guest.assert_runs_only_on("host-0")

    guest.move_file_into_handoff()
    restart_host(cluster, "host-0", signal.SIGTERM)
    guest.assert_runs_only_on("host-0")
    cluster.libvirtds["host-0"].kill()
    cluster.libvirtds["host-0"].start()
    migration_id = guest.hold_migration("host-1", "commit", "5m")
    cluster.run_json("migration", "cancel", migration_id)
    guest.wait_for_outcome(migration_id, "cancelled")
    guest.assert_runs_only_on("host-0")

    cluster.run_json("host", "drain", "host-0", "--pause-deadline", "30s")
    guest.assert_runs_only_on("host-1")
    wait_until(lambda: [daemon.list_domains("--all", "--persistent") for daemon in cluster.libvirtds.values()]
               == [[], ["linux"]], "the definition has moved")
    restart_host(cluster, "host-1", signal.SIGTERM)
    guest.assert_runs_only_on("host-1")

    guest.run_virsh("host-1", "destroy", "linux")
    wait_until(lambda: guest.get_vm()["state"] == "stopped", "the VM is stopped")
    assert "handoff.sock" in cluster.libvirtds["host-1"].run_virsh("start", "linux", exit_code=1).stderr
    guest.run_virsh("host-1", "setmaxmem", "linux", "320M", "--config")
    cluster.run_json("vm", "start", "linux")
    guest.wait_for_boot()
    wait_until(lambda: guest.get_vm()["spec"]["memory_bytes"] == 320 << 20, "the edit is recorded")


def test_devices_survive_a_migration_and_a_restart_on_another_host(cluster, tmp_path):
    for name in cluster.libvirtds:
        restart_host_beside_libvirtd(cluster, name)
    seed = b"cidata".ljust(1 << 20, b"\0")
    (tmp_path / "seed.iso").write_bytes(seed)
    devices = f"""<graphics type='vnc'><listen type='address' address='127.0.0.1'/></graphics>
        <disk type='file' device='cdrom'><source file='{tmp_path}/seed.iso'/>
        <target dev='sda' bus='sata'/></disk>"""
    guest = DomainGuest.start_on_handoff_disks(cluster, tmp_path, devices, firmware=UEFI_FIRMWARE)
    assert "seed.iso" in cluster.run_text("host", "drain", "host-0", "--dry-run").stdout
    cluster.import_image("seed", seed)
    cluster.run_json("disk", "create", "seed", "--size", "1M", "--base", "seed")
    cluster.run_json("vm", "attach-disk", "linux", "seed", "--target", "sda")
    (tmp_path / "seed.iso").unlink()
    # Its epoch is then above that of the VM.
    cluster.run_json("disk", "create", "data", "--size", "8M")
    for _ in range(4):
        cluster.run_json("disk", "attach", "data", "--host", "host-1")
        assert "host-1" in cluster.expect_error("vm", "attach-disk", "linux", "data")
        cluster.run_json("disk", "detach", "data")
    for _ in range(2):
        cluster.run_json("vm", "attach-disk", "linux", "data", "--target", "vdc")
    assert "vm linux" in cluster.expect_error("disk", "delete", "data")
    (tmp_path / "nic.xml").write_text("""<interface type='user'><mac address='52:54:00:00:00:07'/>
        <model type='virtio'/></interface>""")
    guest.run_virsh("host-0", "attach-device", "linux", tmp_path / "nic.xml", "--persistent")
    guest.run_virsh("host-0", "blkdeviotune", "linux", "vdc", "--total-iops-sec", 123, "--live", "--config")

    def assert_devices_exist(host):
        blocks = {block["qdev"]: block["inserted"]
                  for block in run_monitor_command(guest, host, "query-block")}
        assert blocks["/machine/peripheral/virtio-disk2/virtio-backend"]["iops"] == 123
        assert "///seed." in blocks["sata0-0-0"]["file"]
        assert run_monitor_command(guest, host, "qom-get", path="virtio-disk2", property="serial") == "data"
        for device in ("virtio-disk2", "net0"):
            path = f"/machine/peripheral/{device}/virtio-backend"
            wait_until(
                lambda: run_monitor_command(guest, host, "x-query-virtio-status", path=path)["started"],
                f"the guest drives {device}")
        assert "data." in guest.run_virsh(host, "domblklist", "linux")
        xml = read_xml(guest, host)
        with socket.create_connection(("127.0.0.1", xml.find("devices/graphics").get("port"))) as display:
            assert display.recv(4) == b"RFB "
        with open(os.open(xml.find("devices/console/source").get("path"), os.O_NOCTTY), "rb") as console:
            assert any(b"verifier: state=running" in line for line in console)

    def get_store_path(host):
        return cluster.libvirtds[host].directory / "var/lib/libvirt/qemu/nvram/linux_VARS.fd"

    assert_devices_exist("host-0")
    store = get_store_path("host-0").read_bytes()
    assert store != Path("/usr/share/OVMF/OVMF_VARS_4M.fd").read_bytes()
    guest.migrate_to("host-1")
    assert_devices_exist("host-1")
    assert get_store_path("host-1").read_bytes() == store

    # The firmware appends a new value of its variable MTC at each boot.
    counter_name = "MTC\0".encode("utf-16-le")
    cluster.run_json("vm", "stop", "linux")
    cluster.run_json("vm", "start", "linux")
    guest.wait_for_boot()
    boot_count = get_store_path("host-1").read_bytes().count(counter_name)
    assert boot_count > store.count(counter_name)
    cluster.run_json("vm", "attach-disk", "linux", "data")
    synced_version = guest.wait_for_progress()["synced_version"]

    [pid] = cluster.libvirtds["host-1"].list_qemu_pids()
    cluster.signal_nodes(signal.SIGSTOP, "host-1")
    wait_until(cluster.libvirtds["host-0"].list_qemu_pids, "the replacement starts")
    assert is_process_stopped(pid)
    assert guest.wait_for_boot()["recovered_version"] >= synced_version
    cluster.signal_nodes(signal.SIGCONT, "host-1")
    guest.assert_runs_only_on("host-0")
    assert_devices_exist("host-0")
    assert get_store_path("host-0").read_bytes().count(counter_name) > boot_count

    for name in ("seed", "data"):
        cluster.run_json("vm", "detach-disk", "linux", name)
        cluster.run_json("disk", "delete", name)
    sources = read_xml(guest, "host-0", "--inactive").findall("devices/disk/source")
    disk_names = [source.get("name").split(".")[0] for source in sources]
    assert disk_names == guest.get_vm()["disks"] == ["raw", "root"]

    guest.run_virsh("host-0", "suspend", "linux")
    migration_id = guest.hold_migration("host-1", "admit", "5s")
    guest.run_virsh("host-0", "blkdeviotune", "linux", "vda", "--total-iops-sec", 100000, "--live")
    assert "changed during the migration" in guest.wait_for_outcome(migration_id, "aborted")["reason"]
    guest.wait_for_outcome(guest.start_migration("host-1"), "completed")
    wait_until(lambda: guest.get_vm()["state"] == "paused", "the guest is still paused")
    guest.run_virsh("host-1", "resume", "linux")
    guest.assert_runs_only_on("host-1")


def test_a_booted_domain_records_its_events_during_a_restart(cluster, tmp_path):
    guest = DomainGuest.start_on_handoff_disks(cluster, tmp_path, "<panic model='isa'/>")
    cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    # The guest reports that a crash kernel has started, of which QEMU keeps no other record.
    guest.run_virsh("host-0", "qemu-monitor-command", "linux", "--hmp", "o /b 0x505 2")
    cluster.start()
    wait_until(lambda: guest.get_vm()["state"] == "panicked", "the panic is reported")


def test_a_deep_queue_is_refused_without_a_pause(make_cluster, make_libvirtd, tmp_path):
    cluster = start_virsh_cluster(make_cluster(), make_libvirtd,
                                  "--storage-option", "device-bandwidth=40MiB/s")
    guest = VirshGuest.start_on_handoff_disks(cluster, tmp_path, raw_writer_count=32, interval_ms=0)
    migration_id = guest.start_migration("host-1", "--converge-timeout", "5s", pause_deadline="100ms")
    assert "queued disk requests" in guest.wait_for_outcome(migration_id, "refused")["reason"]
    assert all(is_running for _, _, is_running in guest.list_run_state_changes())


def test_a_busy_guest_survives_the_pivot_of_a_block_copy(cluster, scratch_directory):
    """Without ioeventfd, QEMU 7.2 would fail an assertion."""
    cluster.run_json("disk", "create", "root", "--size", "128M", "--base", "base")
    cluster.run_json("disk", "create", "raw", "--size", "64M")
    disks = format_handoff_disk("raw", "vda") + format_handoff_disk("root", "vdb")
    guest = DomainGuest(cluster, scratch_directory, disks, raw_writer_count=2)
    guest.adopt()
    cluster.run_json("vm", "start", "linux", "--host", "host-0")
    guest.wait_for_boot()
    guest.run_virsh("host-0", "blockcopy", "linux", "vda", scratch_directory / "copy.raw", "--format", "raw",
                    "--transient-job", "--wait", "--pivot")
    guest.assert_runs_only_on("host-0")


def test_a_released_domain_outlives_the_cluster(cluster, tmp_path):
    guest = DomainGuest.start_on_file(cluster, tmp_path)
    guest.adopt()
    guest.move_file_into_handoff()
    assert "still has disk root" in cluster.expect_error("vm", "release", "linux")
    guest.run_virsh("host-0", "blockcopy", "linux", "vda", tmp_path / "copy.qcow2", "--format", "qcow2",
                    "--transient-job", "--wait", "--pivot")
    cluster.run_json("vm", "detach-disk", "linux", "root")
    cluster.run_json("vm", "release", "linux")
    assert cluster.run_json("vm", "list")["vms"] == []
    assert "urn:handoff" not in guest.run_virsh("host-0", "dumpxml", "linux")
    blocker = "libvirt runs the domain without handoff"
    dry_run = ["host", "drain", "host-0", "--dry-run"]
    wait_until(lambda: blocker in cluster.run_text(*dry_run, exit_code=None).stdout, "the dry run names it")
    assert blocker in json.dumps(cluster.run_json("host", "drain", "host-0", "--timeout", "1s", exit_code=1))
    assert not cluster.run_json("host", "show", "host-0")["is_safe_to_reboot"]
    cluster.stop("--timeout", 0)
    guest.wait_for_progress()


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL], ids=["graceful", "crash"])
def test_a_domain_that_the_host_booted_survives_its_restarts_without_a_disk(cluster, tmp_path, signal_number):
    """The domain's arguments name a PID file in the host's directory, even after the release."""
    guest = DomainGuest(cluster, tmp_path, create_file_disk(tmp_path / "root.qcow2", "vda"))
    guest.adopt()
    cluster.run_json("vm", "start", "linux", "--host", "host-0")
    guest.wait_for_boot()
    cluster.kill_nodes("host-0", signal_number=signal_number)
    cluster.start()
    guest.assert_runs_only_on("host-0")

    cluster.wait_for_success("vm", "release", "linux")
    for _ in range(2):
        cluster.kill_nodes("host-0", signal_number=signal_number)
        cluster.start()
        assert guest.list_process_hosts() == ["host-0"]
        guest.wait_for_progress()


def test_a_transient_domain_restarts_after_a_crash_but_not_after_virsh_destroy(cluster, tmp_path):
    guest = DomainGuest.start_on_file(cluster, tmp_path)
    guest.run_virsh("host-0", "undefine", "linux")
    guest.adopt()
    guest.run_virsh("host-0", "destroy", "linux")
    wait_until(lambda: guest.get_vm()["state"] == "stopped", "the VM is stopped")
    cluster.run_json("vm", "start", "linux")
    guest.wait_for_boot()
    os.kill(*cluster.libvirtds["host-0"].list_qemu_pids(), signal.SIGKILL)
    guest.wait_for_boot()
    assert guest.get_vm()["restart_count"] == 1
    assert cluster.libvirtds["host-0"].list_domains("--transient") == ["linux"]


def test_an_etcd_restore_recovers_the_changes_of_disks(cluster, tmp_path):
    guest = DomainGuest.start_on_file(cluster, tmp_path)
    guest.adopt()
    for name in ("added", "removed"):
        cluster.run_json("disk", "create", name, "--size", "1M")
    cluster.run_json("vm", "attach-disk", "linux", "removed")
    backup = EtcdBackup(cluster, tmp_path)
    cluster.run_json("vm", "attach-disk", "linux", "added")
    guest.move_file_into_handoff()
    cluster.run_json("vm", "detach-disk", "linux", "removed")
    cluster.run_json("disk", "attach", "removed", "--host", "host-1")

    backup.restore_snapshot()
    wait_until(lambda: guest.get_vm()["disks"] == ["added", "root"], "the record has the current disks")
    cluster.wait_for_success("disk", "detach", "removed")
    cluster.kill_nodes("host-0")
    guest.wait_for_boot()
    guest.assert_runs_only_on("host-1")


def test_a_refused_adoption_changes_nothing(cluster, tmp_path):
    guest = DomainGuest(cluster, tmp_path, format_handoff_disk("root", "vda"))
    definition = guest.run_virsh("host-0", "dumpxml", "linux")
    assert "root" in cluster.expect_error("vm", "adopt", "linux", "--host", "host-0")
    cluster.attach_new_disk("root", "host-1")
    assert "host-1" in cluster.expect_error("vm", "adopt", "linux", "--host", "host-0")
    assert cluster.run_json("vm", "list")["vms"] == []
    assert guest.run_virsh("host-0", "dumpxml", "linux") == definition


def test_qemu_runs_as_its_own_user(make_libvirtd, deployment, request):
    # That user cannot enter pytest's directories or root's cache.
    directory = Path(tempfile.mkdtemp(prefix="handoff-", dir="/tmp"))
    request.addfinalizer(lambda: shutil.rmtree(directory))
    directory.chmod(0o755)
    shutil.copytree(get_guest_directory(), directory / "guest")
    libvirtds = [make_libvirtd(f"host-{index}", qemu_user="daemon").start() for index in (0, 1)]
    cluster = deployment
    cluster.libvirtds = {libvirtd.host_name: libvirtd for libvirtd in libvirtds}
    Path(cluster.socket_directory.name).chmod(0o711)
    cluster.stop_nodes(*cluster.libvirtds)
    for name, libvirtd in cluster.libvirtds.items():
        with open(cluster.directory / f"{name}.conf", "a") as config:
            config.write(f'libvirt_uri = "{libvirtd.uri}"\nqemu_user = "daemon"\n')
    cluster.start()

    guest = DomainGuest.start_on_file(cluster, directory, guest_directory=directory / "guest",
                                      firmware=UEFI_FIRMWARE.replace("></nv", f">{directory}/shared.fd</nv"))
    guest.adopt()
    guest.move_file_into_handoff()
    for host in ("host-1", "host-0"):
        guest.migrate_to(host)
    [pid] = libvirtds[0].list_qemu_pids()
    assert Path(f"/proc/{pid}").owner() == "daemon"
    cluster.processes["host-0"].kill()
    cluster.processes.pop("host-0").wait()
    guest.wait_for_boot()
    guest.assert_runs_only_on("host-1")

    cluster.run_json("vm", "delete", "linux")
    cluster.run_json("disk", "delete", "root")
    cluster.start()
    cluster.run_json("image", "import", "base", directory / "guest/root.img")
    QemuGuest(cluster, options=("--accelerator", "tcg", "--cpu", "qemu64"), directory=directory / "guest")
    [pid_path] = Path(cluster.socket_directory.name).glob("host-0/qemu/*/pid")
    assert Path("/proc", pid_path.read_text().strip()).owner() == "daemon"
