"""What the cluster reports, and which commands work, when a VM's process runs but its guest does not."""

import os
import signal

import pytest

from harness.polling import wait_until
from harness.qemu import QemuGuest, list_qemu_processes, start_qemu_cluster

# Prints "S" on the serial port, and enters the ACPI state S3 through PM1a_CNT.
SUSPENDING_BOOT_SECTOR = bytes.fromhex("baf803 b053 ee ba0406 b80024 ef ebfe").ljust(510, b"\0") + b"\x55\xaa"
# Fills its disk with copies of the firmware through the BIOS. The disk address packet is at offset 32.
FILLING_BOOT_SECTOR = (bytes.fromhex("31c0 8ed8 be207c b80043 b280 cd13 668306287c40 ebee").ljust(32, b"\0")
                       + bytes.fromhex("1000 4000 000000f0 01")).ljust(510, b"\0") + b"\x55\xaa"


def wait_for_state(cluster, name, expected_state):
    """Returns the VM's reason."""
    def find_vm():
        vm = cluster.run_json("vm", "show", name)
        return vm["state"] == expected_state and vm

    return wait_until(find_vm, f"the VM's state is {expected_state}")["reason"]


def boot_sector(cluster, contents):
    cluster.import_image("boot", contents.ljust(1 << 20, b"\0"))
    cluster.run_json("disk", "create", "root", "--size", "1G", "--base", "boot")
    cluster.run_json("vm", "create", "vm", "--disk", "root", "--driver=qemu", "--memory=32M", "--host=host-0")


def test_a_panic_is_reported_on_any_host_until_the_guest_resets(make_cluster):
    guest = QemuGuest(start_qemu_cluster(make_cluster()), unknown_nmi_panic=1)
    cluster = guest.cluster
    guest.find_process("host-0").connect_monitor().execute_command("inject-nmi")
    assert "panic" in wait_for_state(cluster, "linux", "panicked")

    guest.wait_for_outcome(guest.start_migration("host-1"), "completed")
    wait_for_state(cluster, "linux", "panicked")
    cluster.kill_nodes("host-1", signal_number=signal.SIGTERM)
    cluster.start()
    assert "Kernel panic" in wait_until(guest.read_console, "the console is available")
    wait_for_state(cluster, "linux", "panicked")

    guest.find_process("host-1").connect_monitor().execute_command("system_reset")
    assert wait_for_state(cluster, "linux", "running") == ""


def test_a_suspended_or_paused_guest_is_reported(make_cluster):
    cluster = start_qemu_cluster(make_cluster())
    boot_sector(cluster, SUSPENDING_BOOT_SECTOR)
    assert "suspended" in wait_for_state(cluster, "vm", "suspended")
    monitor = list_qemu_processes(cluster)[0].connect_monitor()
    monitor.execute_command("system_wakeup")
    monitor.execute_command("stop")
    wait_for_state(cluster, "vm", "paused")


def test_a_guest_whose_writes_keep_failing_is_reported(make_cluster):
    cluster = make_cluster().start("--storage-option", "capacity=64M", "--storage-option", "shards=1")
    boot_sector(cluster, FILLING_BOOT_SECTOR)
    assert "No space left" in wait_for_state(cluster, "vm", "io_error")
    # Garbage collection may make room for the unflushed writes at any time, so a refusal is not certain.
    assert cluster.run_json("vm", "delete", "vm", "--discard-unflushed")["is_deleted"]


@pytest.mark.parametrize("phase", ["memory copy", "release"])
def test_an_unresponsive_qemu_ends_its_migration_and_keeps_its_guest(make_cluster, phase):
    guest = QemuGuest(start_qemu_cluster(make_cluster()))
    process = guest.find_process("host-0")
    if phase == "release":
        migration_id = guest.hold_migration("host-1", phase, "4s", pause_deadline="3s")
    else:
        monitor = process.connect_monitor()
        migration_id = guest.start_migration("host-1", "--bandwidth", "2M", pause_deadline="3s")
        monitor.wait_for_event("MIGRATION", "active")
    os.kill(process.pid, signal.SIGSTOP)
    migration = guest.wait_for_outcome(migration_id, "aborted")
    assert "has not resumed the guest" in migration["reason"] and migration["pause_ms"] > 10_000
    assert "answered no command" in wait_for_state(guest.cluster, "linux", "unresponsive")

    os.kill(process.pid, signal.SIGCONT)
    guest.assert_runs_only_on("host-0")
    guest.migrate_to("host-1")

    os.kill(guest.find_process("host-1").pid, signal.SIGSTOP)
    guest.cluster.run_json("vm", "stop", "linux")
    wait_until(lambda: not list_qemu_processes(guest.cluster), "no QEMU process is left")
    assert "verifier: state=running" in guest.read_console()


@pytest.mark.parametrize("outcome", ["completed", "cancelled"])
def test_a_shutdown_during_the_pause_reaches_the_guest(make_cluster, outcome):
    guest = QemuGuest(start_qemu_cluster(make_cluster()), power_off=1)
    migration_id = guest.hold_migration("host-1", "commit", "4s" if outcome == "completed" else "5m")
    with guest.cluster.start_process("vm", "shutdown", "linux") as shutdown:
        if outcome == "cancelled":
            guest.cluster.run_json("migration", "cancel", migration_id)
        assert shutdown.wait() == 0
    guest.wait_for_outcome(migration_id, outcome)
    wait_for_state(guest.cluster, "linux", "stopped")
    assert "verifier: unmounted" in guest.read_console()
    follower = guest.cluster.run_text("vm", "console", "linux", "--follow", exit_code=1)
    assert "verifier: unmounted" in follower.stdout and "not running" in follower.stderr
