"""Devices other than virtio-blk cannot repeat every request that the host fails."""

import json

from harness.domain import format_handoff_disk, reload_host, start_libvirt_cluster, start_minimal_domain
from harness.polling import wait_until
from harness.qemu import LONG_PAUSE_DEADLINE

SATA_MEDIUM = format_handoff_disk("data", "sda").replace("<disk ", "<disk device='cdrom' ").replace(
    "<target ", "<target bus='sata' ")
SCSI_DISK = format_handoff_disk("data", "sda") + (
    "<controller type='scsi' model='virtio-scsi'><driver ioeventfd='off'/></controller>")
FIRST_MEDIUM, SECOND_DISK = 0xE0, 0x81


def make_reading_boot_sector(drive):
    """Reads 62 KiB of a BIOS drive forever, and prints "T" for a success or "E" for an error."""
    sector_count = 31 if drive == FIRST_MEDIUM else 124
    code = (f"31c0 8ed8 be207c c74402{sector_count:02x}00 b442 b2{drive:02x} cd13 "
            "b054 7302 b045 baf803 ee ebe6")
    address_packet = bytes.fromhex("1000 0100 00000010")
    return (bytes.fromhex(code).ljust(32, b"\0") + address_packet).ljust(510, b"\0") + b"\x55\xaa"


class ReadingGuest:
    """A domain whose QEMU almost always delays a read of the disk "data", which it sends at a stop."""

    def __init__(self, make_cluster, make_libvirtd, directory, device, drive):
        libvirtds = [make_libvirtd(f"host-{index}", version=9).start() for index in (0, 1)]
        self.cluster = start_libvirt_cluster(make_cluster(), libvirtds)
        self.cluster.import_image("boot", make_reading_boot_sector(drive).ljust(1 << 20, b"\0"))
        self.cluster.run_json("disk", "create", "root", "--size", "1M", "--base", "boot")
        self.cluster.run_json("disk", "create", "data", "--size", "16M")
        self.console_path = directory / "console.log"
        devices = format_handoff_disk("root", "vda", "<boot order='1'/>") + device.replace(
            "</disk>", "<boot order='2'/><iotune><read_iops_sec>10</read_iops_sec></iotune></disk>")
        serial = f"<serial type='pty'><log file='{self.console_path}' append='on'/></serial>"
        self.libvirtd = start_minimal_domain(self.cluster, directory, devices + serial, firmware="")
        self.assert_guest_continues()

    def count_reads(self):
        output = self.console_path.read_text()
        assert "E" not in output
        return output.count("T")

    def assert_guest_continues(self):
        count = self.count_reads()
        wait_until(lambda: self.count_reads() > count + 3, "the guest reads")
        assert self.cluster.run_json("vm", "show", "minimal")["restart_count"] == 0

    def assert_migration_fails_no_request(self):
        migration_id = self.cluster.run_json(
            "vm", "migrate", "minimal", "--to", "host-1", "--no-wait", "--hold-phase", "release",
            "--hold-duration", "5m", "--pause-deadline", LONG_PAUSE_DEADLINE)["id"]
        wait_until(lambda: self.cluster.run_json("migration", "show", migration_id)["phase"] == "release",
                   "the phase is release")
        response = self.libvirtd.run_virsh("qemu-monitor-command", "minimal", '{"execute": "query-block"}')
        assert {block.get("io-status", "ok") for block in json.loads(response.stdout)["return"]} == {"ok"}
        self.cluster.run_json("migration", "cancel", migration_id)
        self.assert_guest_continues()


def test_a_read_of_a_sata_medium_survives_a_reload(make_cluster, make_libvirtd, tmp_path):
    guest = ReadingGuest(make_cluster, make_libvirtd, tmp_path, SATA_MEDIUM, FIRST_MEDIUM)
    reload_host(guest.cluster, "minimal")
    guest.assert_guest_continues()


def test_a_read_of_a_sata_medium_survives_a_migration(make_cluster, make_libvirtd, tmp_path):
    guest = ReadingGuest(make_cluster, make_libvirtd, tmp_path, SATA_MEDIUM, FIRST_MEDIUM)
    guest.cluster.run_json("vm", "migrate", "minimal", "--to", "host-1", "--pause-deadline",
                           LONG_PAUSE_DEADLINE)
    guest.assert_guest_continues()


def test_a_migration_fails_no_request_of_a_scsi_disk(make_cluster, make_libvirtd, tmp_path):
    guest = ReadingGuest(make_cluster, make_libvirtd, tmp_path, SCSI_DISK, SECOND_DISK)
    guest.assert_migration_fails_no_request()
