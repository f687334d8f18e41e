"""What the cluster reports, and which commands work, when a VM's process runs but its guest does not."""

import os
import signal
import time

import pytest

from harness.polling import wait_until
from harness.qemu import (QemuGuest, TICKING_BOOT_SECTOR, boot_sector, get_guest_directory,
                          list_qemu_processes, start_qemu_cluster, wait_for_output, wait_for_state,
                          write_qemu_program)

# Prints "S" on the serial port, and enters the ACPI state S3 through PM1a_CNT.
SUSPENDING_BOOT_SECTOR = bytes.fromhex("baf803 b053 ee ba0406 b80024 ef ebfe").ljust(510, b"\0") + b"\x55\xaa"
# Fills its disk with copies of the firmware through the BIOS. The disk address packet is at offset 32.
FILLING_BOOT_SECTOR = (bytes.fromhex("31c0 8ed8 be207c b80043 b280 cd13 668306287c40 ebee").ljust(32, b"\0")
                       + bytes.fromhex("1000 4000 000000f0 01")).ljust(510, b"\0") + b"\x55\xaa"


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
    if phase == "release":
        # The source's QEMU has sent all of its state, so only an abort needs it.
        os.kill(guest.find_process("host-1").pid, signal.SIGKILL)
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


def start_mixed_cluster(make_cluster, tmp_path, arguments=""):
    """host-0 has QEMU 7, and host-1 QEMU 10."""
    programs = {version: write_qemu_program(tmp_path / f"qemu{version}", version, arguments)
                for version in (7, 10)}
    return start_qemu_cluster(make_cluster(), "--node-option", f"host-1:qemu-program={programs[10]}",
                              program=programs[7])


def start_migration(cluster, host, *arguments):
    return cluster.run_json("vm", "migrate", "vm", "--to", host, "--no-wait", "--pause-deadline", "30s",
                            *arguments)["id"]


def wait_for_migration(cluster, migration_id):
    wait_until(lambda: cluster.run_json("migration", "show", migration_id)["outcome"] != "pending",
               "the migration ends")
    return cluster.run_json("migration", "show", migration_id)


def start_guest_on_qemu_10(make_cluster, tmp_path):
    """Returns the cluster and the monitor of a guest on host-1 that may migrate to QEMU 7."""
    cluster = start_mixed_cluster(make_cluster, tmp_path)
    boot_sector(cluster, TICKING_BOOT_SECTOR)
    wait_for_output(cluster, "vm")
    assert wait_for_migration(cluster, start_migration(cluster, "host-1"))["outcome"] == "completed"
    process = next(process for process in list_qemu_processes(cluster) if process.get_host() == "host-1")
    return cluster, process.connect_monitor()


def test_a_guest_that_qemu_stops_during_the_memory_copy_is_not_committed(make_cluster):
    """The run state guest-panicked takes the path of internal-error, which emulation cannot cause."""
    cluster = start_qemu_cluster(make_cluster())
    boot_sector(cluster, TICKING_BOOT_SECTOR)
    wait_for_output(cluster, "vm")
    monitor = list_qemu_processes(cluster)[0].connect_monitor()
    monitor.execute_command("set-action", {"panic": "pause"})
    monitor.execute_command("migrate-set-parameters", {"max-bandwidth": 64 << 10})
    migration_id = start_migration(cluster, "host-1")
    monitor.wait_for_event("MIGRATION", "active")
    monitor.execute_command("human-monitor-command", {"command-line": "o /b 0x505 1"})
    monitor.execute_command("migrate-set-parameters", {"max-bandwidth": 1 << 40})
    migration = wait_for_migration(cluster, migration_id)
    assert migration["outcome"] == "aborted" and "run_state=guest-panicked" in migration["reason"]
    assert cluster.run_json("vm", "show", "vm")["host"] == "host-0"


def suspend_guest(monitor):
    """Writes PM1a_CNT. At a wakeup, the firmware boots again."""
    monitor.execute_command("human-monitor-command", {"command-line": "o /h 0x604 0x2400"})
    monitor.wait_for_event("SUSPEND")


@pytest.mark.parametrize("outcome", ["completed", "cancelled"])
def test_a_migration_wakes_a_suspended_guest(make_cluster, tmp_path, outcome):
    cluster, monitor = start_guest_on_qemu_10(make_cluster, tmp_path)
    suspend_guest(monitor)
    hold = ["--hold-phase", "commit", "--hold-duration", "5m"] if outcome == "cancelled" else []
    migration_id = start_migration(cluster, "host-0", *hold)
    if hold:
        wait_until(lambda: cluster.run_json("migration", "show", migration_id)["phase"] == "commit",
                   "the phase is commit")
        cluster.run_json("migration", "cancel", migration_id)
    migration = wait_for_migration(cluster, migration_id)
    assert migration["outcome"] == outcome and "the abort failed" not in migration["reason"], migration
    wait_for_output(cluster, "vm")
    assert cluster.run_json("vm", "show", "vm")["restart_count"] == 0


def test_a_guest_that_suspends_itself_during_the_memory_copy_stays_on_the_source(make_cluster, tmp_path):
    cluster, monitor = start_guest_on_qemu_10(make_cluster, tmp_path)
    monitor.execute_command("migrate-set-parameters", {"max-bandwidth": 16 << 10})
    migration_id = start_migration(cluster, "host-0")
    monitor.wait_for_event("MIGRATION", "active")
    suspend_guest(monitor)
    monitor.execute_command("migrate-set-parameters", {"max-bandwidth": 1 << 40})
    migration = wait_for_migration(cluster, migration_id)
    assert migration["outcome"] == "aborted" and "suspended itself" in migration["reason"], migration
    monitor.execute_command("system_wakeup")
    wait_for_output(cluster, "vm")


def test_a_stopped_guest_is_resumed_before_its_memory_copy(make_cluster):
    cluster = start_qemu_cluster(make_cluster())
    boot_sector(cluster, TICKING_BOOT_SECTOR)
    monitor = list_qemu_processes(cluster)[0].connect_monitor()
    monitor.execute_command("stop")
    wait_for_state(cluster, "vm", "paused")
    start_migration(cluster, "host-1", "--bandwidth", "16K")
    monitor.wait_for_event("MIGRATION", "setup")
    assert monitor.execute_command("query-status")["running"]


def test_a_failing_write_is_retried_without_an_error_event(make_cluster, tmp_path):
    """QEMU 10 sends one BLOCK_IO_ERROR per second, and drops the others."""
    program = write_qemu_program(tmp_path / "qemu", 10)
    cluster = start_qemu_cluster(make_cluster(), "--storage-option", "capacity=64M", "--storage-option",
                                 "shards=1", program=program)
    boot_sector(cluster, FILLING_BOOT_SECTOR)
    wait_for_state(cluster, "vm", "io_error")
    monitor = list_qemu_processes(cluster)[0].connect_monitor()

    def measure_five_retries():
        start_time = monitor.wait_for_event("RESUME")
        return [monitor.wait_for_event("RESUME") for _ in range(5)][-1] - start_time

    wait_until(lambda: measure_five_retries() < 3, "five retries take less than 3 s", timeout_seconds=40)


def test_a_panic_and_a_reset_during_a_graceful_restart_are_reported(make_cluster):
    guest = QemuGuest(start_qemu_cluster(make_cluster()), unknown_nmi_panic=1)
    monitor = guest.find_process("host-0").connect_monitor()
    for command, event, expected_state in [("inject-nmi", "GUEST_PANICKED", "panicked"),
                                           ("system_reset", "RESET", "running")]:
        guest.cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
        monitor.execute_command(command)
        monitor.wait_for_event(event)
        guest.cluster.start()
        wait_for_state(guest.cluster, "linux", expected_state)
        # A reset waits for the guest's requests, so those of this restart must end before the next one.
        node_name = monitor.execute_command("query-block")[0]["inserted"]["node-name"]
        drain_command = {"command-line": f"qemu-io {node_name} aio_flush"}
        assert monitor.execute_command("human-monitor-command", drain_command) == ""
    assert guest.get_vm()["restart_count"] == 0


def test_a_reset_that_waits_for_requests_during_a_graceful_restart_completes(make_cluster):
    guest = QemuGuest(start_qemu_cluster(make_cluster()), unknown_nmi_panic=1)
    monitor = guest.find_process("host-0").connect_monitor()
    guest.cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    monitor.execute_command("inject-nmi")
    monitor.wait_for_event("GUEST_PANICKED")
    # The guest may have panicked without a request in flight.
    read_command = {"command-line": f'qemu-io -d {monitor.execute_command("query-block")[0]["qdev"]} '
                                    '"aio_read -q 0 4k"'}
    assert monitor.execute_command("human-monitor-command", read_command) == ""
    monitor.send_command("system_reset")
    # A reset that does not wait ends within this time.
    time.sleep(0.5)
    start_time = time.time()
    guest.cluster.start()
    assert monitor.wait_for_event("RESET") > start_time, "the reset did not wait for the host"
    wait_for_state(guest.cluster, "linux", "running")
    assert guest.get_vm()["restart_count"] == 0


def test_the_memory_copy_after_a_graceful_restart_waits_until_qemu_has_reconnected(make_cluster):
    guest = QemuGuest(start_qemu_cluster(make_cluster()))
    monitor = guest.find_process("host-0").connect_monitor()

    def count_requests():
        return sum(disk["stats"][f"{kind}_operations"] for disk in monitor.execute_command("query-blockstats")
                   for kind in ("rd", "wr", "flush"))

    guest.cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    # QEMU tries to reconnect after 1, 3, 7 and 15 s.
    time.sleep(7.5)
    request_count = count_requests()
    guest.cluster.start()
    wait_for_state(guest.cluster, "linux", "running")
    guest.start_migration("host-1", "--bandwidth", "2M")
    monitor.wait_for_event("MIGRATION", "setup")
    assert count_requests() > request_count


def test_the_firmware_of_a_direct_kernel_boot_does_not_move_to_another_qemu_version(make_cluster, tmp_path):
    cluster = start_mixed_cluster(make_cluster, tmp_path, "-boot menu=on,splash-time=65535")
    cluster.run_json("disk", "create", "root", "--size", "1M")
    cluster.run_json("vm", "create", "vm", "--disk", "root", "--driver=qemu", "--host=host-0",
                     "--kernel", get_guest_directory() / "vmlinuz", "--append", "console=ttyS0")
    migration = wait_for_migration(cluster, start_migration(cluster, "host-1"))
    assert migration["outcome"] == "aborted" and "firmware" in migration["reason"], migration

    monitor = next(process for process in list_qemu_processes(cluster)
                   if process.get_host() == "host-0").connect_monitor()

    def skip_boot_menu():
        monitor.execute_command("send-key", {"keys": [{"type": "qcode", "data": "ret"}]})
        return "Linux version" in cluster.run_json("vm", "console", "vm")["output"]

    wait_until(skip_boot_menu, "the kernel runs")
    assert wait_for_migration(cluster, start_migration(cluster, "host-1"))["outcome"] == "completed"


@pytest.mark.parametrize("version", [7, 10])
def test_a_crash_kernel_that_starts_or_ends_during_a_graceful_restart_is_reported(make_cluster, tmp_path,
                                                                                  version):
    cluster = start_qemu_cluster(make_cluster(), program=write_qemu_program(tmp_path / "qemu", version))
    boot_sector(cluster, TICKING_BOOT_SECTOR)
    wait_for_output(cluster, "vm")
    monitor = list_qemu_processes(cluster)[0].connect_monitor()
    crash = ("human-monitor-command", {"command-line": "o /b 0x505 2"}, "GUEST_CRASHLOADED", "panicked")
    for command, arguments, event, expected_state in [crash, ("system_reset", {}, "RESET", "running")]:
        cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
        monitor.execute_command(command, arguments)
        monitor.wait_for_event(event)
        cluster.start()
        wait_for_state(cluster, "vm", expected_state)
        wait_for_output(cluster, "vm")
    assert cluster.run_json("host", "show", "host-0")["vm_crash_count"] == 1
    assert cluster.run_json("vm", "show", "vm")["restart_count"] == 0

    # Between restarts, an event must not wait for a write to the file system.
    monitor.execute_command(*crash[:2])
    wait_for_state(cluster, "vm", "panicked")
    log = (list_qemu_processes(cluster)[0].directory / "events").read_text()
    assert log.startswith('{"QMP"') and log.count("GUEST_CRASHLOADED") == 1, log


def test_many_events_during_a_graceful_restart_are_logged_once(make_cluster):
    cluster = start_qemu_cluster(make_cluster())
    boot_sector(cluster, TICKING_BOOT_SECTOR)
    wait_for_output(cluster, "vm")
    process = list_qemu_processes(cluster)[0]
    monitor = process.connect_monitor()
    cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    event_count = 3000
    for _ in range(event_count):
        monitor.execute_command("human-monitor-command", {"command-line": "o /b 0x505 2"})
    log_path = process.directory / "events"
    assert log_path.read_bytes().count(b"GUEST_CRASHLOADED") <= event_count
    cluster.start()
    wait_for_state(cluster, "vm", "panicked")
