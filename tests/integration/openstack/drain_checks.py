"""The exit code of handoff-openstack-drain. drain/test_openstack_drain.py runs it in one cloud."""

import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cloud import KERNEL_ARGUMENTS
from harness.cloud_operations import (create_boot_volume, get_task_state, interrupt_daemon,
                                      start_daemon, stop_daemon, wait_for_task_end)
from harness.cluster import is_process_stopped
from harness.timeouts import poll_condition, select_symptom_timeout
from processes import Daemon, run_program, wait_until

DRAIN_PROGRAM = "handoff-openstack-drain"
DRAIN_PASSES = "the drain has exited with 0 although a guest runs"
CLOCK_NANOSLEEP_NUMBER = "230"


def assert_no_guest_after_success(result, instance, host):
    assert result.returncode in (0, 1), result
    assert result.returncode == 1 or host not in instance.list_process_hosts(), f"{DRAIN_PASSES}: {result}"


@pytest.mark.known_bug("drain_ignores_incoming_resize", DRAIN_PASSES)
def test_a_drain_waits_for_a_cold_migration_to_its_host(request, cloud, make_instance):
    # The guest ignores the power button, so the source waits until the test ends it.
    instance = make_instance(create_boot_volume(cloud, KERNEL_ARGUMENTS.replace("power_off=1", "power_off=0"),
                                                os_shutdown_timeout="600"))
    instance.run_action("migrate", {"host": "host-1"})
    wait_until(lambda: get_task_state(instance) == "resize_migrating", "the source stops the guest")
    with ThreadPoolExecutor() as executor:
        drain = executor.submit(cloud.run_as_operator, DRAIN_PROGRAM, "host-1", "--timeout-seconds", 90)
        poll_condition(drain.done, select_symptom_timeout(request, 20))
        cloud.hosts["host-0"].run_virsh("destroy", instance.domain_name)
    assert wait_for_task_end(instance) != "ERROR"
    assert_no_guest_after_success(drain.result(), instance, "host-1")


def connect_api_to_cell_through_proxy(cloud):
    socket_path = Path("/run/mariadb/cell-socket")
    proxy = Daemon(cloud.cluster.directory, "cell-proxy", "socat",
                   f"UNIX-LISTEN:{socket_path},fork,unlink-early", "UNIX-CONNECT:/run/mariadb/socket")
    proxy.wait_until_ready(socket_path.exists)
    cell_id = run_program("mariadb", "--no-defaults", "--socket=/run/mariadb/socket", "--skip-column-names",
                          "--execute", "select uuid from nova_api.cell_mappings order by id desc limit 1")
    cloud.services.manage_service("nova", "cell_v2", "update_cell", "--cell_uuid", cell_id.strip(),
                                  "--database_connection",
                                  f"mysql+pymysql://root@localhost/nova?unix_socket={socket_path}")
    stop_daemon("nova-api_os_compute", signal.SIGKILL)
    start_daemon("nova-api_os_compute").wait_for_port(8774)


def stop_between_requests(process):
    """A request that is in progress at the start of an outage may fail, which would end the drain."""
    def stop_if_sleeping():
        process.send_signal(signal.SIGSTOP)
        assert process.poll() is None, "the drain has ended before the outage"
        wait_until(lambda: is_process_stopped(process.pid), "the drain has stopped")
        if Path(f"/proc/{process.pid}/syscall").read_text().split()[0] == CLOCK_NANOSLEEP_NUMBER:
            return True
        process.send_signal(signal.SIGCONT)
        return False

    wait_until(stop_if_sleeping, "the drain is between two requests")


@pytest.mark.known_bug("drain_passes_during_cell_outage", DRAIN_PASSES)
def test_a_drain_does_not_succeed_while_the_database_of_the_cell_is_down(cloud, make_instance):
    instance = make_instance()
    connect_api_to_cell_through_proxy(cloud)
    source = cloud.hosts["host-0"]
    source.limit_memory_copy(True)
    drain = Daemon(cloud.cluster.directory, "drain", *cloud.make_operator_command(
        DRAIN_PROGRAM, "host-0", "--timeout-seconds", 180))
    drain.wait_until_ready(lambda: "Memory processed" in source.run_virsh("domjobinfo", instance.domain_name))
    stop_between_requests(drain.process)
    try:
        with interrupt_daemon("cell-proxy", signal.SIGKILL):
            drain.process.send_signal(signal.SIGCONT)
            drain.process.wait()
        assert_no_guest_after_success(drain.process, instance, "host-0")
    finally:
        source.limit_memory_copy(False)
        instance.wait_for_migration("completed")


@pytest.mark.known_bug("drain_passes_running_instance", DRAIN_PASSES)
def test_a_drain_does_not_succeed_while_a_guest_runs_after_its_failed_evacuation(cloud, make_instance):
    instance = make_instance()
    stop_daemon("host-0-nova", signal.SIGKILL)
    try:
        cloud.update_compute_service("host-0", forced_down=True)
        instance.run_action("evacuate", {})
        # The destination tries for 2 minutes to fence the source, which is up.
        assert wait_for_task_end(instance) == "ERROR"
        result = cloud.run_as_operator(DRAIN_PROGRAM, "host-0", "--max-attempts", 2, "--timeout-seconds", 20)
        assert_no_guest_after_success(result, instance, "host-0")
    finally:
        cloud.start_compute_service("host-0")
