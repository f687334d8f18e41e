"""Clients of libvirt that start, stop, save and reboot an adopted domain."""

import shutil
import signal

import pytest

from harness.polling import wait_until
from harness.virsh_migration import VirshGuest, start_virsh_cluster


@pytest.fixture
def cluster(make_cluster, make_libvirtd):
    return start_virsh_cluster(make_cluster(), make_libvirtd)


def assert_stops_without_restart(guest):
    def find_stopped_or_restarted_vm():
        vm = guest.get_vm()
        return (vm["state"] == "stopped" or vm["restart_count"] > 0) and vm

    assert wait_until(find_stopped_or_restarted_vm, "the exit is reported")["restart_count"] == 0
    wait_until(lambda: not guest.list_process_hosts(), "no QEMU process is left")


def test_a_domain_with_a_managed_save_image_is_neither_adopted_nor_booted(cluster, tmp_path):
    guest = VirshGuest.define_on_file(cluster, tmp_path)
    guest.source.run_virsh("start", "linux")
    guest.source.run_virsh("managedsave", "linux")
    assert "managed save image" in cluster.expect_error("vm", "adopt", "linux", "--host", "host-0")
    guest.source.run_virsh("managedsave-remove", "linux")
    guest.adopt()

    guest.source.run_virsh("start", "linux")
    guest.source.run_virsh("managedsave", "linux")
    assert "managed save image" in cluster.expect_error("vm", "start", "linux")
    assert not guest.list_process_hosts()
    guest.source.run_virsh("start", "linux")
    cluster.wait_for_success("vm", "start", "linux")
    guest.wait_for_boot()
    guest.assert_runs_on_source()


def test_a_stop_does_not_succeed_while_libvirt_runs_the_domain(cluster, tmp_path):
    guest = VirshGuest.define_on_file(cluster, tmp_path)
    guest.adopt()
    guest.source.run_virsh("start", "linux")
    for command in ("stop", "delete"):
        assert "without handoff" in cluster.expect_error("vm", command, "linux")
    wait_until(lambda: "without handoff" in guest.get_vm()["reason"], "the VM's reason names the domain")
    pids = guest.source.list_qemu_pids()
    cluster.run_json("vm", "start", "linux")
    assert guest.source.list_qemu_pids() == pids
    for _ in range(2):
        cluster.run_json("vm", "stop", "linux")
    assert_stops_without_restart(guest)


def test_virsh_reboot_resets_the_guest_and_virsh_shutdown_stops_it(cluster, tmp_path):
    guest = VirshGuest.start_on_handoff_disks(cluster, tmp_path, power_off=1)
    pids = guest.source.list_qemu_pids()
    guest.source.run_virsh("reboot", "linux")
    guest.wait_for_boot()
    guest.assert_runs_on_source()
    assert guest.source.list_qemu_pids() == pids
    guest.source.run_virsh("shutdown", "linux")
    assert_stops_without_restart(guest)


@pytest.mark.parametrize("version", [9, 11])
def test_virsh_reboot_does_not_need_the_daemon(make_cluster, make_libvirtd, tmp_path, version):
    cluster = start_virsh_cluster(make_cluster(), make_libvirtd, version=version)
    guest = VirshGuest.start_on_file(cluster, tmp_path, power_off=1)
    guest.adopt()
    pids = guest.source.list_qemu_pids()
    cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    guest.source.run_virsh("reboot", "linux")
    guest.wait_for_boot()
    assert guest.source.list_qemu_pids() == pids


def test_virsh_destroy_stops_the_vm_during_a_migration(cluster, tmp_path):
    guest = VirshGuest.start_on_handoff_disks(cluster, tmp_path)
    virsh = guest.start_migrate("--p2p", "--bandwidth", "1")
    wait_until(lambda: "Memory processed" in guest.run_virsh("host-0", "domjobinfo", "linux"),
               "libvirt copies the RAM")
    guest.source.run_virsh("destroy", "linux")
    assert "error" in virsh.communicate(timeout=120)[0]
    assert_stops_without_restart(guest)

    cluster.run_json("vm", "start", "linux", "--host", "host-0")
    guest.hold_migration("host-1", "commit", "5m")
    guest.source.run_virsh("destroy", "linux")
    assert_stops_without_restart(guest)


def test_virsh_destroy_stops_the_vm_during_a_restart_of_its_host(cluster, tmp_path):
    guest = VirshGuest.define_on_file(cluster, tmp_path)
    guest.adopt()
    cluster.run_json("vm", "start", "linux")
    cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    guest.source.run_virsh("destroy", "linux")
    cluster.start()
    assert_stops_without_restart(guest)


def restart_host_without_socket_directory(cluster, signal_number=signal.SIGTERM):
    socket_directory = cluster.find_socket_directory("host-0")
    cluster.kill_nodes("host-0", signal_number=signal_number)
    shutil.rmtree(socket_directory)
    cluster.start()


@pytest.mark.parametrize("is_booted_by_handoff", [False, True])
def test_a_domain_with_a_disk_is_killed_if_its_socket_directory_is_removed(cluster, tmp_path,
                                                                           is_booted_by_handoff):
    if is_booted_by_handoff:
        guest = VirshGuest.start_on_handoff_disks(cluster, tmp_path)
    else:
        guest = VirshGuest.start_on_file(cluster, tmp_path)
        guest.adopt()
        guest.move_file_into_handoff()
    [pid] = guest.source.list_qemu_pids()
    restart_host_without_socket_directory(cluster)
    wait_until(lambda: pid not in guest.source.list_qemu_pids() or guest.destination.list_qemu_pids(),
               "the guest is killed or restarted")
    assert pid not in guest.source.list_qemu_pids()
    guest.wait_for_boot()
    assert len(guest.list_process_hosts()) == 1


@pytest.mark.parametrize("state", ["graceful", "crash", "released"])
def test_a_domain_without_a_disk_survives_the_removal_of_its_socket_directory(cluster, tmp_path, state):
    guest = VirshGuest.define_on_file(cluster, tmp_path)
    guest.adopt()
    cluster.run_json("vm", "start", "linux", "--host", "host-0")
    guest.wait_for_boot()
    pids = guest.source.list_qemu_pids()
    if state == "released":
        cluster.run_json("vm", "release", "linux")
    restart_host_without_socket_directory(cluster, signal.SIGKILL if state == "crash" else signal.SIGTERM)
    guest.wait_for_progress()
    if state == "released":
        guest.adopt()
    cluster.run_json("disk", "create", "data", "--size", "1M")
    cluster.wait_for_success("vm", "attach-disk", "linux", "data", "--target", "vdb")
    guest.assert_runs_on_source()
    assert guest.source.list_qemu_pids() == pids


def test_a_start_uses_the_definition_that_an_offline_migration_has_moved(cluster, tmp_path):
    guest = VirshGuest.define_on_handoff_disks(cluster, tmp_path)
    guest.adopt()
    guest.source.run_virsh("migrate", "--offline", "--persistent", "--undefinesource", "linux",
                           guest.destination.uri)
    guest.destination.run_virsh("setmaxmem", "linux", "320M", "--config")
    cluster.run_json("vm", "start", "linux", "--host", "host-1")
    assert "327680 KiB" in guest.run_virsh("host-1", "dominfo", "linux")
