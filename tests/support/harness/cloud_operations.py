"""Operations on the cloud of tools/openstack_demo, for the checks that harness.cloud_runner runs."""

import contextlib
import os
import signal

from cloud import KERNEL_ARGUMENTS
from hosts import list_child_pids
from processes import LATEST_DAEMONS, Daemon, wait_until


def start_slow_migration(cloud, instance, host):
    """Returns the path of Nova's migration once libvirt is copying RAM."""
    source = cloud.hosts[instance.get_host()]
    source.limit_memory_copy(True)
    instance.start_migration(host)
    wait_until(lambda: instance.get_migration()["status"] == "running", "Nova runs the migration")
    wait_until(lambda: "Memory processed" in source.run_virsh("domjobinfo", instance.domain_name),
               "libvirt copies RAM")
    return f"/migrations/{instance.get_migration()['id']}"


def delete_object(cloud, kind, object_id):
    cloud.call_cinder("DELETE", f"/{kind}s/{object_id}")
    wait_until(lambda: object_id not in str(cloud.call_cinder("GET", f"/{kind}s")), f"the {kind} is deleted")


def delete_instance(cloud, instance):
    instance.call_nova("DELETE")
    wait_until(lambda: instance.id not in str(cloud.call_nova("GET", "/servers")), "the server is deleted")
    cloud.wait_for_status("volume", instance.volume_id, "available")
    assert instance.list_process_hosts() == []


def create_boot_volume(cloud, kernel_arguments=KERNEL_ARGUMENTS, **image_metadata):
    volume_id = cloud.create_volume(imageRef=cloud.image_id)
    cloud.call_cinder("POST", f"/volumes/{volume_id}/action", {"os-set_image_metadata": {
        "metadata": {"os_command_line": kernel_arguments, **image_metadata}}})
    return volume_id


def get_volume_status(cloud, volume_id):
    return cloud.call_cinder("GET", f"/volumes/{volume_id}")["volume"]["status"]


def get_server_status(instance):
    return instance.call_nova("GET")["server"]["status"]


def get_task_state(instance):
    return instance.call_nova("GET")["server"]["OS-EXT-STS:task_state"]


def wait_for_task_end(instance):
    """Returns the server's status."""
    wait_until(lambda: not get_task_state(instance), f"the task of {instance.name} has ended")
    return get_server_status(instance)


def list_descendant_pids(pid):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return [descendant for child in list_child_pids(pid)
                for descendant in [child, *list_descendant_pids(child)]]
    return []


def stop_daemon(name, signal_number=signal.SIGTERM):
    """SIGKILL also goes to the daemon's descendants."""
    process = LATEST_DAEMONS[name].process
    pid = list_child_pids(process.pid)[0] if process.args[0] == "nsenter" else process.pid
    for target_pid in [pid, *(list_descendant_pids(pid) if signal_number == signal.SIGKILL else [])]:
        with contextlib.suppress(ProcessLookupError):
            os.kill(target_pid, signal_number)
    process.wait()


def start_daemon(name, *added_arguments):
    """Starts a daemon that has ended, with its previous arguments."""
    daemon = LATEST_DAEMONS[name]
    return Daemon(daemon.directory, name, *daemon.arguments, *added_arguments)


@contextlib.contextmanager
def interrupt_daemon(name, signal_number=signal.SIGTERM):
    stop_daemon(name, signal_number)
    try:
        yield
    finally:
        start_daemon(name)


@contextlib.contextmanager
def cordon_host(cloud, name):
    cloud.cluster.run_command("host", "cordon", name)
    try:
        yield
    finally:
        cloud.cluster.run_command("host", "uncordon", name)
