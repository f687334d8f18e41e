"""Faults of a host's directories, start and signals, none of which may end a healthy guest."""

import concurrent.futures
import contextlib
import errno
import itertools
import os
import re
import shutil
import signal
import socket
import subprocess
from pathlib import Path

import pytest

from harness.cluster import LONG_HANDOFF_LIMITS, is_process_stopped
from harness.domain import DomainGuest, start_libvirt_cluster
from harness.nbd_client import connect_to_export, write_flushed_data
from harness.polling import wait_until
from harness.programs import get_program_path, run_program
from harness.qemu import OBSERVED_QEMU, list_qemu_processes

# Of unlink and unlinkat on x86-64.
UNLINK_SYSTEM_CALL_NUMBERS = ("87", "263")


def start_cluster(make_cluster, shard_count=2):
    return make_cluster().start("--hosts", 2, "--host-option", f"qemu-program={OBSERVED_QEMU}",
                                "--host-option", f"shards={shard_count}")


def start_guest(cluster):
    """Starts the VM "idle" on host-0, and returns its QemuProcess. It stays in its firmware."""
    cluster.run_json("disk", "create", "root", "--size", "1M")
    cluster.run_json("vm", "create", "idle", "--host", "host-0", "--disk", "root", "--driver", "qemu",
                     "--memory", "16M")
    [process] = list_qemu_processes(cluster)
    return process


def assert_guest_survives(cluster, process):
    cluster.start()
    # The host serves the console of an adopted VM only once it has reacquired the disks.
    cluster.wait_for_success("vm", "console", "idle")
    assert list_qemu_processes(cluster) == [process]
    assert cluster.run_json("vm", "show", "idle")["restart_count"] == 0


def run_second_host(data_directory, socket_directory):
    return run_program("timeout", 30, get_program_path("handoff-host"), "--name", "second", "--listen",
                       "127.0.0.1:0", "--data-dir", data_directory, "--cache-size", "16MiB",
                       "--socket-dir", socket_directory, exit_code=None)


@contextlib.contextmanager
def mount_socket_directory(cluster, make_file_system):
    """Restarts host-0, and yields the new file system that is its socket directory."""
    directory = cluster.find_socket_directory("host-0")
    cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    file_system = make_file_system(directory, size=32 << 20)
    cluster.start()
    yield file_system
    file_system.unmount(is_lazy=True)


@pytest.fixture
def mounted_host(make_file_system, make_cluster):
    """A cluster whose host-0 has one shard, and the file system that is its socket directory."""
    cluster = start_cluster(make_cluster, shard_count=1)
    with mount_socket_directory(cluster, make_file_system) as file_system:
        yield cluster, file_system


@pytest.fixture
def mounted_libvirt_host(make_file_system, make_cluster, make_libvirtd):
    """Like mounted_host, with a libvirtd for each host."""
    libvirtds = [make_libvirtd(f"host-{index}") for index in (0, 1)]
    cluster = start_libvirt_cluster(make_cluster(), libvirtds, "--host-option", "shards=1")
    with mount_socket_directory(cluster, make_file_system) as file_system:
        for libvirtd in libvirtds:
            libvirtd.start()
        yield cluster, file_system


def migrate_guest(cluster):
    migration = cluster.run_json("vm", "migrate", "idle", "--to", "host-1", *LONG_HANDOFF_LIMITS)
    assert migration["outcome"] == "completed"


def test_a_guest_whose_socket_directory_was_removed_is_killed_before_its_restart(make_cluster):
    cluster = start_cluster(make_cluster)
    process = start_guest(cluster)
    socket_directory = cluster.find_socket_directory("host-0")
    cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    shutil.rmtree(socket_directory)
    cluster.start()
    wait_until(lambda: cluster.run_json("vm", "show", "idle")["restart_count"] == 1, "the VM is restarted")
    [replacement] = list_qemu_processes(cluster)
    assert replacement != process


def test_a_guest_without_any_record_is_not_restarted_during_its_run_lease(make_cluster):
    cluster = start_cluster(make_cluster)
    process = start_guest(cluster)
    socket_directory = cluster.find_socket_directory("host-0")
    cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    shutil.rmtree(socket_directory)
    (Path(cluster.get_nodes()["host-0"]["data_dir"]) / "clean-stop").unlink()
    cluster.start()

    def is_decided():
        vm = cluster.run_json("vm", "show", "idle")
        return vm["restart_count"] > 0 or re.search(r"run lease that ends in \d\ds", vm["reason"])

    wait_until(is_decided, "the VM is restarted or waits for the lease of the restart")
    assert cluster.run_json("vm", "show", "idle")["restart_count"] == 0
    assert list_qemu_processes(cluster) in ([], [process])
    wait_until(lambda: not list_qemu_processes(cluster), "the guest without a record is killed", 20)


def test_a_guest_that_cannot_be_adopted_for_lack_of_descriptors_is_killed(make_cluster):
    cluster = start_cluster(make_cluster, shard_count=1)
    process = start_guest(cluster)
    arguments = cluster.read_arguments("host-0")
    clean_stop = Path(cluster.get_nodes()["host-0"]["data_dir"]) / "clean-stop"
    cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    # The lowest limit with which the host starts leaves no descriptor for the adoption.
    for limit in itertools.count(8):
        with subprocess.Popen(["prlimit", f"--nofile={limit}", *arguments], stderr=subprocess.PIPE,
                              text=True) as host:
            try:
                if removal := next((line for line in host.stderr if "group removed" in line), None):
                    break
            finally:
                host.kill()
        assert clean_stop.exists() and list_qemu_processes(cluster) == [process]
    assert "Too many open files" in removal
    wait_until(lambda: process not in list_qemu_processes(cluster), "the guest is killed", 20)


@pytest.mark.parametrize("is_renamed", [False, True])
def test_a_second_host_is_refused_after_the_removal_of_the_socket_directory(make_cluster, tmp_path,
                                                                            is_renamed):
    cluster = start_cluster(make_cluster)
    process = start_guest(cluster)
    socket_directory = cluster.find_socket_directory("host-0")
    if is_renamed:
        renamed_directory = socket_directory.rename(f"{socket_directory}.old")
    else:
        shutil.rmtree(socket_directory)
    result = run_second_host(tmp_path / "second", socket_directory)
    if is_renamed:
        shutil.rmtree(socket_directory)
        renamed_directory.rename(socket_directory)
    assert_guest_survives(cluster, process)
    assert result.returncode == 1 and "needs its own" in result.stderr, result.stderr


@pytest.mark.parametrize("is_restarting", [False, True])
def test_a_second_host_with_the_same_socket_directory_is_refused(make_cluster, tmp_path, is_restarting):
    cluster = start_cluster(make_cluster)
    process = start_guest(cluster)
    socket_directory = cluster.find_socket_directory("host-0")
    if is_restarting:
        cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    result = run_second_host(tmp_path / "second", socket_directory)
    assert_guest_survives(cluster, process)
    assert result.returncode == 1 and "needs its own" in result.stderr, result.stderr


def test_a_start_that_fails_on_one_shard_leaves_the_guests_to_the_next(make_cluster):
    cluster = start_cluster(make_cluster)
    process = start_guest(cluster)
    arguments, socket_directory = cluster.read_arguments("host-0"), cluster.find_socket_directory("host-0")
    cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    for shard_index in range(2):
        obstacle = socket_directory / f"nbd-{shard_index}.sock"
        obstacle.mkdir()
        assert obstacle.name in run_program("timeout", 30, *arguments, exit_code=1).stderr
        obstacle.rmdir()
    assert_guest_survives(cluster, process)


def test_a_stop_does_not_wait_for_the_adoption_of_a_guest(make_cluster):
    cluster = start_cluster(make_cluster)
    process = start_guest(cluster)
    cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    with contextlib.ExitStack() as connections:
        def open_connection():
            connection = connections.enter_context(socket.socket(socket.AF_UNIX))
            connection.settimeout(60)
            return connection

        # QEMU accepts one client. With a full backlog, the connection of the next daemon waits.
        client = open_connection()
        client.connect(str(process.directory / "qmp"))
        assert client.recv(1)
        while open_connection().connect_ex(str(process.directory / "qmp")) == 0:
            pass
        cluster.start()
        cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    assert_guest_survives(cluster, process)


def test_sighup_does_not_end_a_host(make_cluster):
    # Under nohup, the daemons would inherit an ignored SIGHUP.
    cluster = make_cluster()
    cluster.command[:0] = ["env", "--default-signal=HUP"]
    cluster.start("--hosts", 1, "--host-option", "max-dirty-age=1h")
    export = connect_to_export(cluster.attach_new_disk("data"))
    export.pwrite(b"a" * 4096, 0)
    cluster.signal_nodes(signal.SIGHUP, "host-0")
    export.flush()
    assert export.pread(4096, 0) == b"a" * 4096


def test_a_shutdown_that_failed_does_not_press_the_power_button_later(make_cluster):
    cluster = start_cluster(make_cluster)
    process = start_guest(cluster)
    monitor = process.connect_monitor()
    os.kill(process.pid, signal.SIGSTOP)
    wait_until(lambda: is_process_stopped(process.pid), "QEMU has stopped")
    cluster.expect_error("vm", "shutdown", "idle")
    os.kill(process.pid, signal.SIGCONT)
    # QEMU answers in order, so each of these follows one more of the host's delayed commands.
    for _ in range(3):
        wait_until(lambda: cluster.run_json("vm", "show", "idle")["state"] == "running", "QEMU answers")
        cluster.wait_for_success("vm", "console", "idle")
    assert "POWERDOWN" not in monitor.list_event_names()
    cluster.run_json("vm", "shutdown", "idle")
    monitor.wait_for_event("POWERDOWN")


def test_a_stalled_directory_blocks_no_migration_and_no_disk(mounted_host):
    cluster, file_system = mounted_host
    start_guest(cluster)
    export = connect_to_export(cluster.attach_new_disk("data"))
    with file_system.stall_writes():
        migrate_guest(cluster)
        wait_until(lambda: [process.get_host() for process in list_qemu_processes(cluster)] == ["host-1"],
                   "the source's QEMU has exited")
        write_flushed_data(export, 4096)
    assert cluster.run_json("vm", "show", "idle")["restart_count"] == 0


def is_blocked_in_unlink(pid):
    for path in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):
            if (path / "syscall").read_text().split()[0] in UNLINK_SYSTEM_CALL_NUMBERS:
                return True
    return False


def test_a_stalled_directory_blocks_no_disk_while_a_domain_gets_one_or_stops(mounted_libvirt_host,
                                                                             scratch_directory):
    cluster, file_system = mounted_libvirt_host
    guest = DomainGuest.start_on_file(cluster, scratch_directory)
    guest.adopt()
    export = connect_to_export(cluster.attach_new_disk("data"))
    cluster.run_json("disk", "create", "added", "--size", "1M")
    host_pid = cluster.get_daemon_pid("host-0")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        # The first disk makes the host remove a file, and start the supervisor.
        with file_system.stall_writes():
            addition = executor.submit(cluster.run_json, "vm", "attach-disk", "linux", "added")
            wait_until(lambda: is_blocked_in_unlink(host_pid), "a thread of the host waits for the directory")
            write_flushed_data(export, 4096)
            assert not addition.done()
        addition.result()

    guest.move_file_into_handoff()
    with file_system.stall_writes():
        cluster.run_json("vm", "stop", "linux")
        wait_until(lambda: not guest.list_process_hosts(), "QEMU has exited")
        write_flushed_data(export, 4096)


def test_a_guest_that_version_0_1_suspended_is_refused_and_keeps_running(make_cluster):
    cluster = start_cluster(make_cluster)
    process = start_guest(cluster)
    arguments = cluster.read_arguments("host-0")
    path = Path(dict(argument.partition("=")[::2] for argument in arguments)["--data-dir"]) / "clean-stop"
    cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    record = path.read_bytes()
    # Renumbers CleanStop.settings, which starts with the boot ID, from 3 to the unknown field 14.
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_bytes().strip()
    path.write_bytes(re.sub(rb"\x1a(?=[\x80-\xff]?[\0-\x7f]\n\$" + boot_id + b")", b"\x72", record))
    assert "upgrade to 0.2.0 first" in run_program("timeout", 30, *arguments, exit_code=1).stderr
    path.write_bytes(record)
    assert_guest_survives(cluster, process)


def test_a_host_without_a_free_inode_can_be_drained(mounted_host):
    cluster, file_system = mounted_host
    start_guest(cluster)
    with pytest.raises(OSError) as error:
        for index in itertools.count():
            (file_system.path / f"filler-{index}").touch()
    assert error.value.errno == errno.ENOSPC
    migrate_guest(cluster)
