"""QEMU does not migrate a write cache's mode, and with the cache on it keeps qcow2's metadata in memory."""

import json

import pytest

from harness.domain import (define_minimal_domain, format_handoff_disk, start_libvirt_cluster,
                            start_minimal_domain)
from harness.libvirt import DEFAULT_VERSION
from harness.polling import wait_until
from harness.programs import get_program_path, run_program
from harness.qemu import LONG_PAUSE_DEADLINE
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


def test_a_usb_disk_keeps_writing_through(make_cluster, make_libvirtd, tmp_path):
    libvirtds = [make_libvirtd(f"host-{index}", version=9).start() for index in (0, 1)]
    cluster = start_libvirt_cluster(make_cluster(), libvirtds)
    cluster.run_json("disk", "create", "root", "--size", "16M")
    # The guests have no USB driver, so a file that only the first QEMU reads turns the cache off.
    config_path = tmp_path / "qemu.conf"
    config_path.write_text('[global]\ndriver = "scsi-hd"\nproperty = "write-cache"\nvalue = "off"\n')
    device = format_handoff_disk("root", "sda").replace("<target ", "<target bus='usb' ")
    define_minimal_domain(libvirtds[0], tmp_path, device)
    xml_path = tmp_path / "minimal.xml"
    xml_path.write_text(xml_path.read_text().replace("</domain>", f"""
      <commandline xmlns='http://libvirt.org/schemas/domain/qemu/1.0'>
      <arg value='-readconfig'/><arg value='{config_path}'/></commandline></domain>"""))
    libvirtds[0].run_virsh("undefine", "minimal")
    libvirtds[0].run_virsh("define", xml_path)
    cluster.run_json("vm", "adopt", "minimal", "--host", "host-0")
    cluster.run_json("vm", "start", "minimal", "--host", "host-0")
    config_path.write_text("")
    for index in (1, 0):
        cluster.run_json("vm", "migrate", "minimal", "--to", f"host-{index}", "--pause-deadline",
                         LONG_PAUSE_DEADLINE)
        blocks = libvirtds[index].run_virsh("qemu-monitor-command", "minimal", "--hmp", "info block").stdout
        assert "writethrough" in blocks


def migrate_sata_domain(make_cluster, make_libvirtd, directory, image_format, version=DEFAULT_VERSION):
    """Returns the cluster and the migration. QEMU turns such a disk's cache on when it loads the guest."""
    cluster = start_virsh_cluster(make_cluster(), make_libvirtd, "--host-option", "max-dirty-age=10m",
                                  version=version)
    run_program("qemu-img", "create", "-f", image_format, directory / "image", "8M")
    cluster.import_image("empty", (directory / "image").read_bytes().ljust(8 << 20, b"\0"))
    cluster.run_json("disk", "create", "root", "--size", "16M", "--base", "empty")
    device = format_handoff_disk("root", "sda").replace("<target ", "<target bus='sata' ").replace(
        "type='raw' cache='none'", f"type='{image_format}' cache='directsync'")
    source = start_minimal_domain(cluster, directory, device, firmware="")
    wait_until(lambda: "rd_operations=0" not in source.run_virsh(
        "qemu-monitor-command", "minimal", "--hmp", "info blockstats").stdout, "the BIOS has read the disk")
    return cluster, cluster.run_json("vm", "migrate", "minimal", "--to", "host-1", "--pause-deadline",
                                     LONG_PAUSE_DEADLINE, exit_code=None)


def write_sata_disk(cluster):
    cluster.libvirtds["host-1"].run_virsh("qemu-monitor-command", "minimal", "--hmp",
                                          'qemu-io -d sata0-0-0 "write -P 7 0 4k"')


def test_a_sata_disk_with_qcow2_does_not_migrate(make_cluster, make_libvirtd, tmp_path):
    _, migration = migrate_sata_domain(make_cluster, make_libvirtd, tmp_path, "qcow2")
    assert "would turn on the write cache of sata0-0-0" in migration["reason"]


def test_a_raw_sata_disk_writes_through_its_export(make_cluster, make_libvirtd, tmp_path):
    cluster, migration = migrate_sata_domain(make_cluster, make_libvirtd, tmp_path, "raw")
    assert migration["outcome"] == "completed"
    write_sata_disk(cluster)
    cluster.kill_nodes("host-1")
    wait_until(lambda: (vm := cluster.run_json("vm", "show", "minimal"))["state"] == "running"
               and vm["host"] == "host-0", "the VM has restarted")
    cluster.run_json("vm", "stop", "minimal")
    cluster.run_json("disk", "export", "root", tmp_path / "export")
    assert (tmp_path / "export").read_bytes()[:4096] == b"\7" * 4096


@pytest.mark.parametrize("version", [9, 11])
def test_a_later_overlay_of_a_sata_disk_gets_each_write(make_cluster, make_libvirtd, tmp_path, version):
    """The overlay is refused until a restart of the domain has turned the cache off again."""
    cluster, migration = migrate_sata_domain(make_cluster, make_libvirtd, tmp_path, "raw", version)
    assert migration["outcome"] == "completed"
    run_virsh = cluster.libvirtds["host-1"].run_virsh
    path = tmp_path / "overlay.qcow2"
    snapshot = ("snapshot-create-as", "minimal", "--disk-only", "--no-metadata",
                f"--diskspec=sda,file={path}")
    copy = ("blockcopy", "minimal", "sda", path, "--transient-job", "--wait", "--pivot", "--format=qcow2")

    def assert_refused(*commands):
        for command in commands:
            assert "stop and start the domain" in run_virsh(*command, exit_code=1).stderr
            assert not path.exists()
            assert run_virsh("domstate", "minimal").stdout.strip() == "running"

    wait_until(lambda: "minimal" in run_virsh("list", "--persistent").stdout, "the domain is defined")
    assert_refused(snapshot, copy)
    epoch = cluster.run_json("vm", "show", "minimal")["epoch"]
    run_program(get_program_path("handoff-host"), "reload", cluster.get_nodes()["host-1"]["pid"])
    wait_until(lambda: cluster.run_json("vm", "show", "minimal")["epoch"] > epoch
               and run_virsh("domstate", "minimal").stdout.strip() == "running",
               "the new daemon has the domain")
    # Without a format, virsh calls virDomainBlockRebase.
    assert_refused(snapshot, copy, copy[:-1])

    run_virsh("suspend", "minimal")
    run_virsh("resume", "minimal")
    (tmp_path / "backup.xml").write_text(f"""<domainbackup><disks>
      <disk name='sda' type='file'><target file='{tmp_path}/backup.qcow2'/></disk></disks></domainbackup>""")
    run_virsh("backup-begin", "minimal", tmp_path / "backup.xml")
    wait_until(lambda: "None" in run_virsh("domjobinfo", "minimal").stdout, "the backup has ended")
    cluster.run_json("disk", "create", "data", "--size", "16M")
    cluster.run_json("vm", "attach-disk", "minimal", "data", "--target", "vdb")

    cluster.run_json("vm", "stop", "minimal")
    cluster.run_json("vm", "start", "minimal", "--host", "host-1")
    run_virsh(*snapshot, "--diskspec=vdb,snapshot=no")
    write_sata_disk(cluster)
    # A crash leaves the file as it is now.
    image = json.dumps({"driver": "qcow2", "file": {"filename": str(path)}, "backing": None})
    read = run_program("qemu-io", "-r", "-U", "-c", "read -P 7 0 4k", f"json:{image}", exit_code=None)
    assert "Pattern verification failed" not in read.stdout, "the overlay lacks an acknowledged write"
