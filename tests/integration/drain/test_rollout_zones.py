"""Rollouts beside a zone that has lost some or all of its nodes."""

import json

import pytest

from harness.polling import wait_until
from harness.rollouts import GatedCommand, list_rollout_hosts, start_runner
from harness.timeouts import poll_condition


def get_host_state(cluster, name):
    return cluster.run_json("host", "show", name)["state"]


def list_lost_zones(cluster):
    return cluster.run_json("cluster", "status", exit_code=None).get("lost_zones")


@pytest.mark.known_bug("rollout_cordon_loses_zone", "the cordon has made the zone count as lost")
def test_the_cordon_of_a_rollout_does_not_make_a_zone_count_as_lost(make_cluster):
    cluster = make_cluster().start("--zones", 3, "--hosts", 4)
    # host-0 and host-3 are the hosts of zone-0.
    cluster.kill_nodes("host-3")
    wait_until(lambda: get_host_state(cluster, "host-3") == "down", "host-3 is down")
    wait_until(lambda: list_lost_zones(cluster) == [], "no zone is lost")
    command = GatedCommand(cluster)
    with start_runner(cluster, "host-0", *command.arguments) as runner:
        wait_until(lambda: cluster.list_cordoned_hosts() or runner.poll() is not None,
                   "the rollout cordons host-0 or ends")
        assert not poll_condition(lambda: "zone-0" in (list_lost_zones(cluster) or []), 15), \
            "the cordon has made the zone count as lost"
        command.end_run("host-0")
        wait_until(lambda: runner.poll() is not None, "the rollout ends")


@pytest.mark.known_bug("rollout_fails_hosts_after_runner_zone_loss", "the outage has failed the patched host")
def test_a_patched_host_does_not_fail_if_its_zone_was_lost_together_with_the_runner(make_cluster):
    cluster = make_cluster().start("--zones", 3, "--hosts", 3)
    command = GatedCommand(cluster)
    command.end_run("host-1")
    with start_runner(cluster, "host-1", "host-2", *command.arguments):
        command.wait_for_run("host-2")
    cluster.run_json("cluster", "kill", "zone-1")
    wait_until(lambda: list_lost_zones(cluster) == ["zone-1"], "zone-1 is lost")
    cluster.start()
    wait_until(lambda: list_lost_zones(cluster) == [] and get_host_state(cluster, "host-1") == "up",
               "zone-1 has returned")
    with start_runner(cluster, "resume", *command.log_arguments) as runner:
        def has_ended():
            command.end_run("host-2")
            return runner.poll() is not None

        wait_until(has_ended, "the resumed rollout ends", interval_seconds=0.5)
        host = list_rollout_hosts(cluster)[0]
        assert host["state"] != "failed", f"the outage has failed the patched host: {host['reason']}"
        assert json.loads(runner.communicate()[0])["progress"] == "2/2 done"
