"""The evidence that a rollout and `cluster status` need before they count a daemon as healthy."""

import json
import os
import subprocess
import time
import uuid

import pytest

from harness.deployment import Deployment
from harness.etcd_backup import build_etcdctl_command
from harness.polling import wait_until
from harness.programs import run_program
from harness.rollouts import (GatedCommand, get_host_states, list_rollout_hosts, start_runner,
                              wait_for_states)
from harness.timeouts import poll_condition, select_timeout


def find_standby(cluster):
    [name] = {"controller-0", "controller-1"} - {cluster.find_leader("controller")}
    return name


def reboot_machine(deployment, boot_id_path, *names):
    """Restarts the nodes with a new boot ID."""
    script = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
    deployment.stop_nodes(*names)
    boot_id_path.write_text(f"{uuid.uuid4()}\n")
    for name in names:
        deployment.command_prefixes[name] = ["unshare", "--mount", "sh", "-c", script, boot_id_path]
    deployment.start()


@pytest.mark.skipif(os.geteuid() != 0, reason="a mount namespace needs root")
@pytest.mark.known_bug("rollout_spreads_patch_on_shared_machines", "the crash has stopped the rollout")
def test_a_server_that_crashes_during_the_soak_of_its_machine_stops_the_rollout(installed_prefix, tmp_path,
                                                                                request):
    cluster = Deployment(installed_prefix, tmp_path)
    request.node.clusters = [cluster]
    request.addfinalizer(cluster.destroy)
    cluster.addresses["HOSTS"] = cluster.addresses["STORAGE"][:2]
    cluster.create_configs()
    cluster.start()
    gate = GatedCommand(cluster, wait_for="reboot", soak="1h")
    with start_runner(cluster, "--role", "storage,host", "storage-0", "storage-1", "host-0", "host-1",
                      *gate.arguments) as runner:
        gate.wait_for_run("host-0")
        reboot_machine(cluster, tmp_path / "boot_id", "host-0", "storage-0")
        gate.end_run("host-0")
        wait_until(lambda: "soaking" in get_host_states(cluster), "the soak begins")
        cluster.processes["storage-0"].kill()
        cluster.processes.pop("storage-0").wait()
        cluster.start()
        wait_until(lambda: runner.poll() is not None, "the crash has stopped the rollout",
                   select_timeout(request, 5))
    assert runner.returncode == 1 and gate.list_hosts() == ["host-0"]


@pytest.mark.known_bug("rollout_accepts_crashing_etcd", "the crash has stopped the rollout")
def test_an_etcd_member_that_crashes_during_its_soak_stops_the_rollout(deployment, request):
    gate = GatedCommand(deployment, soak="1h")
    with start_runner(deployment, "--role", "etcd", *gate.arguments) as runner:
        [name] = wait_until(gate.list_hosts, "the first command runs")
        gate.end_run(name)
        wait_for_states(deployment, "soaking", "pending", "pending")
        deployment.processes[name].kill()
        deployment.processes.pop(name).wait()
        wait_until(lambda: any(host["reason"] for host in list_rollout_hosts(deployment)[:1]),
                   "the rollout has seen the crash")
        deployment.start()
        wait_until(lambda: runner.poll() is not None, "the crash has stopped the rollout",
                   select_timeout(request, 5))
    assert runner.returncode == 1 and gate.list_hosts() == [name]


@pytest.mark.known_bug("rollout_takes_etcd_restart_for_reboot", "the member is done before its reboot")
def test_a_restart_of_etcd_during_the_command_is_not_the_reboot(deployment):
    def restart_member():
        deployment.stop_nodes("etcd-2")
        wait_until(lambda: any(host["was_down"] for host in list_rollout_hosts(deployment)),
                   "the rollout has seen the member down")
        deployment.start()

    gate = GatedCommand(deployment, wait_for="reboot", soak="0s")
    with start_runner(deployment, "--role", "etcd", "etcd-2", *gate.arguments):
        gate.wait_for_run("etcd-2")
        restart_member()
        gate.end_run("etcd-2")
        assert not poll_condition(lambda: get_host_states(deployment) == ["done"], 30), \
            "the member is done before its reboot"


@pytest.mark.known_bug("rollout_counts_dead_controller", "the last live controller is being patched")
def test_the_leader_is_not_patched_while_the_dead_standby_still_has_its_lease(make_cluster):
    cluster = make_cluster().start("--hosts", 1, "--controllers", 2)
    standby = find_standby(cluster)
    etcdctl = build_etcdctl_command(cluster)
    gate = GatedCommand(cluster)
    with start_runner(cluster, "--role", "controller", *gate.arguments):
        gate.wait_for_run(standby)
        registration = run_program(*etcdctl, "get", f"/handoff/controllers/{standby}", "--write-out=json")
        lease_id = json.loads(registration.stdout)["kvs"][0]["lease"]
        # This prolongs the 3 s between a controller's crash and the end of its lease.
        with subprocess.Popen([*etcdctl, "lease", "keep-alive", f"{lease_id:x}"],
                              stdout=subprocess.DEVNULL) as lease_keeper:
            try:
                cluster.kill_nodes(standby)
                # A rollout cannot exclude a crash in the last instant before its next command.
                time.sleep(1)
                gate.end_run(standby)
                assert not poll_condition(lambda: len(gate.list_hosts()) > 1, 20), \
                    "the last live controller is being patched"
            finally:
                lease_keeper.kill()


@pytest.mark.known_bug("old_standby_counts_as_healthy", "the verdict is healthy without a usable standby")
def test_a_standby_that_cannot_read_the_catalog_is_not_healthy(make_cluster):
    def is_healthy():
        return cluster.run_json("cluster", "status")["verdict"] == "healthy"

    cluster = make_cluster().start("--hosts", 1, "--controllers", 2)
    wait_until(is_healthy, "the cluster is healthy")
    # A controller of version 0.2.0 registers without this key.
    key = f"/handoff/catalog-readers/{find_standby(cluster)}"
    assert run_program(*build_etcdctl_command(cluster), "del", key).stdout.strip() == "1"
    assert not poll_condition(is_healthy, 15), "the verdict is healthy without a usable standby"
