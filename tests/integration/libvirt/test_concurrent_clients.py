"""Clients of libvirt that change an adopted domain while handoff moves or restarts it."""

import os
import signal
from xml.etree import ElementTree

import pytest

from harness.polling import wait_until
from harness.programs import run_program
from harness.virsh_migration import VirshGuest, start_virsh_cluster


@pytest.fixture
def guest(make_cluster, make_libvirtd, tmp_path):
    guest = VirshGuest.start_on_file(start_virsh_cluster(make_cluster(), make_libvirtd), tmp_path)
    guest.adopt()
    guest.move_file_into_handoff()
    return guest


def run_during_memory_copy(guest, action):
    """Returns the reason why the migration to host-1 aborted."""
    def run_monitor_command(command):
        return guest.run_virsh("host-0", "qemu-monitor-command", "linux", "--hmp", command)

    run_monitor_command("migrate_set_parameter max-bandwidth 1M")
    migration_id = guest.start_migration("host-1", pause_deadline="2s")
    wait_until(lambda: "active" in run_monitor_command("info migrate"), "QEMU copies the RAM")
    action()
    run_monitor_command("migrate_set_parameter max-bandwidth 10G")
    reason = guest.wait_for_outcome(migration_id, "aborted")["reason"]
    guest.assert_runs_only_on("host-0")
    return reason


def create_snapshot(guest, *arguments, **run_options):
    command = ["snapshot-create-as", "linux", "--disk-only", "--no-metadata", *arguments,
               "--diskspec", f"vda,file={guest.directory}/overlay.qcow2"]
    return guest.source.run_virsh(*command, **run_options)


def test_a_migration_aborts_after_a_resume_of_its_destination_or_a_snapshot(guest):
    run_during_memory_copy(guest, lambda: guest.run_virsh("host-1", "resume", "linux", exit_code=None))
    assert ("host-1", True) not in [change[1:] for change in guest.list_run_state_changes()]
    run_during_memory_copy(guest, lambda: create_snapshot(guest))


def test_a_source_that_is_resumed_in_the_pause_does_not_run(guest):
    migration_id = guest.hold_migration("host-1", "commit", "2s")
    guest.run_virsh("host-0", "resume", "linux", exit_code=1)
    guest.wait_for_outcome(migration_id, "completed")
    guest.assert_runs_only_on("host-1")
    assert not guest.have_two_copies_run()

    guest.cluster.run_json("vm", "stop", "linux")
    wait_until(lambda: not guest.destination.list_domains(), "libvirt has noticed the stop")
    guest.run_virsh("host-1", "setmaxmem", "linux", "320M", "--config")
    guest.cluster.run_json("vm", "start", "linux", "--host", "host-0")
    assert "327680 KiB" in guest.run_virsh("host-0", "dominfo", "linux")


def test_restarts_of_the_host_respect_a_pause_and_a_snapshot_that_the_controller_missed(guest):
    cluster = guest.cluster
    guest.source.kill()
    pids = cluster.signal_nodes(signal.SIGTERM, "host-0")
    wait_until(lambda: "waits for libvirtd" in (cluster.directory / "logs/host-0.log").read_text(),
               "the daemon waits")
    guest.wait_for_progress()
    guest.source.start()
    wait_until(lambda: not pids & cluster.list_pids(), "the daemon has exited")
    cluster.start()
    guest.assert_runs_only_on("host-0")

    guest.run_virsh("host-0", "suspend", "linux")
    cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    cluster.start()
    wait_until(lambda: guest.get_vm()["state"] == "paused", "the new daemon has the paused guest")
    guest.run_virsh("host-0", "resume", "linux")
    guest.wait_for_progress()

    host_pid = cluster.get_nodes()["host-0"]["pid"]
    [controller_pid] = cluster.signal_nodes(signal.SIGSTOP, "controller-0")
    create_snapshot(guest)
    synced_version = guest.wait_for_progress()["synced_version"]
    os.kill(host_pid, signal.SIGKILL)
    os.kill(controller_pid, signal.SIGCONT)
    wait_until(lambda: "a file on host host-0" in guest.get_vm()["reason"] or guest.get_domain()["blockers"],
               "the controller refuses another host")
    assert not guest.destination.list_qemu_pids()
    cluster.start()
    assert guest.wait_for_boot()["recovered_version"] >= synced_version
    assert "overlay.qcow2" in guest.run_virsh("host-0", "domblklist", "linux")


def test_a_snapshot_into_an_existing_file_follows_the_commit_of_the_pin(guest):
    cluster = guest.cluster
    export_name = guest.run_virsh("host-0", "domblklist", "linux").split()[1]
    server = ElementTree.fromstring(guest.run_virsh("host-0", "dumpxml", "linux")).find(".//source/host")
    run_program("qemu-img", "create", "-f", "qcow2", "-u", "-F", "raw",
                "-b", f"nbd+unix:///{export_name}?socket={server.get('socket')}",
                guest.directory / "overlay.qcow2", "128M")

    hook_socket = cluster.find_socket_directory("host-0") / "libvirt-hook.sock"
    moved_socket = hook_socket.rename(hook_socket.with_name("moved.sock"))
    assert "did not pin domain linux" in create_snapshot(guest, "--reuse-external", exit_code=1).stderr
    assert guest.run_virsh("host-0", "domblklist", "linux").split()[1] == export_name
    # libvirt pauses the guest for a snapshot with memory, and must be able to resume it.
    snapshot = guest.source.run_virsh("snapshot-create-as", "linux", "--no-metadata", "--memspec",
                                      guest.directory / "memory", "--diskspec",
                                      f"vda,file={guest.directory}/unused.qcow2", exit_code=1)
    assert "did not pin domain linux" in snapshot.stderr or "canceled" in snapshot.stderr
    assert guest.source.list_domains("--state-running") == ["linux"]
    moved_socket.rename(hook_socket)

    # Without libvirtd, the host never reads the changed definition.
    host_pid = cluster.get_nodes()["host-0"]["pid"]
    create_snapshot(guest, "--reuse-external")
    guest.source.kill()
    guest.wait_for_progress()
    os.kill(host_pid, signal.SIGKILL)
    wait_until(lambda: "a file on host host-0" in guest.get_vm()["reason"] or guest.get_domain()["blockers"]
               or guest.destination.list_qemu_pids(), "the controller has decided about another host")
    assert not guest.destination.list_qemu_pids()
