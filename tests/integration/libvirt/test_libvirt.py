"""VMs with --driver libvirt, on a private libvirtd."""

import os
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest
from qemu_monitor import Monitor

from harness.polling import wait_until
from harness.programs import run_program
from harness.qemu import (QemuGuest, TICKING_BOOT_SECTOR, boot_sector, list_qemu_processes,
                          start_qemu_cluster, wait_for_output, wait_for_state)

# Prints "E" on the serial port, and powers off through PM1a_CNT.
POWER_OFF_BOOT_SECTOR = bytes.fromhex("baf803 b045 ee ba0406 b80020 ef ebfe").ljust(510, b"\0") + b"\x55\xaa"
FLOODING_BOOT_SECTOR = bytes.fromhex("baf803 b046 ee ebfd").ljust(510, b"\0") + b"\x55\xaa"


@pytest.fixture(scope="module")
def libvirt_uri():
    # The paths of libvirt's sockets would be too long in tmp_path.
    with tempfile.TemporaryDirectory(dir="/tmp") as directory:
        Path(directory, "libvirt").mkdir()
        Path(directory, "libvirt/qemu.conf").write_text('stdio_handler = "file"\n')
        variables = ["HOME", "XDG_CONFIG_HOME", "XDG_CACHE_HOME", "XDG_RUNTIME_DIR"]
        environment = dict.fromkeys(variables, directory) | {"PATH": os.defpath}
        # As root, libvirtd would use the system's directories.
        prefix = ["unshare", "--map-user=nobody", "--map-group=nogroup"] if os.geteuid() == 0 else []
        with subprocess.Popen([*prefix, "/usr/sbin/libvirtd"], env=environment) as daemon:
            try:
                socket_path = Path(directory, "libvirt/libvirt-sock")
                wait_until(socket_path.exists, "libvirtd listens")
                yield f"qemu+unix:///session?socket={socket_path}"
            finally:
                daemon.terminate()


@pytest.fixture
def libvirt_cluster(libvirt_uri, make_cluster):
    return start_qemu_cluster(make_cluster(), "--host-option", f"libvirt-uri={libvirt_uri}",
                              accelerator="tcg")


@pytest.fixture
def guest(libvirt_cluster):
    return QemuGuest(libvirt_cluster, driver="libvirt")


def wait_for_domains(libvirt_uri, expected_count):
    """Returns their names."""
    def list_domains():
        return run_program("virsh", "-c", libvirt_uri, "list", "--all", "--name").stdout.split()

    wait_until(lambda: len(list_domains()) == expected_count, f"libvirt has {expected_count} domains")
    return list_domains()


def test_a_domain_migrates_and_can_abort_until_the_commit(guest, libvirt_uri):
    for host in ("host-1", "host-0"):
        guest.migrate_to(host)
    for phase in ("release", "commit"):
        migration_id = guest.hold_migration("host-1", phase, "5m")
        wait_for_domains(libvirt_uri, 2)
        guest.cluster.run_json("migration", "cancel", migration_id)
        guest.wait_for_outcome(migration_id, "cancelled")
        guest.assert_runs_only_on("host-0")
    for signal_number in (signal.SIGKILL, signal.SIGSTOP):
        migration_id = guest.hold_migration("host-1", "commit", "4s", pause_deadline="3s")
        os.kill(guest.find_process("host-1").pid, signal_number)
        guest.wait_for_outcome(migration_id, "aborted")
        guest.assert_runs_only_on("host-0")
    guest.assert_file_system_is_clean()
    wait_for_domains(libvirt_uri, 0)


def test_a_domain_survives_a_graceful_restart_but_not_a_crash_or_cluster_down(guest, libvirt_uri):
    cluster = guest.cluster
    names = wait_for_domains(libvirt_uri, 1)
    cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    cluster.start()
    guest.assert_runs_only_on("host-0")
    assert wait_for_domains(libvirt_uri, 1) == names

    cluster.kill_nodes("host-0")
    guest.wait_for_boot()
    guest.assert_runs_only_on("host-1")

    cluster.stop()
    wait_for_domains(libvirt_uri, 0)


def test_a_crash_kernel_that_starts_during_a_graceful_restart_is_reported(libvirt_cluster):
    boot_sector(libvirt_cluster, TICKING_BOOT_SECTOR, driver="libvirt")
    wait_for_output(libvirt_cluster, "vm")
    directory = list_qemu_processes(libvirt_cluster)[0].directory
    libvirt_cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    Monitor(directory / "qmp").execute_command("human-monitor-command", {"command-line": "o /b 0x505 2"})
    libvirt_cluster.start()
    wait_for_state(libvirt_cluster, "vm", "panicked")


def test_a_domain_keeps_its_write_cache_mode_and_survives_its_panic(libvirt_uri, make_cluster):
    cluster = start_qemu_cluster(make_cluster(), "--host-option", f"libvirt-uri={libvirt_uri}",
                                 accelerator="tcg")
    guest = QemuGuest(cluster, driver="libvirt", write_through=1, unknown_nmi_panic=1)
    guest.migrate_to("host-1")
    virsh = ["virsh", "-c", libvirt_uri]
    name = wait_for_domains(libvirt_uri, 1)[0]
    blocks = run_program(*virsh, "qemu-monitor-command", "--hmp", name, "info block").stdout
    assert blocks.count("writethrough") == 1

    run_program(*virsh, "inject-nmi", name)
    wait_until(lambda: guest.get_vm()["state"] == "panicked", "the panic is reported")
    assert guest.get_vm()["restart_count"] == 0


@pytest.mark.parametrize("has_powered_off, is_killed", [(True, False), (True, True), (False, True)])
def test_an_exit_during_a_graceful_restart_keeps_its_cause(libvirt_cluster, has_powered_off, is_killed):
    """After a power-off, QEMU exits only when its disks have answered a flush."""
    cluster = libvirt_cluster
    boot_sector(cluster, TICKING_BOOT_SECTOR, driver="libvirt")
    wait_for_output(cluster, "vm")
    process = list_qemu_processes(cluster)[0]
    cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    monitor = Monitor(process.directory / "qmp")
    monitor.execute_command("human-monitor-command", {"command-line": "o /b 0x3f8 0x45"})
    if has_powered_off:
        monitor.send_command("human-monitor-command", {"command-line": "o /h 0x604 0x2000"})
        monitor.wait_for_event("SHUTDOWN")
    del monitor
    if is_killed:
        os.kill(process.pid, signal.SIGKILL)
        wait_until(lambda: not list_qemu_processes(cluster), "QEMU has exited")
    cluster.start()

    def find_stopped_or_restarted_vm():
        vm = cluster.run_json("vm", "show", "vm")
        return (vm["state"] == "stopped" or vm["restart_count"] > 0) and vm

    vm = wait_until(find_stopped_or_restarted_vm, "the exit is reported")
    assert vm["restart_count"] == (0 if has_powered_off else 1)
    if has_powered_off:
        assert "TE" in cluster.run_json("vm", "console", "vm")["output"]


def test_the_console_keeps_the_output_just_before_a_power_off(libvirt_cluster):
    boot_sector(libvirt_cluster, POWER_OFF_BOOT_SECTOR, driver="libvirt")
    wait_for_state(libvirt_cluster, "vm", "stopped")
    assert libvirt_cluster.run_json("vm", "console", "vm")["output"] == "E"


def test_the_console_log_releases_the_space_of_fetched_output(libvirt_cluster):
    boot_sector(libvirt_cluster, FLOODING_BOOT_SECTOR, driver="libvirt")
    path = list_qemu_processes(libvirt_cluster)[0].directory / "console"
    wait_until(lambda: (status := path.stat()).st_size > max(256 << 10, 2 * 512 * status.st_blocks),
               "most of the console log is a hole")
    output = libvirt_cluster.run_json("vm", "console", "vm")["output"]
    assert len(output) >= 65536 and set(output) == {"F"}


def test_a_domain_with_cpu_model_max_boots_and_migrates(libvirt_cluster):
    boot_sector(libvirt_cluster, TICKING_BOOT_SECTOR, "--cpu", "max", driver="libvirt")
    wait_for_output(libvirt_cluster, "vm")
    libvirt_cluster.run_json("vm", "migrate", "vm", "--to", "host-1", "--pause-deadline", "30s")
    wait_for_output(libvirt_cluster, "vm")
