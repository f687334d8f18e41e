"""A rollout stops after a bad patch, and waits while the cluster cannot spare a machine."""

import json
import os
import re
import shutil
import signal

import pytest

from harness.cluster import LONG_HANDOFF_LIMITS
from harness.delay_proxy import DelayProxy
from harness.deployment import Deployment
from harness.polling import wait_until
from harness.programs import run_program
from harness.qemu import list_qemu_processes
from harness.rollouts import (GatedCommand, get_host_states, list_rollout_hosts, start_runner,
                              wait_for_lease_renewals, wait_for_reason, wait_for_states)

SHORT_NODE_TIMEOUT = ("--controller-option", "node-timeout=3s")


def read_failed_result(runner):
    rollout = json.loads(runner.communicate()[0])
    assert runner.returncode == 1 and rollout["state"] == "incomplete"
    return rollout["hosts"]


def test_the_wave_doubles_from_one_canary(make_cluster):
    cluster = make_cluster().start("--hosts", 8)
    gate = GatedCommand(cluster)
    with start_runner(cluster, "--wave-size", 4, *gate.arguments) as runner:
        for first_index, count in [(0, 1), (1, 2), (3, 4), (7, 1)]:
            wait_for_states(cluster, *(["done"] * first_index + ["executing"] * count + ["pending"] * 8)[:8])
            for index in range(first_index, first_index + count):
                gate.end_run(f"host-{index}")
        assert runner.wait() == 0


def test_a_canary_that_cannot_start_guests_is_the_only_patched_host(cluster):
    cluster.run_json("disk", "create", "root", "--size", "1M")
    cluster.run_json("vm", "create", "guest", "--host", "host-1", "--disk", "root", "--driver", "qemu",
                     "--memory", "16M")
    program = cluster.directory / "broken-qemu"
    program.write_text('#!/bin/sh\ncase "$*" in *-incoming*) echo "missing library" >&2; exit 127;; esac\n'
                       'exec qemu-system-x86_64 "$@"\n')
    program.chmod(0o700)
    gate = GatedCommand(cluster, wait_for="restart")
    with start_runner(cluster, "--wave-size", 3, *gate.arguments) as runner:
        gate.wait_for_run("host-0")
        cluster.kill_nodes("host-0")
        cluster.start("--node-option", f"host-0:qemu-program={program}")
        gate.end_run("host-0")
        assert "did not accept vm guest" in read_failed_result(runner)[0]["reason"]
    assert gate.list_hosts() == cluster.list_cordoned_hosts() == ["host-0"]
    assert cluster.run_json("vm", "show", "guest")["restart_count"] == 0


def test_a_canary_that_crashes_under_a_vm_is_the_only_patched_host(cluster):
    cluster.create_workload_vm("web", host="host-2")
    gate = GatedCommand(cluster, soak="1h")
    with start_runner(cluster, "--wave-size", 3, *gate.arguments) as runner:
        gate.end_run("host-0")
        wait_until(lambda: cluster.run_json("vm", "show", "web")["host"] == "host-0", "the canary has a VM")
        cluster.kill_nodes("host-0")
        cluster.start()
        assert "crashed" in read_failed_result(runner)[0]["reason"]
    assert gate.list_hosts() == cluster.list_cordoned_hosts() == ["host-0"]


def test_the_last_host_is_drained_again_if_it_is_deferred(cluster):
    cluster.create_workload_vm("web", host="host-2", precopy_duration="1h")
    gate = GatedCommand(cluster, soak="0")
    with start_runner(cluster, "--wave-size", 2, "--to", "host-0", "--max-attempts", 1, *gate.arguments):
        gate.end_run("host-0")
        wait_for_states(cluster, "done", "executing", "draining")
        wait_for_lease_renewals(cluster)
        gate.end_run("host-1")
        wait_for_states(cluster, "done", "done", "draining")
        [migration] = wait_until(lambda: cluster.run_json("migration", "list")["migrations"], "web migrates")
        cluster.run_json("migration", "cancel", migration["id"])
        wait_until(lambda: list_rollout_hosts(cluster)[2]["attempt_count"] == 2, "host-2 is drained again")


def create_qemu_vm(cluster, name, host, base=None):
    cluster.run_json("disk", "create", name, "--size", "1M", *(["--base", base] if base else []))
    cluster.run_json("vm", "create", name, "--host", host, "--disk", name, "--driver=qemu", "--memory=16M")


def move_and_crash_vm(cluster, name, host):
    """Returns when the cluster's only QEMU guest has been restarted."""
    cluster.run_json("vm", "migrate", name, "--to", host, *LONG_HANDOFF_LIMITS)
    [process] = wait_until(lambda: len(found := list_qemu_processes(cluster)) == 1 and found, "one QEMU runs")
    os.kill(process.pid, signal.SIGKILL)
    wait_until(lambda: cluster.run_json("vm", "show", name)["restart_count"] == 1, "the VM has restarted")


def test_a_panic_beside_a_running_vm_fails_the_soak(cluster):
    # mov dx, 0x505; mov al, 1; out dx, al (the pvpanic port); hlt; jmp $-1
    cluster.import_image("panic", bytes.fromhex("ba0505 b001 ee f4 ebfd").ljust(510, b"\0") + b"\x55\xaa")
    gate = GatedCommand(cluster, soak="1h")
    with start_runner(cluster, "host-0", *gate.arguments) as runner:
        gate.end_run("host-0")
        wait_for_states(cluster, "soaking")
        cluster.create_workload_vm("web")
        create_qemu_vm(cluster, "broken", "host-0", base="panic")
        wait_for_states(cluster, "failed")
        assert "vm broken crashed" in read_failed_result(runner)[0]["reason"]
    assert cluster.run_json("host", "show", "host-0")["vm_crash_count"] == 1


def test_a_crash_that_no_poll_has_seen_fails_the_soak(cluster):
    gate = GatedCommand(cluster, soak="1h")
    with start_runner(cluster, "host-0", *gate.arguments):
        gate.end_run("host-0")
        wait_for_states(cluster, "soaking")
    create_qemu_vm(cluster, "guest", "host-1")
    move_and_crash_vm(cluster, "guest", "host-0")
    with start_runner(cluster, "resume", *gate.log_arguments):
        wait_for_reason(cluster, "vm guest crashed")


def test_a_crash_on_the_next_host_does_not_fail_the_soak(cluster):
    gate = GatedCommand(cluster, soak="1h")
    with start_runner(cluster, "host-0", *gate.arguments) as runner:
        gate.end_run("host-0")
        wait_for_states(cluster, "soaking")
        cluster.create_workload_vm("web")
        create_qemu_vm(cluster, "guest", "host-0")
        wait_for_lease_renewals(cluster)
        runner.send_signal(signal.SIGSTOP)
        move_and_crash_vm(cluster, "guest", "host-1")
        runner.send_signal(signal.SIGCONT)
        wait_for_lease_renewals(cluster)
        assert get_host_states(cluster) == ["soaking"]


def test_a_retry_starts_no_drain_that_a_first_attempt_could_not(make_cluster):
    cluster = make_cluster().start(*SHORT_NODE_TIMEOUT)
    cluster.run_json("disk", "create", "data", "--size", "1M")
    gate = GatedCommand(cluster)
    gate.end_run("host-0", exit_code=1)
    cluster.run_json("rollout", "host-0", *gate.arguments, exit_code=1)
    cluster.kill_nodes("storage-2")
    wait_until(lambda: cluster.run_json("cluster", "status")["replica_health"]["degraded_log_count"],
               "a log is degraded")
    retry = ["resume", *gate.log_arguments, "--retry", "host-0"]
    with start_runner(cluster, *retry):
        assert wait_for_reason(cluster, "storage is at risk")["drain_id"] == 0
    expire = ["resume", *gate.log_arguments, "--end-time", "1ms"]
    assert "end time" in cluster.run_json("rollout", *expire, exit_code=1)["hosts"][0]["reason"]
    cluster.start()
    cluster.wait_until_replicas_match()
    assert "end time" in cluster.run_json("rollout", *retry, exit_code=1)["hosts"][0]["reason"]
    assert len(cluster.run_json("drain", "list")["drains"]) == 1


def test_a_done_host_that_goes_down_stops_the_rollout_unless_it_recovers(make_cluster):
    cluster = make_cluster().start("--hosts", 3, *SHORT_NODE_TIMEOUT)
    gate = GatedCommand(cluster)
    with start_runner(cluster, *gate.arguments) as runner:
        gate.end_run("host-0")
        gate.wait_for_run("host-1")
        cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
        wait_for_states(cluster, "unhealthy", "executing", "pending")
        cluster.start()
        wait_for_states(cluster, "done", "executing", "pending")
        cluster.kill_nodes("host-0")
        wait_for_states(cluster, "unhealthy", "executing", "pending")
        gate.end_run("host-1")
        assert [host["state"] for host in read_failed_result(runner)] == ["failed", "done", "pending"]
    assert cluster.list_cordoned_hosts() == []


def test_the_exit_code_shows_a_host_that_died_too_recently_to_be_reported_as_down(make_cluster):
    cluster = make_cluster().start("--hosts", 2, "--controller-option", "node-timeout=1h")
    gate = GatedCommand(cluster)
    with start_runner(cluster, *gate.arguments) as runner:
        gate.end_run("host-0")
        gate.wait_for_run("host-1")
        cluster.kill_nodes("host-0")
        gate.end_run("host-1")
        assert "does not answer" in read_failed_result(runner)[0]["reason"]
    cluster.kill_nodes("host-1")
    assert "1 failed" in cluster.expect_error("rollout", "resume", "--skip", "host-0", *gate.log_arguments)


def test_a_host_returns_to_service_only_after_its_health_command(cluster, tmp_path):
    arguments = ["rollout", "--exec", "true", "--wait-for", "exit", "--soak", 0, "--log-dir", tmp_path,
                 "--health-exec", f'echo >>{tmp_path}/tries; test -e {tmp_path}/"$HANDOFF_HOST"']
    [host] = cluster.run_json(*arguments, "host-2", "--health-timeout", "1s", exit_code=1)["hosts"]
    assert "health command" in host["reason"]
    (tmp_path / "tries").write_text("")
    with start_runner(cluster, *arguments[1:], "host-0") as runner:
        wait_until(lambda: len((tmp_path / "tries").read_text()) >= 2, "the health command is repeated")
        assert cluster.list_cordoned_hosts() == ["host-0", "host-2"]
        (tmp_path / "host-0").touch()
        assert runner.wait() == 0


def test_no_host_starts_while_storage_is_at_risk(make_cluster):
    cluster = make_cluster().start(*SHORT_NODE_TIMEOUT)
    cluster.create_workload_vm("web")
    gate = GatedCommand(cluster)
    cluster.kill_nodes("storage-0")
    wait_until(lambda: cluster.run_json("cluster", "status")["replica_health"]["degraded_log_count"],
               "logs are degraded")
    with start_runner(cluster, "host-0", *gate.arguments) as runner:
        wait_for_states(cluster, "pending")
        wait_until(lambda: "at risk" in cluster.run_json("rollout", "status")["reason"], "the rollout waits")
        assert get_host_states(cluster) == ["pending"]
        gate.end_run("host-0")
        cluster.start()
        assert runner.wait() == 0


@pytest.fixture
def start_converged_cluster(request, installed_prefix, tmp_path):
    """Starts a deployment whose two hosts are on the first two machines of `group`."""
    def start_cluster(group):
        cluster = Deployment(installed_prefix, tmp_path)
        request.node.clusters = [cluster]
        request.addfinalizer(cluster.destroy)
        cluster.addresses["HOSTS"] = cluster.addresses[group][:2]
        cluster.create_configs()
        cluster.start()
        return cluster

    return start_cluster


def test_machines_that_share_a_storage_quorum_are_patched_one_after_another(start_converged_cluster):
    cluster = start_converged_cluster("STORAGE")
    cluster.run_json("disk", "create", "data", "--size", "1M")
    gate = GatedCommand(cluster)
    with start_runner(cluster, "host-0", *gate.arguments) as first_runner:
        gate.wait_for_run("host-0")
        assert list_rollout_hosts(cluster)[0]["colocated_nodes"] == ["storage/storage-0"]
        with start_runner(cluster, "host-1", *gate.arguments) as second_runner:
            wait_for_reason(cluster, "storage cannot spare storage-0, storage-1", "rollout-2")
            cluster.stop_nodes("storage-0")
            wait_until(lambda: cluster.run_json("storage", "show", "storage-0")["state"] == "down",
                       "the server is down")
            gate.end_run("host-0")
            wait_for_reason(cluster, "storage/storage-0 is not up", "rollout-1")
            wait_for_reason(cluster, "storage is at risk", "rollout-2")
            assert gate.list_hosts() == ["host-0"]
            gate.end_run("host-1")
            cluster.start()
            assert (first_runner.wait(), second_runner.wait()) == (0, 0)


def test_a_machine_that_the_control_plane_needs_is_patched_only_on_request(start_converged_cluster):
    def get_blocking_reason():
        rollout = cluster.run_json("rollout", "host-0", *gate.arguments, "--health-timeout=1s", exit_code=1)
        [host] = rollout["hosts"]
        assert host["state"] == "blocked" and gate.list_hosts() == cluster.list_cordoned_hosts() == []
        return host["reason"]

    def restart_all_except(name):
        cluster.start()
        cluster.stop_nodes(name)
        wait_until(lambda: [node["state"] for node in cluster.wait_for_success("cluster", "status")["nodes"]]
                   .count("up") == len(cluster.processes), "the other nodes are up")

    cluster = start_converged_cluster("CONTROL")
    gate = GatedCommand(cluster)
    gate.end_run("host-0")
    restart_all_except("etcd-2")
    assert "etcd would lose its quorum without etcd-0" in get_blocking_reason()
    restart_all_except("controller-1")
    assert "no controller would be up without controller-0" in get_blocking_reason()
    cluster.run_json("rollout", "host-0", *gate.arguments, "--allow-controller-outage")


def list_etcd_nodes(cluster):
    nodes = cluster.run_json("cluster", "status", exit_code=None).get("nodes", [])
    return [node for node in nodes if node["role"] == "etcd"]


def wait_for_etcd_states(cluster, *states):
    wait_until(lambda: tuple(node["state"] for node in list_etcd_nodes(cluster)) == states,
               f"the etcd members have the states {states}")


def test_an_etcd_member_that_returns_during_the_command_counts_as_rebooting(start_converged_cluster):
    cluster = start_converged_cluster("CONTROL")
    cluster.stop_nodes("etcd-0")
    wait_for_etcd_states(cluster, "down", "up", "up")
    gate = GatedCommand(cluster)
    with start_runner(cluster, "host-0", *gate.arguments):
        gate.wait_for_run("host-0")
        cluster.start()
        with start_runner(cluster, "host-1", *gate.arguments):
            wait_for_reason(cluster, "etcd would lose its quorum without etcd-0, etcd-1", "rollout-2")
    assert gate.list_hosts() == ["host-0"]


def test_a_slow_etcd_is_up_and_its_quorum_is_checked(start_converged_cluster, request):
    cluster = start_converged_cluster("CONTROL")
    proxies = [DelayProxy((address, 2381), (address, 2379)) for address in cluster.addresses["CONTROL"]]
    controllers = cluster.list_node_names("controller")
    cluster.stop_nodes(*controllers)
    for name, proxy in zip(controllers, proxies):
        request.addfinalizer(proxy.close)
        path = cluster.directory / f"{name}.conf"
        path.write_text(path.read_text().replace(":2379", ":2381"))
    cluster.start()
    cluster.stop_nodes("etcd-2")
    for proxy in proxies:
        proxy.delay_seconds = 0.55
    wait_for_etcd_states(cluster, "up", "up", "down")
    gate = GatedCommand(cluster)
    with start_runner(cluster, "host-0", *gate.arguments):
        wait_for_reason(cluster, "etcd would lose its quorum without etcd-0")
    assert gate.list_hosts() == []


def test_an_etcd_member_with_several_client_urls_is_found_on_its_machine(start_converged_cluster):
    cluster = start_converged_cluster("CONTROL")
    # etcd sorts its URLs, so this address, which belongs to no host's machine, is the first.
    first_url = f"https://{cluster.addresses['CONTROL'][0].rpartition('.')[0]}.0:2379"
    cluster.stop_nodes("etcd-0")
    path = cluster.directory / "etcd-0.conf"
    path.write_text(path.read_text().replace("ADVERTISE_CLIENT_URLS=", f"ADVERTISE_CLIENT_URLS={first_url},"))
    cluster.start()
    cluster.stop_nodes("etcd-2")
    wait_for_etcd_states(cluster, "up", "up", "down")
    assert list_etcd_nodes(cluster)[0]["address"] == first_url
    gate = GatedCommand(cluster)
    with start_runner(cluster, "host-0", *gate.arguments):
        wait_for_reason(cluster, "etcd would lose its quorum without etcd-0")
    assert gate.list_hosts() == []


def test_an_etcd_learner_is_not_part_of_the_quorum(start_converged_cluster):
    def run_etcdctl(*arguments):
        stem = cluster.directory / "tls/etcd/etcd-0"
        return run_program("etcdctl", "--endpoints", f"https://{addresses[0]}:2379", "--cacert",
                           cluster.directory / "tls/ca.crt", "--cert", f"{stem}.crt", "--key", f"{stem}.key",
                           "member", *arguments, exit_code=None).stdout

    def remove_member():
        members = run_etcdctl("list").splitlines()
        for line in members:
            if " etcd-2," in line:
                run_etcdctl("remove", line.partition(",")[0])
        return len(members) == 2

    cluster = start_converged_cluster("CONTROL")
    addresses = cluster.addresses["CONTROL"]
    cluster.stop_nodes("etcd-2")
    shutil.rmtree(cluster.directory / "data/etcd-2")
    wait_until(remove_member, "etcd-2 is removed")
    wait_until(lambda: run_etcdctl("add", "etcd-2", "--learner", f"--peer-urls=https://{addresses[2]}:2380")
               or len(run_etcdctl("list").splitlines()) == 3, "etcd-2 is added")
    with open(cluster.directory / "etcd-2.conf", "a") as file:
        file.write("ETCD_INITIAL_CLUSTER_STATE=existing\n")
    cluster.start()
    gate = GatedCommand(cluster)
    with start_runner(cluster, "host-0", *gate.arguments):
        wait_for_reason(cluster, "etcd would lose its quorum without etcd-0: 1 of 2")
    assert gate.list_hosts() == []


def test_no_command_starts_while_the_name_of_a_running_daemon_does_not_resolve(start_converged_cluster):
    cluster = start_converged_cluster("CONTROL")
    # The resolver rejects a label of this length without a query.
    name = "x" * 64
    cluster.stop_nodes("etcd-2")
    path = cluster.directory / "etcd-2.conf"
    path.write_text(re.sub("(ADVERTISE_CLIENT_URLS=.*)", rf"\1,https://{name}:2379", path.read_text()))
    cluster.start()
    wait_until(lambda: name in str(list_etcd_nodes(cluster)), "etcd-2 advertises the name")
    gate = GatedCommand(cluster)
    with start_runner(cluster, "host-0", *gate.arguments):
        wait_for_reason(cluster, "etcd/etcd-2 may be on this host's machine")
    assert gate.list_hosts() == []
