"""Tenants' operations beside faults and maintenance. faults/test_openstack_faults.py runs it in one cloud.

Each test undoes its fault, and deletes its instance.
"""

import signal

import pytest

from cloud import KERNEL_ARGUMENTS, Instance
from harness.api_proxy import hold_api_calls
from harness.cloud_operations import (cordon_host, create_boot_volume, delete_instance, delete_object,
                                      get_server_status, get_task_state, get_volume_status,
                                      interrupt_daemon, start_daemon, start_slow_migration, stop_daemon,
                                      wait_for_task_end)
from harness.timeouts import poll_condition, select_symptom_timeout, select_timeout
from hosts import STORAGE_NAMES
from processes import CONTROL_ADDRESS, Daemon, run_program, wait_until
from services import has_consumer

NO_GUEST = "no host runs the guest"
VOLUME_QUEUE = "cinder-volume.control@handoff"


@pytest.fixture
def instance(make_instance):
    return make_instance()


def list_names(cloud, noun):
    return [item["name"] for item in cloud.cluster.run_command(noun, "list")[f"{noun}s"]]


def get_vm_state(cloud, instance):
    return cloud.cluster.run_command("vm", "show", instance.domain_name)["state"]


def assert_guest_runs(request, instance):
    assert poll_condition(instance.list_process_hosts, select_timeout(request, 2)), NO_GUEST


@pytest.mark.known_bug("reboot_on_cordoned_host_stops_guest", NO_GUEST)
def test_a_guest_runs_after_a_reboot_on_a_cordoned_host(request, cloud, instance):
    with cordon_host(cloud, "host-0"):
        instance.run_action("reboot", {"type": "SOFT"})
        poll_condition(lambda: not get_task_state(instance), select_symptom_timeout(request, 30))
    wait_for_task_end(instance)
    assert_guest_runs(request, instance)


@pytest.mark.known_bug("failed_unshelve_locks_volumes", "handoff keeps the VM of a deleted instance")
def test_a_failed_unshelve_leaves_no_vm(request, cloud, instance):
    instance.run_action("shelve")
    instance.wait_for_status("SHELVED_OFFLOADED")
    with cordon_host(cloud, "host-1"):
        instance.run_action("unshelve", {"host": "host-1"})
        wait_for_task_end(instance)
    delete_instance(cloud, instance)
    assert poll_condition(lambda: instance.domain_name not in list_names(cloud, "vm"),
                          select_timeout(request, 2)), "handoff keeps the VM of a deleted instance"
    delete_object(cloud, "volume", instance.volume_id)


@pytest.mark.known_bug("attach_kills_started_guest", NO_GUEST)
def test_a_delayed_attachment_does_not_stop_a_guest_that_has_started_meanwhile(request, cloud, instance):
    def has_attachment_ended():
        return get_volume_status(cloud, volume_id) in ("in-use", "available")

    # The guest mounts its last disk.
    volume_id = cloud.create_volume(imageRef=cloud.image_id)
    instance.run_action("os-stop")
    instance.wait_for_status("SHUTOFF")
    with hold_api_calls(cloud, "host-0", "StopVm") as proxy:
        instance.call_nova("POST", "/os-volume_attachments", {"volumeAttachment": {"volumeId": volume_id}})
        wait_until(lambda: proxy.arrival.is_set() or has_attachment_ended(), "the attachment waits")
        instance.run_action("os-start")
        poll_condition(lambda: not get_task_state(instance), select_symptom_timeout(request))
        proxy.release.set()
        wait_until(has_attachment_ended, "the attachment has ended")
        wait_for_task_end(instance)
    assert_guest_runs(request, instance)
    instance.wait_for_boot()


@pytest.mark.known_bug("paused_instance_runs_after_daemon_restart", "Nova shows PAUSED, but the guest runs")
def test_an_instance_that_is_paused_during_a_restart_of_the_daemon_stays_paused(request, cloud, instance):
    with interrupt_daemon("host-0-handoff"):
        wait_until(lambda: "paused" in cloud.hosts["host-0"].run_virsh("domstate", instance.domain_name),
                   "the guest waits for its disk")
        instance.run_action("pause")
        poll_condition(lambda: not get_task_state(instance), select_symptom_timeout(request, 5))
    wait_for_task_end(instance)
    read_count = instance.read_status()["reads"]
    has_run = poll_condition(lambda: instance.read_status()["reads"] > read_count + 100,
                             select_symptom_timeout(request, 20))
    assert not (has_run and get_server_status(instance) == "PAUSED"), "Nova shows PAUSED, but the guest runs"


@pytest.mark.known_bug("extension_during_restart_blocks_drain", "the volume's status is error_extending")
def test_an_extension_waits_for_a_restart_of_the_daemon(request, cloud, instance):
    def has_extension_ended():
        return get_volume_status(cloud, instance.volume_id) != "extending"

    with interrupt_daemon("host-0-handoff"):
        cloud.call_cinder("POST", f"/volumes/{instance.volume_id}/action", {"os-extend": {"new_size": 2}})
        poll_condition(has_extension_ended, select_symptom_timeout(request, 3))
    wait_until(has_extension_ended, "the extension has ended")
    status = get_volume_status(cloud, instance.volume_id)
    assert status == "in-use", f"the volume's status is {status}"


@pytest.mark.known_bug("interrupted_clone_leaks_snapshot", "handoff keeps the snapshot of a deleted clone")
def test_a_crash_of_cinder_during_a_clone_leaves_no_snapshot(request, cloud, instance):
    def is_snapshot_pending():
        return "CreateSnapshot" in str(cloud.cluster.run_command("command", "list", "--pending"))

    start_slow_migration(cloud, instance, "host-1")
    body = {"volume": {"size": 1, "source_volid": instance.volume_id}}
    clone_id = cloud.call_cinder("POST", "/volumes", body)["volume"]["id"]
    wait_until(is_snapshot_pending, "the clone waits for the migration")
    with interrupt_daemon("cinder-volume", signal.SIGKILL):
        wait_until(lambda: not has_consumer(VOLUME_QUEUE), "cinder-volume is disconnected")
        cloud.hosts["host-0"].limit_memory_copy(False)
    instance.wait_for_migration("completed")
    instance.check_location("host-1")
    wait_until(lambda: not is_snapshot_pending(), "the snapshot has ended")
    wait_until(lambda: has_consumer(VOLUME_QUEUE), "cinder-volume has started")
    wait_until(lambda: get_volume_status(cloud, clone_id) != "creating", "the clone has ended")

    delete_instance(cloud, instance)
    for volume_id in (clone_id, instance.volume_id):
        delete_object(cloud, "volume", volume_id)
    assert poll_condition(lambda: not list_names(cloud, "snapshot"), select_timeout(request, 2)), (
        "handoff keeps the snapshot of a deleted clone")


@pytest.mark.known_bug("start_before_host_daemon_fails", NO_GUEST)
def test_a_guest_resumes_if_nova_starts_before_the_daemon(request, cloud, instance):
    def has_nova_started():
        return has_consumer("compute.host-0")

    host = cloud.hosts["host-0"]
    config_path = host.directory / "nova.conf"
    config = config_path.read_text()
    config_path.write_text(f"{config}\n[DEFAULT]\nresume_guests_state_on_host_boot = true\n")
    host.crash()
    host.boot()
    wait_until(lambda: get_vm_state(cloud, instance) == "stopped", "the controller knows of the reboot")
    wait_until(lambda: not has_nova_started(), "the previous nova-compute is disconnected")
    with interrupt_daemon("host-0-handoff", signal.SIGKILL):
        host.start_nova()
        wait_until(lambda: "Starting compute node" in host.nova.read_log(), "nova-compute initializes")
        poll_condition(has_nova_started, select_symptom_timeout(request, 20))
    host.nova.wait_until_ready(has_nova_started)
    config_path.write_text(config)
    assert_guest_runs(request, instance)


@pytest.mark.known_bug("openstack_client_ignores_new_leader", "Nova has not reached the added controller")
def test_nova_and_cinder_follow_the_leadership_to_an_added_controller(request, cloud, instance):
    directory = cloud.cluster.directory
    run_program("handoff", "cert", "issue", "--dir", directory / "tls",
                f"--controller=controller-1={CONTROL_ADDRESS}")
    options = cloud.cluster.list_daemon_options("controller", "controller-1", f"{CONTROL_ADDRESS}:7501")
    added = Daemon(directory, "controller-1", "handoff-controller", f"--api-listen={CONTROL_ADDRESS}:7500",
                   f"--etcd-endpoints={CONTROL_ADDRESS}:2379", *options)
    added.wait_until_ready(lambda: "controller-1" in str(cloud.cluster.run_command("cluster", "status")))
    try:
        with interrupt_daemon("controller-0"):
            added.wait_until_ready(lambda: "the catalog is writable" in added.read_log())
        wait_until(lambda: cloud.cluster.run_command("host", "show", "host-0")["is_fresh"], "host-0 reports")
        instance.run_action("reboot", {"type": "HARD"})
        assert poll_condition(lambda: not get_task_state(instance), select_timeout(request)), (
            "Nova has not reached the added controller")
        instance.wait_for_boot()
        cloud.create_volume()
    finally:
        stop_daemon("controller-1")


class FillingInstance(Instance):
    """The guest writes 1000 MiB to its first volume before it prints a status."""

    def __init__(self, cloud):
        self._cloud = cloud
        self.name = "writer"
        volume_ids = [create_boot_volume(cloud, f"{KERNEL_ARGUMENTS} dirty_mib=1000") for _ in range(2)]
        self.id = cloud.call_nova("POST", "/servers", {"server": {
            "name": self.name, "flavorRef": "small", "networks": "none", "host": "host-0",
            "block_device_mapping_v2": [
                {"boot_index": index, "uuid": volume_id, "source_type": "volume",
                 "destination_type": "volume", "delete_on_termination": True}
                for index, volume_id in enumerate(volume_ids)]}})["server"]["id"]
        self.domain_name = self.wait_for_status("ACTIVE")["OS-EXT-SRV-ATTR:instance_name"]


@pytest.mark.known_bug("instance_that_fills_pool_cannot_be_deleted", "the deletion has no outcome")
def test_the_deletion_of_the_instance_that_has_filled_the_pool_ends(request, cloud):
    """It is the last test, because the pool stays small."""
    def has_deletion_ended():
        servers = cloud.call_nova("GET", "/servers/detail")["servers"]
        return all(server["status"] == "ERROR" for server in servers if server["id"] == instance.id)

    for name in STORAGE_NAMES:
        stop_daemon(name)
        start_daemon(name, "--capacity=512MiB")
    instance = FillingInstance(cloud)
    wait_until(lambda: get_vm_state(cloud, instance) == "io_error", "the pool refuses the disk")
    instance.call_nova("DELETE")
    assert poll_condition(has_deletion_ended, select_timeout(request)), "the deletion has no outcome"
