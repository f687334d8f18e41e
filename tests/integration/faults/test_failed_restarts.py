"""A daemon that cannot start, or cannot record its groups, costs no guest and no acknowledged write."""

import contextlib
import fcntl
import os
import random
import resource
import shutil
import signal
import socket
import subprocess
from pathlib import Path

import pytest

from harness.cluster import is_process_stopped
from harness.domain import DomainGuest, start_libvirt_cluster
from harness.nbd_client import MIB, connect_to_export
from harness.polling import wait_until
from harness.programs import get_program_path, run_program
from harness.qemu import OBSERVED_QEMU, list_qemu_processes


def start_cluster(make_cluster, *arguments, host_count=1):
    return make_cluster().start("--hosts", host_count, "--host-option", "max-dirty-age=1h", *arguments)


def write_unflushed_data(cluster):
    """Returns a function that asserts that the export still has the data."""
    attachment = cluster.attach_new_disk("data")
    contents = random.randbytes(MIB)
    connect_to_export(attachment).pwrite(contents, 0)

    def assert_data_is_kept():
        assert connect_to_export(attachment).pread(MIB, 0) == contents

    return assert_data_is_kept


def reload_daemon(launcher_pid, exit_code=0):
    return run_program(get_program_path("handoff-host"), "reload", launcher_pid, exit_code=exit_code)


def read_host_log(cluster):
    return (cluster.directory / "logs/host-0.log").read_text()


def test_a_failing_record_store_refuses_a_reload_and_keeps_the_last_record(make_cluster):
    cluster = start_cluster(make_cluster)
    assert_data_is_kept = write_unflushed_data(cluster)
    host = cluster.get_nodes()["host-0"]
    # The groups' records are beyond this offset.
    resource.prlimit(host["daemon_pid"], resource.RLIMIT_FSIZE, (128 * MIB, 128 * MIB))
    for _ in range(2):
        assert "cannot write to the record store" in reload_daemon(host["pid"], exit_code=1).stderr
    wait_until(lambda: "cannot refresh" in read_host_log(cluster), "a periodic refresh has failed")
    assert cluster.get_daemon_pid("host-0") == host["daemon_pid"]
    cluster.crash_daemon("host-0")
    assert_data_is_kept()
    reload_daemon(host["pid"])
    assert_data_is_kept()


@pytest.fixture
def config_path(tmp_path):
    path = tmp_path / "host.toml"
    path.write_text('cache_size = "64M"')
    return path


def start_configured_cluster(make_cluster, config_path):
    cluster = start_cluster(make_cluster, "--host-option", f"config={config_path}")
    cluster.expected_crash_exit_codes |= {1, 2}
    return cluster


def get_cache_size(cluster):
    return cluster.wait_for_success("host", "stats", "host-0")["capacity_bytes"]


def test_only_a_reload_reads_the_config_file(make_cluster, config_path):
    cluster = start_configured_cluster(make_cluster, config_path)
    assert_data_is_kept = write_unflushed_data(cluster)
    for text in ["shards = 4", 'cache_size = "128M"']:
        config_path.write_text(text)
        cluster.crash_daemon("host-0")
        assert_data_is_kept()
        assert get_cache_size(cluster) == 64 * MIB
    reload_daemon(cluster.get_nodes()["host-0"]["pid"])
    config_path.unlink()
    cluster.crash_daemon("host-0")
    assert get_cache_size(cluster) == 128 * MIB
    assert_data_is_kept()


@pytest.mark.parametrize("text", ["syntax error", "shards = 4", 'migration_address = "192.0.2.1:7500"'],
                         ids=["syntax", "shards", "address"])
def test_a_failed_reload_returns_to_the_previous_config_without_a_controller(make_cluster, config_path, text):
    cluster = start_configured_cluster(make_cluster, config_path)
    assert_data_is_kept = write_unflushed_data(cluster)
    launcher_pid = cluster.get_nodes()["host-0"]["pid"]
    # A link keeps a socket's inode from being reused.
    directory = cluster.find_socket_directory("host-0")
    links = {path: path.with_suffix(".link") for path in directory.glob("nbd-*")}
    for path, link in links.items():
        os.link(path, link)
    cluster.kill_nodes("controller-0")
    config_path.write_text(text)
    assert "the previous one was started again" in reload_daemon(launcher_pid, exit_code=1).stderr
    assert_data_is_kept()
    assert links and all(path.samefile(link) for path, link in links.items())


def test_a_reload_in_the_backoff_of_a_crash_loop_applies_the_config(make_cluster, config_path):
    cluster = start_configured_cluster(make_cluster, config_path)
    launcher_pid = cluster.get_nodes()["host-0"]["pid"]
    obstacle = cluster.find_socket_directory("host-0") / "nbd-0.sock"
    obstacle.unlink()
    obstacle.mkdir()
    assert "keeps restarting it" in reload_daemon(launcher_pid, exit_code=1).stderr
    backoff_count = read_host_log(cluster).count("delay=1s")
    wait_until(lambda: read_host_log(cluster).count("delay=1s") > backoff_count, "a backoff starts")
    config_path.write_text('cache_size = "128M"')
    obstacle.rmdir()
    reload_daemon(launcher_pid)
    assert get_cache_size(cluster) == 128 * MIB


def test_a_crash_keeps_the_certificate_that_the_daemon_has_accepted(make_cluster):
    cluster = start_cluster(make_cluster)
    assert_data_is_kept = write_unflushed_data(cluster)
    directory = cluster.directory / "tls"
    # The first file no longer matches the key, and the second pair names another node.
    for suffix in ["crt", "key"]:
        shutil.copy(directory / f"storage/storage-0.{suffix}", directory / f"host/host-0.{suffix}")
        cluster.crash_daemon("host-0")
        assert_data_is_kept()


def start_idle_guest(cluster):
    """Returns the QemuProcess of the new VM "idle", which stays in its firmware."""
    cluster.run_json("disk", "create", "root", "--size", "1M")
    cluster.run_json("vm", "create", "idle", "--host", "host-0", "--disk", "root", "--driver", "qemu",
                     "--memory", "16M")
    [process] = list_qemu_processes(cluster)
    return process


def find_daemon_pid(launcher_pid):
    """Unlike `cluster status`, it waits for no node."""
    return int(Path(f"/proc/{launcher_pid}/task/{launcher_pid}/children").read_text())


def crash_daemon(cluster, launcher_pid):
    cluster.expected_crash_signals.add(signal.SIGKILL)
    start_count = read_host_log(cluster).count("host started")
    os.kill(find_daemon_pid(launcher_pid), signal.SIGKILL)
    wait_until(lambda: read_host_log(cluster).count("host started") > start_count, "a new daemon has started")


def test_the_first_daemon_may_crash_as_soon_as_it_serves(make_cluster):
    cluster = start_cluster(make_cluster, "--host-option", f"qemu-program={OBSERVED_QEMU}")
    cluster.expected_crash_signals.add(signal.SIGKILL)
    process = start_idle_guest(cluster)
    attachment = cluster.attach_new_disk("data")
    arguments, host = cluster.read_arguments("host-0"), cluster.get_nodes()["host-0"]
    cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    with contextlib.ExitStack() as cleanup:
        # The daemon reads this file after the adoption. A lease blocks its open, and causes SIGIO.
        cleanup.callback(signal.signal, signal.SIGIO, signal.signal(signal.SIGIO, signal.SIG_IGN))
        file = cleanup.enter_context(open(Path(host["data_dir"]) / "incarnations"))
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        launcher = cleanup.enter_context(subprocess.Popen(arguments))
        cleanup.callback(launcher.kill)
        wait_until(lambda: fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK, "the daemon opens the file")
        contents = random.randbytes(MIB)
        connect_to_export(attachment).pwrite(contents, 0)
        daemon_pid = find_daemon_pid(launcher.pid)
        os.kill(daemon_pid, signal.SIGKILL)
        file.close()
        wait_until(lambda: not Path(f"/proc/{daemon_pid}").exists(), "the daemon has exited")
        assert connect_to_export(attachment).pread(MIB, 0) == contents
        cluster.wait_for_success("vm", "console", "idle")
        assert list_qemu_processes(cluster) == [process]


def crash_repeatedly_in_outage(cluster, guest_pid):
    """Fills the monitor's backlog with the connections of dead daemons."""
    launcher_pid = cluster.get_nodes()["host-0"]["pid"]
    pids = cluster.signal_nodes(signal.SIGSTOP, "storage-0", "storage-1", "controller-0")
    wait_until(lambda: is_process_stopped(guest_pid), "the supervisor stops the guest")
    for _ in range(5):
        crash_daemon(cluster, launcher_pid)
    assert is_process_stopped(guest_pid)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)


def test_a_stopped_guest_survives_any_number_of_daemons(make_cluster):
    cluster = start_cluster(make_cluster, "--host-option", f"qemu-program={OBSERVED_QEMU}")
    process = start_idle_guest(cluster)
    crash_repeatedly_in_outage(cluster, process.pid)
    cluster.wait_for_success("vm", "console", "idle")
    assert list_qemu_processes(cluster) == [process] and not is_process_stopped(process.pid)


def test_a_stopped_domain_survives_any_number_of_daemons(make_cluster, make_libvirtd, scratch_directory):
    libvirtd = make_libvirtd("host-0").start()
    cluster = start_libvirt_cluster(make_cluster(), [libvirtd])
    guest = DomainGuest.start_on_handoff_disks(cluster, scratch_directory)
    [pid] = libvirtd.list_qemu_pids()
    crash_repeatedly_in_outage(cluster, pid)
    wait_until(lambda: not is_process_stopped(pid), "the guest is continued or has ended")
    assert list(libvirtd.list_qemu_pids()) == [pid]
    guest.wait_for_progress()


def test_a_stopped_guest_that_cannot_be_adopted_is_killed_after_its_takeover(make_cluster):
    cluster = start_cluster(make_cluster, "--host-option", f"qemu-program={OBSERVED_QEMU}", host_count=3)
    process = start_idle_guest(cluster)
    with contextlib.ExitStack() as connections:
        host = cluster.get_nodes()["host-0"]
        cluster.signal_nodes(signal.SIGSTOP, "host-0")
        wait_until(lambda: len(list_qemu_processes(cluster)) == 2, "the replacement starts")
        for _ in range(4):
            connection = connections.enter_context(socket.socket(socket.AF_UNIX))
            connection.setblocking(False)
            connection.connect_ex(str(process.directory / "qmp"))
        cluster.expected_crash_signals.add(signal.SIGKILL)
        os.kill(host["daemon_pid"], signal.SIGKILL)
        os.kill(host["pid"], signal.SIGCONT)
        wait_until(lambda: process not in list_qemu_processes(cluster), "the old guest is killed")


def test_a_reload_with_another_libvirt_uri_fails_and_leaves_the_domain_running(
        make_cluster, make_libvirtd, scratch_directory, config_path):
    libvirtd = make_libvirtd("host-0").start()
    cluster = start_libvirt_cluster(make_cluster(), [libvirtd])
    cluster.expected_crash_exit_codes.add(1)
    config_path.write_text(f'libvirt_uri = "{libvirtd.uri}"')
    cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    cluster.start("--node-option", "host-0:libvirt-uri=", "--host-option", f"config={config_path}")
    guest = DomainGuest.start_on_file(cluster, scratch_directory)
    guest.adopt()
    guest.move_file_into_handoff()
    pids = libvirtd.list_qemu_pids()
    config_path.write_text("")
    reload_daemon(cluster.get_nodes()["host-0"]["pid"], exit_code=1)
    assert "a reload cannot change libvirt_uri" in read_host_log(cluster)
    guest.wait_for_progress()
    assert libvirtd.list_qemu_pids() == pids
