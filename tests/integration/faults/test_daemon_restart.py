"""Guests, attached disks and their unflushed writes survive a crash, a hang and a reload of the daemon."""

import os
import random
import resource
import shutil
import signal
from pathlib import Path

import pytest

from harness.cluster import LONG_HANDOFF_LIMITS, is_process_stopped
from harness.domain import DomainGuest, create_file_disk, format_handoff_disk, start_libvirt_cluster
from harness.nbd_client import MIB, connect_to_export
from harness.polling import wait_until
from harness.programs import get_program_path, run_program
from harness.qemu import QemuGuest, list_qemu_processes, start_qemu_cluster

NO_WRITEBACK = ("--host-option", "max-dirty-age=1h")
UNFLUSHED_LOAD = {"requests_per_second": 500, "flush_interval": "never", "working_set": "4M"}


def start_cluster(make_cluster, *arguments, **run_options):
    return make_cluster().start("--hosts", 2, *NO_WRITEBACK, *arguments, **run_options)


def write_unflushed_data(cluster, base=None):
    """Returns the attachment of a new disk on host-0, and the contents of its first MiB."""
    attachment = cluster.attach_new_disk("data", base=base)
    contents = random.randbytes(MIB)
    connect_to_export(attachment).pwrite(contents, 0)
    return attachment, contents


def reload_daemon(cluster, exit_code=0):
    return run_program(get_program_path("handoff-host"), "reload", cluster.get_nodes()["host-0"]["pid"],
                       exit_code=exit_code)


def assert_one_verified_boot(cluster, name):
    cluster.wait_for_success("vm", "console", name)
    cluster.wait_for_requests(name)
    assert cluster.run_json("vm", "stop", name)["restart_count"] == 0
    assert cluster.check_history()["boot_count"] == 1


def wait_for_outcome(cluster, migration_id):
    def get_outcome():
        outcome = cluster.run_json("migration", "show", migration_id)["outcome"]
        return outcome != "pending" and outcome

    return wait_until(get_outcome, "the migration ends")


@pytest.mark.parametrize("signal_number, expected_cause",
                         [(signal.SIGKILL, "signal 9 (SIGKILL)"), (signal.SIGSTOP, "did not respond")],
                         ids=["killed", "hung"])
def test_a_crash_loses_no_guest_and_no_write_and_is_reported(make_cluster, signal_number, expected_cause):
    cluster = start_cluster(make_cluster)
    cluster.create_workload_vm("web", disk_count=2, **UNFLUSHED_LOAD)
    attachment, contents = write_unflushed_data(cluster)
    before = cluster.get_nodes()["host-0"]
    cluster.crash_daemon("host-0", signal_number)

    assert connect_to_export(attachment).pread(MIB, 0) == contents
    after = cluster.get_nodes()["host-0"]
    assert after["pid"] == before["pid"] and after["daemon_pid"] not in (None, before["daemon_pid"])
    host = cluster.run_json("host", "show", "host-0")
    assert host["crash_count"] == 1 and expected_cause in host["last_crash"]
    assert "\nhandoff_host_daemon_crashes_total 1\n" in cluster.read_metrics("host-0")
    assert_one_verified_boot(cluster, "web")


def test_the_next_daemon_needs_no_controller_and_a_stop_flushes_what_it_has_recovered(make_cluster):
    cluster = start_cluster(make_cluster)
    cluster.expected_crash_signals.add(signal.SIGKILL)
    attachment, contents = write_unflushed_data(cluster)
    host = cluster.get_nodes()["host-0"]
    cluster.kill_nodes("controller-0")
    os.kill(host["daemon_pid"], signal.SIGKILL)
    wait_until(lambda: host["daemon_pid"] not in cluster.list_pids(), "the daemon has exited")
    assert connect_to_export(attachment).pread(MIB, 0) == contents

    cluster.start()
    os.kill(cluster.get_daemon_pid("host-0"), signal.SIGKILL)
    os.kill(host["pid"], signal.SIGTERM)
    wait_until(lambda: host["pid"] not in cluster.list_pids(), "the launcher has exited")
    cluster.start()
    assert connect_to_export(attachment).pread(MIB, 0) == contents


def test_the_next_daemon_discards_a_disk_that_another_host_has_taken_over(make_cluster):
    cluster = start_cluster(make_cluster)
    cluster.expected_crash_signals.add(signal.SIGKILL)
    write_unflushed_data(cluster)
    host = cluster.get_nodes()["host-0"]
    os.kill(host["pid"], signal.SIGSTOP)
    wait_until(lambda: is_process_stopped(host["daemon_pid"]), "the daemon has followed its launcher")
    os.kill(host["daemon_pid"], signal.SIGKILL)
    export = connect_to_export(cluster.run_json("disk", "attach", "data", "--host", "host-1", "--takeover"))
    export.pwrite(b"b" * 4096, 0)
    os.kill(host["pid"], signal.SIGCONT)
    wait_until(lambda: "host host-1 took over" in (cluster.directory / "logs/host-0.log").read_text(),
               "the next daemon has noticed the takeover")

    cluster.run_json("disk", "detach", "data")
    export = connect_to_export(cluster.run_json("disk", "attach", "data", "--host", "host-0"))
    assert export.pread(MIB, 0) == (b"b" * 4096).ljust(MIB, b"\0")


def test_the_end_of_the_launcher_ends_an_adopted_guest(make_cluster):
    cluster = start_cluster(make_cluster)
    other_pids = cluster.list_pids()
    cluster.create_workload_vm("web")
    [guest_pid] = cluster.list_pids() - other_pids
    cluster.crash_daemon("host-0")
    assert guest_pid in cluster.list_pids()
    cluster.kill_nodes("host-0")
    wait_until(lambda: guest_pid not in cluster.list_pids(), "the guest's process has ended")


# An empty file behaves like `true`, because the shell executes it.
@pytest.mark.parametrize(("broken_program", "exit_code"), [("false", 1), ("true", 0)])
def test_a_reload_neither_flushes_nor_loses_the_cache_and_survives_a_broken_program(
        make_cluster, tmp_path, broken_program, exit_code):
    directory = tmp_path / "bin"
    directory.mkdir()
    for path in get_program_path("handoff").parent.iterdir():
        (directory / path.name).symlink_to(path)
    # `cluster up` starts the daemons that are beside the real file.
    (directory / "handoff").unlink()
    cluster = make_cluster()
    cluster.command[0] = shutil.copy(get_program_path("handoff"), directory)
    cluster.start("--hosts", 1, *NO_WRITEBACK)
    image = random.randbytes(4 * MIB)
    cluster.import_image("base", image)
    attachment, contents = write_unflushed_data(cluster, base="base")
    contents += image[MIB:]
    assert connect_to_export(attachment).pread(4 * MIB, 0) == contents

    def assert_cache_is_kept():
        assert connect_to_export(attachment).pread(4 * MIB, 0) == contents
        assert cluster.get_host_stats("host-0")["storage_read_bytes"] == 0

    host = cluster.get_nodes()["host-0"]
    daemon_pid = host["daemon_pid"]
    # No flush could succeed meanwhile.
    storage_pids = cluster.signal_nodes(signal.SIGSTOP, "storage-0", "storage-1")
    run_program(get_program_path("handoff-host"), "reload", host["pid"])
    for pid in storage_pids:
        os.kill(pid, signal.SIGCONT)
    assert cluster.get_daemon_pid("host-0") != daemon_pid
    assert_cache_is_kept()
    wait_until(lambda: cluster.get_nodes()["host-0"]["state"] == "up", "the controller knows the new daemon")
    assert cluster.run_json("host", "show", "host-0")["crash_count"] == 0

    cluster.expected_crash_exit_codes.add(exit_code)
    program = directory / "handoff-host"
    program.unlink()
    program.symlink_to(shutil.which(broken_program))
    assert "the previous one was started again" in reload_daemon(cluster, exit_code=1).stderr
    assert_cache_is_kept()
    cluster.crash_daemon("host-0")
    assert Path(f"/proc/{cluster.get_daemon_pid('host-0')}/comm").read_text() == "handoff-host\n"
    program.unlink()
    program.symlink_to(get_program_path("handoff-host"))
    assert_cache_is_kept()
    Path(cluster.command[0]).unlink()
    cluster.command[0] = get_program_path("handoff")


def test_a_reload_refuses_a_process_that_is_no_launcher():
    result = run_program(get_program_path("handoff-host"), "reload", os.getpid(), exit_code=1)
    assert "is not the launcher" in result.stderr


def test_a_crash_of_any_daemon_logs_its_stack_and_writes_no_core_dump(make_cluster):
    pattern = Path("/proc/sys/kernel/core_pattern").read_text()
    hard_limit = resource.getrlimit(resource.RLIMIT_CORE)[1]
    if not pattern.startswith("core") or hard_limit != resource.RLIM_INFINITY:
        pytest.skip("the kernel does not write core dumps to the working directory")
    cluster = make_cluster()
    cluster.directory.mkdir(mode=0o700)
    cluster.command[:0] = ["env", "--chdir", cluster.directory, "prlimit", "--core=unlimited"]
    cluster.start("--hosts", 1, *NO_WRITEBACK)
    export = connect_to_export(cluster.attach_new_disk("data"))
    export.pwrite(random.randbytes(MIB), 0)
    export.flush()
    cluster.crash_daemon("host-0", signal.SIGABRT)
    cluster.kill_nodes("storage-0", "controller-0", signal_number=signal.SIGABRT)
    assert not list(cluster.directory.glob("core*"))
    for name in ["host-0", "storage-0", "controller-0"]:
        assert "the stack of its thread" in (cluster.directory / f"logs/{name}.log").read_text()


@pytest.mark.parametrize("host", ["host-0", "host-1"], ids=["source", "destination"])
def test_a_crash_in_each_phase_leaves_one_running_guest(make_cluster, host):
    cluster = start_cluster(make_cluster)
    cluster.create_workload_vm("web", **UNFLUSHED_LOAD)
    for phase in ["converge", "release", "commit"]:
        migration_id = cluster.run_json(
            "vm", "migrate", "web", "--to", "host-1", "--no-wait", *LONG_HANDOFF_LIMITS,
            "--hold-phase", phase, "--hold-duration", "5m")["id"]
        wait_until(lambda: cluster.run_json("migration", "show", migration_id)["phase"] == phase,
                   f"the phase is {phase}")
        cluster.crash_daemon(host)
        if host == "host-1":
            cluster.run_json("migration", "cancel", migration_id, exit_code=None)
        assert wait_for_outcome(cluster, migration_id) in ("aborted", "cancelled")
        cluster.wait_for_success("vm", "console", "web")
        cluster.wait_for_requests("web")
    assert cluster.run_json("vm", "migrate", "web", *LONG_HANDOFF_LIMITS)["outcome"] == "completed"
    cluster.crash_daemon("host-1")
    assert_one_verified_boot(cluster, "web")


def crash_source_of_guest(guest):
    """Crashes the daemon of host-0 while the guest runs, and while a handoff has stopped it."""
    process = guest.find_process("host-0")
    guest.cluster.crash_daemon("host-0")
    guest.wait_for_progress()
    migration_id = guest.hold_migration("host-1", "commit", "5m")
    guest.cluster.crash_daemon("host-0")
    guest.wait_for_outcome(migration_id, "aborted")
    guest.assert_runs_only_on("host-0")
    assert guest.find_process("host-0") == process
    guest.migrate_to("host-1")
    guest.cluster.crash_daemon("host-1")
    guest.assert_runs_only_on("host-1")


def test_a_qemu_guest_survives_crashes_but_not_its_launcher(make_cluster):
    cluster = start_qemu_cluster(make_cluster())
    guest = QemuGuest(cluster)
    crash_source_of_guest(guest)
    [process] = list_qemu_processes(cluster)
    cluster.kill_nodes("host-1")
    wait_until(lambda: process not in list_qemu_processes(cluster), "the guest's process has ended")


def test_an_adopted_domain_survives_crashes_and_a_reload(make_cluster, make_libvirtd, scratch_directory):
    libvirtds = [make_libvirtd(f"host-{index}").start() for index in (0, 1)]
    cluster = start_libvirt_cluster(make_cluster(), libvirtds)
    guest = DomainGuest.start_on_handoff_disks(cluster, scratch_directory)
    reload_daemon(cluster)
    guest.wait_for_progress()
    crash_source_of_guest(guest)

    guest.run_virsh("host-1", "suspend", "linux")
    migration_id = guest.hold_migration("host-0", "commit", "5m")
    cluster.crash_daemon("host-1")
    guest.wait_for_outcome(migration_id, "aborted")
    query = ("qemu-monitor-command", "linux", "--hmp", "info status")
    wait_until(lambda: guest.run_virsh("host-1", *query).strip() == "VM status: paused",
               "the host has restored the client's pause")


def test_a_crash_in_a_handoff_leaves_no_domain_stopped_with_a_closed_qcow2_image(make_cluster, make_libvirtd,
                                                                                 scratch_directory):
    libvirtds = [make_libvirtd(f"host-{index}").start() for index in (0, 1)]
    cluster = start_libvirt_cluster(make_cluster(), libvirtds)
    create_file_disk(scratch_directory / "root.qcow2", "vdb")
    cluster.import_image("qcow2", (scratch_directory / "root.qcow2").read_bytes())
    cluster.run_json("disk", "create", "raw", "--size", "1G")
    cluster.run_json("disk", "create", "root", "--size", "1G", "--base", "qcow2")
    qcow2_disk = format_handoff_disk("root", "vdb").replace("type='raw'", "type='qcow2'")
    guest = DomainGuest(cluster, scratch_directory, format_handoff_disk("raw", "vda") + qcow2_disk)
    guest.adopt()
    cluster.run_json("vm", "start", "linux", "--host", "host-0")
    guest.wait_for_boot()
    migration_id = guest.hold_migration("host-1", "commit", "5m")
    cluster.crash_daemon("host-0")
    guest.wait_for_outcome(migration_id, "aborted")
    guest.assert_runs_only_on("host-0")

    # After a failed `virsh migrate`, libvirt sends cont without waiting for a daemon. Before libvirt 9.2,
    # that closes the image, and the VM must restart.
    host = cluster.get_nodes()["host-0"]
    guest.hold_migration("host-1", "commit", "5m")
    cluster.signal_nodes(signal.SIGSTOP, "host-0")
    os.kill(host["daemon_pid"], signal.SIGKILL)
    run_program("timeout", "1", "virsh", "--connect", libvirtds[0].uri, "qemu-monitor-command", "linux",
                "--hmp", "cont", exit_code=None)
    synced_version = guest.read_status()["synced_version"]
    os.kill(host["pid"], signal.SIGCONT)
    wait_until(lambda: guest.read_status()["synced_version"] > synced_version, "the guest flushes again")


def test_a_crash_directly_after_a_boot_restarts_a_domain_that_reports_disk_errors(make_cluster, make_libvirtd,
                                                                                  scratch_directory):
    libvirtd = make_libvirtd("host-0").start()
    cluster = start_libvirt_cluster(make_cluster(), [libvirtd])
    cluster.expected_crash_signals.add(signal.SIGKILL)
    cluster.run_json("disk", "create", "root", "--size", "128M", "--base", "base")
    disk = format_handoff_disk("root", "vda").replace("cache=", "error_policy='report' cache=")
    DomainGuest(cluster, scratch_directory, disk).adopt()
    daemon_pid = cluster.get_daemon_pid("host-0")
    cluster.run_json("vm", "start", "linux")
    [qemu_pid] = libvirtd.list_qemu_pids()
    os.kill(daemon_pid, signal.SIGKILL)
    wait_until(lambda: set(libvirtd.list_qemu_pids()) - {qemu_pid}, "the VM has restarted")
