"""Rollouts that cover more than hosts, and one that loses a zone."""

import json
import shlex

from harness.polling import wait_until
from harness.rollouts import GatedCommand, get_host_states, list_rollout_hosts, start_runner, wait_for_states
from harness.verified_load import run_verified_load


def test_one_rollout_restarts_every_daemon_under_verified_load(make_cluster, tmp_path):
    cluster = make_cluster().start("--controllers", 2, "--etcd", 3)
    handoff = shlex.join(map(str, cluster.command))
    run_log = tmp_path / "runs"
    command = (f'echo "$HANDOFF_ROLE $HANDOFF_HOST" >>{run_log} && {handoff} cluster kill "$HANDOFF_HOST" && '
               f"{handoff} cluster up --dir {cluster.directory}")
    nodes_before = cluster.get_nodes()
    with run_verified_load(cluster, ["host-0", "host-1"]):
        rollout = cluster.run_json("rollout", "--role", "all", "--exec", command, "--soak", "200ms",
                                   "--pause-deadline", "10s", "--log-dir", tmp_path)
    assert rollout["progress"] == "10/10 done"
    runs = [line.split() for line in run_log.read_text().splitlines()]
    assert [role for role, _ in runs] == ["controller"] * 2 + ["etcd"] * 3 + ["storage"] * 3 + ["host"] * 2
    assert sorted(name for _, name in runs) == sorted(nodes_before)
    assert all(node["pid"] != nodes_before[name]["pid"] for name, node in cluster.get_nodes().items())


def test_a_failed_server_stops_the_rollout_until_it_is_retried(make_cluster, tmp_path):
    cluster = make_cluster().start()
    flag_path = tmp_path / "is-repaired"
    arguments = ["--exec", f"test -e {flag_path}", "--wait-for", "exit", "--soak", 0, "--log-dir", tmp_path]
    assert "no storage named host-0" in cluster.expect_error("rollout", "host-0", "--role=storage",
                                                             *arguments)
    cluster.run_json("rollout", "--role", "storage,host", "storage-1", "host-0", *arguments, exit_code=1)
    assert get_host_states(cluster) == ["failed", "pending"]
    flag_path.touch()
    rollout = cluster.run_json("rollout", "resume", "--retry", "storage/storage-1", "--log-dir", tmp_path)
    assert [host["name"] for host in rollout["hosts"]] == ["storage/storage-1", "host-0"]
    assert rollout["state"] == "completed"


def test_a_rollout_waits_for_a_lost_zone_and_fails_none_of_its_hosts(make_cluster):
    cluster = make_cluster().start("--zones", 3, "--hosts", 4)
    command = GatedCommand(cluster)
    for host in ["host-0", "host-1", "host-3"]:
        command.end_run(host)
    with start_runner(cluster, *command.arguments) as runner:
        command.wait_for_run("host-2")
        cluster.run_json("cluster", "kill", "zone-1")
        wait_until(lambda: list_rollout_hosts(cluster)[1]["is_zone_lost"], "host-1 waits for its zone")
        command.end_run("host-2")
        wait_for_states(cluster, "done", "unhealthy", "done", "pending")
        problems = cluster.run_json("cluster", "status")["problems"]
        assert [problem for problem in problems if "is lost" in problem] == ["zone zone-1 is lost"]
        assert command.list_hosts() == ["host-0", "host-1", "host-2"]
        cluster.start()
        assert json.loads(runner.communicate()[0])["progress"] == "4/4 done"
