"""Reboots, block copies and crashes of the daemon must not end a running domain."""

import pytest

from harness.domain import DomainGuest, format_handoff_disk, start_libvirt_cluster, start_minimal_domain
from harness.polling import wait_until
from harness.qemu import boot_sector
from harness.timeouts import poll_condition

# Enables the ACPI power button, prints "<>" on the serial port, and powers off once the button is pressed.
POWER_BUTTON_BOOT_SECTOR = bytes.fromhex(
    "ba0206 b80001 ef  baf803 b03c ee b03e ee  fb f4 ba0006 ed f6c401 74f5  ba0406 b80020 ef f4 ebfd"
).ljust(510, b"\0") + b"\x55\xaa"


@pytest.fixture
def cluster(make_cluster, make_libvirtd):
    return start_libvirt_cluster(make_cluster(), [make_libvirtd("host-0", version=9).start()])


@pytest.mark.known_bug("virsh_reboot_powers_off", "the reboot has powered the VM off")
def test_virsh_reboots_a_vm_of_the_libvirt_driver(cluster):
    def count_boots():
        return cluster.run_json("vm", "console", "vm", exit_code=None).get("output", "").count("<>")

    def get_state():
        return cluster.run_json("vm", "show", "vm")["state"]

    boot_sector(cluster, POWER_BUTTON_BOOT_SECTOR, driver="libvirt")
    boot_count = wait_until(count_boots, "the guest boots")
    assert not poll_condition(lambda: get_state() == "stopped", 1)
    libvirtd = cluster.libvirtds["host-0"]
    libvirtd.run_virsh("reboot", *libvirtd.list_domains())
    # libvirt can reset the guest before the host ends it, so a second boot alone is no evidence.
    assert not poll_condition(lambda: get_state() == "stopped", 30), "the reboot has powered the VM off"
    wait_until(lambda: count_boots() > boot_count, "the guest has rebooted")


@pytest.mark.known_bug("daemon_crash_kills_domain", "the crash has killed the domain")
def test_an_idle_domain_that_reports_disk_errors_survives_a_crash_of_the_daemon(cluster, tmp_path):
    cluster.run_json("disk", "create", "root", "--size", "1M")
    disk = format_handoff_disk("root", "vda").replace("cache=", "error_policy='report' cache=")
    libvirtd = start_minimal_domain(cluster, tmp_path, disk)
    [qemu_pid] = libvirtd.list_qemu_pids()
    cluster.crash_daemon("host-0")
    assert not poll_condition(lambda: qemu_pid not in libvirtd.list_qemu_pids(), 30), \
        "the crash has killed the domain"


@pytest.mark.known_bug("pivot_crashes_qemu", "QEMU has crashed in a block copy", is_intermittent=True)
def test_a_busy_guest_without_ioeventfd_survives_the_pivots_of_block_copies(cluster, scratch_directory):
    cluster.run_json("disk", "create", "root", "--size", "128M", "--base", "base")
    cluster.run_json("disk", "create", "raw", "--size", "64M")
    disks = format_handoff_disk("raw", "vda") + format_handoff_disk("root", "vdb")
    guest = DomainGuest(cluster, scratch_directory, disks.replace("cache=", "ioeventfd='off' cache="),
                        raw_writer_count=2)
    guest.adopt()
    cluster.run_json("vm", "start", "linux", "--host", "host-0")
    guest.wait_for_boot()
    libvirtd = cluster.libvirtds["host-0"]
    log_path = libvirtd.directory / "var/log/libvirt/qemu/linux.log"
    # The crash is a race in QEMU, which about every third pivot loses.
    for index in range(300):
        path = scratch_directory / f"copy-{index % 2}.raw"
        path.unlink(missing_ok=True)
        result = libvirtd.run_virsh("blockcopy", "linux", "vda", path, "--format", "raw", "--transient-job",
                                    "--wait", "--pivot", exit_code=None)
        timeout_seconds = 30 if result.returncode else 0
        assert not poll_condition(lambda: "Assertion" in log_path.read_text(), timeout_seconds), \
            f"QEMU has crashed in a block copy: {index=}"
        assert result.returncode == 0, result.stderr
    guest.assert_runs_only_on("host-0")
