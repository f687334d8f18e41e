"""Uses one cloud through OpenStack's APIs. test_openstack.py runs it in the namespaces that it needs.

Each test leaves every host in service and every instance running. CI omits those named "long".
"""

import contextlib
import random
import statistics
import subprocess
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import grpc
import pytest

from cloud import KERNEL_ARGUMENTS, Instance
from handoff_api.api import command_pb2, volume_pb2
from handoff_openstack.client import Client, HandoffError
from harness.cloud_operations import delete_instance, delete_object, start_slow_migration
from processes import CONTROL_ADDRESS, CloudError, run_concurrently, run_program, wait_until

GIB = 1 << 30


@pytest.fixture(scope="module")
def instances(cloud):
    return run_concurrently(*(partial(Instance, cloud, f"guest-{index}", host)
                              for index, host in enumerate(cloud.hosts)))


@pytest.fixture
def instance(instances):
    return instances[0]


def select_other_host(cloud, instance, generator=None):
    hosts = sorted(set(cloud.hosts) - {instance.get_host()})
    return generator.choice(hosts) if generator else hosts[0]


def check_instance(instance, host):
    instance.check_location(host)
    return instance.check_progress()


def migrate_instance(instance, host):
    instance.start_migration(host)
    instance.wait_for_migration("completed")
    check_instance(instance, host)


def show_disk(cloud, volume_id):
    return cloud.cluster.run_command("disk", "show", f"volume-{volume_id}")


def read_first_mebibyte(cloud, volume_id, output_directory):
    path = output_directory / f"{random.getrandbits(64)}.raw"
    cloud.cluster.run_command("disk", "export", f"volume-{volume_id}", path)
    with path.open("rb") as file:
        return file.read(1 << 20)


def attach_volume(cloud, instance, volume_id):
    instance.call_nova("POST", "/os-volume_attachments", {"volumeAttachment": {"volumeId": volume_id}})
    cloud.wait_for_status("volume", volume_id, "in-use")
    assert show_disk(cloud, volume_id)["vm"] == instance.domain_name


def detach_volume(cloud, instance, volume_id):
    instance.call_nova("DELETE", f"/os-volume_attachments/{volume_id}")
    cloud.wait_for_status("volume", volume_id, "available")
    wait_until(lambda: len(instance.call_nova("GET", "/os-volume_attachments")["volumeAttachments"]) == 1,
               "Nova has forgotten the volume")
    assert not show_disk(cloud, volume_id)["vm"]


def create_snapshot(cloud, volume_id):
    body = {"snapshot": {"volume_id": volume_id}}
    snapshot_id = cloud.call_cinder("POST", "/snapshots", body)["snapshot"]["id"]
    cloud.wait_for_status("snapshot", snapshot_id, "available")
    return snapshot_id


def create_volume_type(cloud, name, **qos_specs):
    type_id = cloud.call_cinder("POST", "/types", {"volume_type": {"name": name}})["volume_type"]["id"]
    body = {"qos_specs": {"name": name, "consumer": "back-end", **qos_specs}}
    qos_id = cloud.call_cinder("POST", "/qos-specs", body)["qos_specs"]["id"]
    cloud.call_cinder("GET", f"/qos-specs/{qos_id}/associate?vol_type_id={type_id}")
    return type_id


def wait_for_failed_action(instance, name):
    def has_failed_event():
        actions = instance.call_nova("GET", "/os-instance-actions")["instanceActions"]
        request_id = next(action["request_id"] for action in actions if action["action"] == name)
        events = instance.call_nova("GET", f"/os-instance-actions/{request_id}")["instanceAction"]["events"]
        return any(event["result"] == "Error" for event in events)

    wait_until(has_failed_event, f"the action {name} has failed")


def test_client_resolves_lost_answers(cloud):
    """A mock controller loses the answer of every command. Its first address has no listener."""
    disk = volume_pb2.Disk(name="created")
    outcomes = {
        1: [command_pb2.Command(state=command_pb2.COMMAND_STATE_REJECTED)],
        2: [command_pb2.Command(method="CreateDisk"),
            command_pb2.Command(state=command_pb2.COMMAND_STATE_SUCCEEDED,
                                response=disk.SerializeToString())],
        3: [command_pb2.Command(state=command_pb2.COMMAND_STATE_REJECTED, method="CreateDisk",
                                error_code="no_space", reason="the pool is full")]}
    command_ids = []

    def lose_answer(request, context):
        command_ids.append(int(dict(context.invocation_metadata())["handoff-command-id"]))
        context.abort(grpc.StatusCode.UNAVAILABLE, "the leader has changed")

    methods = {"CheckLeader": lambda *_: command_pb2.Leader(command_id=len(command_ids) + 1),
               "CreateDisk": lose_answer, "GetCommand": lambda *_: outcomes[command_ids[-1]].pop(0)}
    server = grpc.server(ThreadPoolExecutor(1), [grpc.method_handlers_generic_handler(
        "handoff.v1.Controller",
        {name: grpc.unary_unary_rpc_method_handler(method, None, lambda message: message.SerializeToString())
         for name, method in methods.items()})])
    stem = cloud.cluster.directory / "tls/controller/controller-0"
    key_pair = [stem.with_suffix(suffix).read_bytes() for suffix in (".key", ".crt")]
    server.add_secure_port(f"{CONTROL_ADDRESS}:7499", grpc.ssl_server_credentials([key_pair]))
    server.start()
    config_path = cloud.cluster.directory / "mock.toml"
    config_path.write_text(cloud.cluster.config_path.read_text().replace(
        ":7400", f':7498", "{CONTROL_ADDRESS}:7499'))
    client = Client(config_path)

    assert client.execute("CreateDisk", volume_pb2.CreateDiskRequest()) == disk
    with pytest.raises(HandoffError, match="the pool is full"):
        client.execute("CreateDisk", volume_pb2.CreateDiskRequest())
    assert command_ids == [1, 2, 3]
    server.stop(None)


def test_instances_share_one_base_image(cloud, instances):
    images = cloud.cluster.run_command("image", "list")["images"]
    assert [(image["name"].rpartition("-")[0], image["clone_count"]) for image in images] == [
        (f"glance-{cloud.image_id}", 3)]
    for instance, host in zip(instances, cloud.hosts):
        check_instance(instance, host)


@pytest.mark.parametrize("count", [pytest.param(3, id="short"), pytest.param(51, id="long")])
def test_live_migrations(cloud, instances, count):
    def migrate_repeatedly(instance):
        previous_count = len(instance.list_handoffs())
        generator = random.Random(instance.name)
        for _ in range(count // len(instances)):
            migrate_instance(instance, select_other_host(cloud, instance, generator))
        return instance.wait_for_handoffs()[previous_count:]

    handoffs = sum(run_concurrently(*(partial(migrate_repeatedly, instance) for instance in instances)), [])
    assert [handoff["outcome"] for handoff in handoffs if handoff["is_external"]] == ["completed"] * count
    assert any(cloud.cluster.run_command("host", "stats", host)["warmed_bytes"] for host in cloud.hosts)
    pauses = [handoff["pause_ms"] for handoff in handoffs]
    print(f"migration_count={count} median_pause_ms={statistics.median(pauses)} max_pause_ms={max(pauses)}")


def test_abort_leaves_the_instance_on_its_source(cloud, instance):
    source = instance.get_host()
    instance.call_nova("DELETE", start_slow_migration(cloud, instance, select_other_host(cloud, instance)))
    # Nova reports "failed" unless it polls libvirt while the aborted job still exists.
    instance.wait_for_migration("cancelled", "failed")
    cloud.hosts[source].limit_memory_copy(False)
    check_instance(instance, source)
    assert instance.wait_for_handoffs()[-1]["outcome"] in ("aborted", "cancelled")


def test_force_complete_pauses_the_guest_and_finishes(cloud, instance):
    source, destination = cloud.hosts[instance.get_host()], select_other_host(cloud, instance)
    path = start_slow_migration(cloud, instance, destination)
    instance.call_nova("POST", f"{path}/action", {"force_complete": None})
    wait_until(lambda: "paused" in source.run_virsh("domstate", instance.domain_name),
               "Nova pauses the guest")
    source.limit_memory_copy(False)
    instance.wait_for_migration("completed")
    check_instance(instance, destination)


def unpause_instance(cloud, instance, host):
    instance.check_location(host, "PAUSED")
    # The guest runs from the commit until the end of libvirt's job.
    wait_until(lambda: "paused" in cloud.hosts[host].run_virsh("domstate", instance.domain_name),
               "the domain is paused")
    instance.run_action("unpause")
    check_instance(instance, host)


def test_paused_instance_migrates(cloud, instance):
    instance.run_action("pause")
    instance.wait_for_status("PAUSED")
    destination = select_other_host(cloud, instance)
    instance.start_migration(destination)
    instance.wait_for_migration("completed")
    unpause_instance(cloud, instance, destination)


def test_nova_follows_a_handoff_whose_last_reply_libvirt_loses(cloud, instance):
    source, destination = instance.get_host(), select_other_host(cloud, instance)
    instance.run_action("pause")
    instance.wait_for_status("PAUSED")
    cloud.cluster.run_command("vm", "migrate", instance.domain_name, "--to", destination, "--external",
                              "--no-wait", "--hold-phase", "commit", "--hold-duration", "3s")
    instance.start_migration(destination)
    wait_until(lambda: (handoff := instance.list_handoffs()[-1])["phase"] == "commit"
               or handoff["outcome"] != "pending", "the phase is commit")
    # libvirt's last step probably waits at the gate by then. Otherwise the handoff aborts.
    time.sleep(1)
    cloud.hosts[destination].close_libvirt_connections()
    has_moved = instance.wait_for_handoffs()[-1]["outcome"] == "completed"
    instance.wait_for_migration("completed" if has_moved else "failed")
    unpause_instance(cloud, instance, destination if has_moved else source)


def test_long_guest_that_ends_during_the_copy_stays_on_its_source(cloud):
    instance = Instance(cloud, "ended", "host-0")
    start_slow_migration(cloud, instance, "host-1")
    cloud.hosts["host-0"].run_virsh("destroy", instance.domain_name)
    cloud.hosts["host-0"].limit_memory_copy(False)
    instance.wait_for_migration("failed")
    assert instance.get_host() == "host-0"
    delete_instance(cloud, instance)
    delete_object(cloud, "volume", instance.volume_id)


def test_long_deletion_ends_a_guest_that_has_moved_without_nova(cloud):
    instance = Instance(cloud, "lost", "host-0")
    run_program("cp", "--archive", instance.get_directory("host-0"), instance.get_directory("host-1"))
    cloud.hosts["host-0"].run_virsh("migrate", "--live", "--p2p", "--persistent", "--undefinesource",
                                    instance.domain_name, "qemu+tcp://host-1/system")
    delete_instance(cloud, instance)
    delete_object(cloud, "volume", instance.volume_id)
    cloud.hosts["host-1"].run_virsh("undefine", instance.domain_name)


def test_long_extension_waits_for_a_migration(cloud, instance):
    volume_id = cloud.create_volume()
    attach_volume(cloud, instance, volume_id)
    source, destination = cloud.hosts[instance.get_host()], select_other_host(cloud, instance)
    start_slow_migration(cloud, instance, destination)
    cloud.call_cinder("POST", f"/volumes/{volume_id}/action", {"os-extend": {"new_size": 2}})
    # An earlier end of the migration would only make the test weaker.
    time.sleep(2)
    source.limit_memory_copy(False)
    instance.wait_for_migration("completed")
    wait_until(lambda: show_disk(cloud, volume_id)["size"] == 2 * GIB, "the disk has grown")
    assert cloud.wait_for_status("volume", volume_id, "in-use")["size"] == 2
    check_instance(instance, destination)
    detach_volume(cloud, instance, volume_id)
    delete_object(cloud, "volume", volume_id)


def test_attach_extend_migrate_and_detach(cloud, instance):
    volume_id = cloud.create_volume()
    attach_volume(cloud, instance, volume_id)
    wait_until(lambda: f"[vdb] {GIB // 512} 512-byte" in instance.read_console(), "the guest has the disk")
    cloud.call_cinder("POST", f"/volumes/{volume_id}/action", {"os-extend": {"new_size": 2}})
    assert cloud.wait_for_status("volume", volume_id, "in-use")["size"] == 2
    wait_until(lambda: f"[vdb] new size: {2 * GIB // 512} " in instance.read_console(), "the disk has grown")
    destination = select_other_host(cloud, instance)
    migrate_instance(instance, destination)
    detach_volume(cloud, instance, volume_id)
    assert "vdb" not in cloud.hosts[destination].run_virsh("domblklist", instance.domain_name)
    check_instance(instance, destination)
    delete_object(cloud, "volume", volume_id)


def test_snapshot_of_a_running_instance_boots(cloud, instance):
    synced_version = instance.check_progress()["synced_version"]
    snapshot_id = create_snapshot(cloud, instance.volume_id)
    clone = Instance(cloud, "clone", "host-2", cloud.create_volume(snapshot_id=snapshot_id, size=2))
    assert clone.read_status()["recovered_version"] >= synced_version
    delete_object(cloud, "snapshot", snapshot_id)
    clone.check_progress()
    delete_instance(cloud, clone)
    delete_object(cloud, "volume", clone.volume_id)
    instance.check_progress()


def test_clone_revert_and_upload_have_the_right_data(cloud, tmp_path):
    contents = random.randbytes(1 << 20)
    (tmp_path / "image.raw").write_bytes(contents)
    run_program("qemu-img", "convert", "-O", "qcow2", tmp_path / "image.raw", tmp_path / "image.qcow2")
    volume_id = cloud.create_volume(imageRef=cloud.upload_image(tmp_path / "image.qcow2", "qcow2"))
    snapshot_id = create_snapshot(cloud, volume_id)
    uri = cloud.cluster.run_command("disk", "attach", f"volume-{volume_id}", "--host", "host-0")["nbd_uri"]
    cloud.hosts["host-0"].run_program("qemu-io", "-f", "raw", "-c", "write -P 7 0 4096", uri)
    cloud.cluster.run_command("disk", "detach", f"volume-{volume_id}")
    clone_id = cloud.create_volume(source_volid=volume_id)

    cloud.call_cinder("POST", f"/volumes/{volume_id}/action", {"revert": {"snapshot_id": snapshot_id}})
    cloud.wait_for_status("volume", volume_id, "available")
    cloud.wait_for_status("snapshot", snapshot_id, "available")
    assert read_first_mebibyte(cloud, volume_id, tmp_path) == contents
    delete_object(cloud, "snapshot", snapshot_id)
    delete_object(cloud, "volume", volume_id)

    body = {"os-volume_upload_image": {"image_name": "upload", "disk_format": "qcow2"}}
    upload = cloud.call_cinder("POST", f"/volumes/{clone_id}/action", body)["os-volume_upload_image"]
    cloud.wait_for_status("volume", clone_id, "available")
    copy_id = cloud.create_volume(imageRef=upload["image_id"])
    for changed_id in (clone_id, copy_id):
        assert read_first_mebibyte(cloud, changed_id, tmp_path) == b"\7" * 4096 + contents[4096:]
        delete_object(cloud, "volume", changed_id)


def test_new_image_with_the_id_of_a_purged_one_has_its_own_data(cloud, tmp_path):
    image_id = str(uuid.uuid4())
    path = tmp_path / "image.raw"

    def upload_after_purge():
        # The purge omits the rows that were deleted in the current second.
        for command in ("purge", "purge_images_table"):
            cloud.services.manage_service("glance", "db", command, "--age_in_days", 0, "--max_rows", 1000)
        with contextlib.suppress(CloudError):
            return cloud.upload_image(path, id=image_id)

    for upload_image in (partial(cloud.upload_image, path, id=image_id),
                         partial(wait_until, upload_after_purge, "Glance accepts the ID again")):
        path.write_bytes(random.randbytes(1 << 20))
        volume_id = cloud.create_volume(imageRef=upload_image())
        assert read_first_mebibyte(cloud, volume_id, tmp_path) == path.read_bytes()
        delete_object(cloud, "volume", volume_id)
        cloud.call_glance("DELETE", f"/v2/images/{image_id}")


def test_qos_specs_become_disk_limits(cloud):
    def get_limits():
        return {key: value for key, value in show_disk(cloud, volume_id)["limits"].items() if value}

    volume_id = cloud.create_volume(volume_type=create_volume_type(cloud, "slow", total_iops_sec="100"))
    assert get_limits() == {"iops": 100}
    new_type = create_volume_type(cloud, "narrow", write_bytes_sec="1048576")
    cloud.call_cinder("POST", f"/volumes/{volume_id}/action", {"os-retype": {"new_type": new_type}})
    cloud.wait_for_status("volume", volume_id, "available")
    assert get_limits() == {"write_bytes_per_second": 1 << 20}
    delete_object(cloud, "volume", volume_id)
    invalid_type = create_volume_type(cloud, "invalid", size_iops_sec="4096")
    delete_object(cloud, "volume", cloud.create_volume("error", volume_type=invalid_type))


def test_unsupported_operations_leave_the_instance_running(cloud, instance):
    host = instance.get_host()
    instance.run_action("suspend")
    wait_for_failed_action(instance, "suspend")
    assert "cannot be suspended" in cloud.hosts[host].nova.read_log()
    instance.wait_for_status("ACTIVE")
    with pytest.raises(CloudError, match="rescue"):
        instance.run_action("rescue", {})
    with pytest.raises(CloudError, match="externally managed"):
        cloud.cluster.run_command("vm", "migrate", instance.domain_name)
    check_instance(instance, host)


def test_long_local_disks_are_refused(cloud, instance):
    flavor = {"id": "swap", "name": "swap", "ram": 160, "vcpus": 1, "disk": 0, "swap": 16}
    cloud.call_nova("POST", "/flavors", {"flavor": flavor})
    host = instance.get_host()
    instance.run_action("resize", {"flavorRef": "swap"})
    wait_for_failed_action(instance, "resize")
    assert "cannot have other writable disks" in cloud.hosts[host].nova.read_log()
    check_instance(instance, host)
    volume_id = cloud.create_volume(imageRef=cloud.image_id)
    with pytest.raises(CloudError, match="cannot have other writable disks"):
        Instance(cloud, "mixed", host, volume_id, flavorRef="swap")
    [server] = cloud.call_nova("GET", "/servers?name=mixed")["servers"]
    cloud.call_nova("DELETE", f"/servers/{server['id']}")
    cloud.wait_for_status("volume", volume_id, "available")
    delete_object(cloud, "volume", volume_id)


@pytest.mark.parametrize("reboot_type", ["SOFT", pytest.param("HARD", id="long-HARD")])
def test_reboot(instance, reboot_type):
    synced_version = instance.check_progress()["synced_version"]
    instance.run_action("reboot", {"type": reboot_type})
    assert instance.wait_for_boot()["recovered_version"] >= synced_version
    check_instance(instance, instance.get_host())


def test_long_stopped_instance_changes_volumes_and_hosts(cloud, instance):
    synced_version = instance.check_progress()["synced_version"]
    instance.run_action("os-stop")
    instance.wait_for_status("SHUTOFF")
    volume_id = cloud.create_volume()
    for _ in range(2):
        attach_volume(cloud, instance, volume_id)
        detach_volume(cloud, instance, volume_id)
    delete_object(cloud, "volume", volume_id)
    instance.run_action("os-start")
    assert instance.wait_for_boot()["recovered_version"] >= synced_version
    source = instance.get_host()
    synced_version = check_instance(instance, source)["synced_version"]

    instance.run_action("shelve")
    instance.wait_for_status("SHELVED_OFFLOADED")
    cloud.update_compute_service(source, status="disabled")
    instance.run_action("unshelve")
    instance.wait_for_status("ACTIVE")
    cloud.update_compute_service(source, status="enabled")
    assert instance.wait_for_boot()["recovered_version"] >= synced_version
    assert instance.get_host() != source
    check_instance(instance, instance.get_host())


def test_long_cold_migration_and_resize(cloud, instance):
    cloud.call_nova("POST", "/flavors", {"flavor": {"id": "large", "name": "large", "ram": 192, "vcpus": 1,
                                                    "disk": 0}})
    for action, arguments, last_action in [("resize", {"flavorRef": "large"}, "revertResize"),
                                           ("migrate", None, "confirmResize")]:
        source = instance.get_host()
        synced_version = instance.check_progress()["synced_version"]
        instance.run_action(action, arguments)
        destination = instance.wait_for_status("VERIFY_RESIZE")["OS-EXT-SRV-ATTR:host"]
        assert destination != source
        assert instance.wait_for_boot()["recovered_version"] >= synced_version
        instance.run_action(last_action)
        instance.wait_for_status("ACTIVE")
        if last_action == "revertResize":
            instance.wait_for_boot()
        check_instance(instance, source if last_action == "revertResize" else destination)


def test_long_config_drive_and_rebuild(cloud):
    instance = Instance(cloud, "configured", "host-0", config_drive=True)
    migrate_instance(instance, "host-1")
    assert "disk.config" in cloud.hosts["host-1"].run_virsh("domblklist", instance.domain_name)
    synced_version = instance.check_progress()["synced_version"]
    snapshot_id = create_snapshot(cloud, instance.volume_id)
    instance.run_action("rebuild", {"imageRef": cloud.image_id})
    assert instance.wait_for_boot()["recovered_version"] == 0
    check_instance(instance, "host-1")
    delete_instance(cloud, instance)

    body = {"revert": {"snapshot_id": snapshot_id}}
    cloud.call_cinder("POST", f"/volumes/{instance.volume_id}/action", body)
    cloud.wait_for_status("volume", instance.volume_id, "available")
    cloud.wait_for_status("snapshot", snapshot_id, "available")
    assert show_disk(cloud, instance.volume_id)["parent_snapshot"] == f"snapshot-{snapshot_id}"
    instance = Instance(cloud, "reverted", "host-1", instance.volume_id)
    assert instance.read_status()["recovered_version"] >= synced_version
    delete_instance(cloud, instance)
    delete_object(cloud, "snapshot", snapshot_id)
    delete_object(cloud, "volume", instance.volume_id)


def test_rollout_drains_through_nova(cloud, instances, tmp_path):
    host = instances[0].get_host()
    # The command runs when the rollout considers the host safe to reboot.
    command = f"virsh -q -c qemu+tcp://{cloud.hosts[host].address}/system list --name >{tmp_path}/domains"
    result = cloud.run_as_operator(
        "handoff", "rollout", host, "--drain-exec", 'handoff-openstack-drain "$HANDOFF_HOST"',
        "--exec", command, "--health-exec", 'handoff-openstack-drain --enable "$HANDOFF_HOST"',
        "--wait-for", "exit", "--soak", 0, "--log-dir", cloud.cluster.directory / "rollout")
    assert result.returncode == 0, result.stdout + result.stderr
    assert (tmp_path / "domains").read_text().split() == []
    assert cloud.get_compute_service(host)["status"] == "enabled"
    for instance in instances:
        assert instance.get_host() != host
        check_instance(instance, instance.get_host())


def test_long_drain_fails_without_a_destination(cloud, instance):
    host = instance.get_host()
    for name in cloud.hosts:
        cloud.update_compute_service(name, status="disabled", disabled_reason="repair")
    result = cloud.run_as_operator("handoff-openstack-drain", host, "--max-attempts", 2)
    assert result.returncode == 1 and f"{instance.id}: status=ACTIVE attempt_count=2" in result.stderr, result
    assert cloud.run_as_operator("handoff-openstack-drain", "--enable", host).returncode == 0
    assert cloud.get_compute_service(host)["disabled_reason"] == "repair"
    for name in cloud.hosts:
        cloud.update_compute_service(name, status="enabled")
    check_instance(instance, host)


@pytest.mark.parametrize("fault", ["crash", "partition"])
def test_evacuation(cloud, instances, fault):
    source = cloud.hosts[instances[0].get_host()]
    affected = [instance for instance in instances if instance.get_host() == source.name]
    if fault == "crash":
        source.crash()
    else:
        source.set_connected(False)
    cloud.update_compute_service(source.name, forced_down=True)

    def evacuate_instance(instance):
        instance.run_action("evacuate", {})
        wait_until(lambda: set(instance.list_process_hosts()) - {source.name}, "a new QEMU exists")
        source_console = instance.read_console(source.name)
        instance.wait_for_migration("done")
        recovered_version = instance.wait_for_boot()["recovered_version"]
        instance.check_progress()
        # A running guest prints its status four times a second.
        assert instance.read_console(source.name) == source_console
        assert recovered_version >= instance.read_status(source.name)["synced_version"] > 0

    def check_instances():
        for instance in instances:
            assert instance.get_host() != source.name
            check_instance(instance, instance.get_host())

    run_concurrently(*(partial(evacuate_instance, instance) for instance in affected))
    if fault == "partition":
        source.set_connected(True)
        check_instances()
        source.crash()
    source.boot()
    cloud.start_compute_service(source.name)
    assert source.run_virsh("list", "--all", "--name").split() == []
    cloud.update_compute_service(source.name, forced_down=False)
    check_instances()
    migrate_instance(instances[0], source.name)


def test_long_guest_network_follows_migrations(cloud):
    """Nova boots the guest paused until its port is up, and creates each host's bridge at the last moment."""
    def answers_ping():
        return subprocess.run(["ping", "-qc1", "-W1", "192.168.79.10"], capture_output=True).returncode == 0

    run_program("ip", "link", "add", "br1", "up", "type", "bridge")
    run_program("ip", "address", "add", "192.168.79.1/24", "dev", "br1")
    run_concurrently(*(partial(host.start_network_agent, "br1") for host in cloud.hosts.values()))
    call_neutron = partial(cloud.services.call_api, "network", "POST")
    network_id = call_neutron("/v2.0/networks", {"network": {
        "provider:network_type": "flat", "provider:physical_network": "guests",
        "port_security_enabled": False}})["network"]["id"]
    call_neutron("/v2.0/subnets", {"subnet": {"network_id": network_id, "cidr": "192.168.79.0/24",
                                              "ip_version": 4, "enable_dhcp": False}})
    volume_id = cloud.create_volume(imageRef=cloud.image_id)
    cloud.call_cinder("POST", f"/volumes/{volume_id}/action", {"os-set_image_metadata": {
        "metadata": {"os_command_line": f"{KERNEL_ARGUMENTS} address=192.168.79.10"}}})
    instance = Instance(cloud, "connected", "host-0", volume_id,
                        networks=[{"uuid": network_id, "fixed_ip": "192.168.79.10"}])
    for host in ("host-1", "host-2", "host-0"):
        wait_until(answers_ping, "the guest answers")
        migrate_instance(instance, host)
    wait_until(answers_ping, "the guest answers")
    delete_instance(cloud, instance)
    delete_object(cloud, "volume", volume_id)


def test_deletion_leaves_nothing(cloud, instances):
    run_concurrently(*(partial(delete_instance, cloud, instance) for instance in instances))
    run_concurrently(*(partial(delete_object, cloud, "volume", instance.volume_id) for instance in instances))
    for noun in ("vm", "disk", "snapshot"):
        assert cloud.cluster.run_command(noun, "list")[f"{noun}s"] == []
