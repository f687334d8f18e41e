import collections
import datetime
import json
import os
import select
import signal
from pathlib import Path

import pytest

from harness.polling import wait_until
from harness.rollouts import (GatedCommand, RestartCommand, get_host_states, start_runner,
                              wait_for_lease_renewals, wait_for_states)
from harness.verified_load import run_verified_load

HOSTS = ["host-0", "host-1", "host-2"]


@pytest.fixture
def command(cluster):
    return RestartCommand(cluster)


def test_rollout_restarts_every_host_once_under_verified_load(make_cluster):
    cluster = make_cluster().start("--hosts", 4)
    command = RestartCommand(cluster)
    hosts_before = cluster.run_json("host", "list")["hosts"]
    names = [host["name"] for host in hosts_before]
    with run_verified_load(cluster, names * 2):
        rollout = cluster.run_json("rollout", "--wave-size", 2, *command.arguments)
    assert rollout["state"] == "completed" and command.list_hosts() == names
    for before, after in zip(hosts_before, cluster.run_json("host", "list")["hosts"]):
        assert after["incarnation"] != before["incarnation"] and not after["is_cordoned"]

    # Only the canary has no patched destination, and only the last wave has no unpatched source for its soak.
    migrations = cluster.run_json("migration", "list")["migrations"]
    move_counts = collections.Counter(entry["vm"] for entry in migrations if entry["outcome"] == "completed")
    assert len(move_counts) == 8 and sum(move_counts.values()) <= 8 + 2 + 2
    assert [entry["progress"] for entry in cluster.run_json("rollout", "list")["rollouts"]] == ["4/4 done"]
    text = cluster.run_text("rollout", "show", rollout["name"]).stdout
    assert "host-3" in text and ["wave_size", "2"] in map(str.split, text.splitlines())
    cluster.run_json("rollout", "delete", rollout["name"])
    assert "no rollout" in cluster.expect_error("rollout", "status")


def test_rollout_waits_while_the_catalog_is_read_only(cluster, command):
    hold = command.create_flag("hold", "host-0")
    with start_runner(cluster, *command.arguments) as runner:
        command.wait_for_run("host-0")
        cluster.signal_nodes(signal.SIGSTOP, "storage-0", "storage-1")
        hold.unlink()
        assert "read-only" in cluster.expect_error("disk", "create", "rejected", "--size", "1M")
        assert "read-only" in cluster.expect_error("host", "stats", "host-0")
        assert any("read-only" in line for line in runner.stderr)
        cluster.signal_nodes(signal.SIGCONT, "storage-0", "storage-1")
        rollout = json.loads(runner.communicate()[0])
    assert "error" not in rollout, rollout
    assert rollout["state"] == "completed" and command.list_hosts() == HOSTS


def test_rollout_survives_a_crash_of_the_runner_and_of_the_controller(cluster, command):
    holds = [command.create_flag("hold", host) for host in HOSTS[:2]]
    with run_verified_load(cluster, HOSTS):
        with start_runner(cluster, *command.arguments):
            command.wait_for_run("host-0")
            assert "is being run by" in cluster.expect_error("rollout", *command.arguments)
        wait_until(lambda: cluster.run_json("rollout", "status")["state"] == "interrupted", "the lease ends")
        with start_runner(cluster, *command.arguments) as runner:
            wait_until(lambda: cluster.run_json("rollout", "status")["state"] == "running", "it has a runner")
            assert get_host_states(cluster) == ["executing", "pending", "pending"]
            holds[0].unlink()
            command.wait_for_run("host-1")
            cluster.kill_nodes("controller-0")
            cluster.start()
            holds[1].unlink()
            rollout = json.loads(runner.communicate()[0])
    assert (rollout["name"], rollout["state"]) == ("rollout-1", "completed")
    assert command.list_hosts() == HOSTS and cluster.list_cordoned_hosts() == []


def test_a_blocked_host_and_a_slow_command_hold_up_no_other_host(make_cluster):
    cluster = make_cluster().start("--hosts", 4)
    command = RestartCommand(cluster)
    hold = command.create_flag("hold", "host-1")
    cluster.attach_new_disk("data", "host-2")
    cluster.run_json("host", "cordon", "host-3")
    with start_runner(cluster, "--wave-size", 2, *command.arguments) as runner:
        wait_for_states(cluster, "done", "executing", "blocked", "done")
        hold.unlink()
        rollout = json.loads(runner.communicate()[0])
    assert runner.returncode == 1 and "disk data" in rollout["hosts"][2]["reason"]
    assert "host-2" not in command.list_hosts() and cluster.list_cordoned_hosts() == ["host-3"]

    cluster.run_json("disk", "detach", "data")
    assert cluster.run_json("rollout", "resume", *command.log_arguments)["state"] == "completed"
    assert command.list_hosts() == [*HOSTS, "host-3"]


def test_failed_hosts_stay_cordoned_and_count_against_the_wave_size(make_cluster):
    cluster = make_cluster().start("--hosts", 4)
    command = RestartCommand(cluster)
    flags = [command.create_flag("fail", host) for host in HOSTS[1:]]
    for _ in range(2):
        rollout = cluster.run_json("rollout", "--wave-size", 2, *command.arguments, exit_code=1)
        assert get_host_states(cluster) == ["done", "failed", "failed", "pending"]
        assert command.list_hosts() == HOSTS and cluster.list_cordoned_hosts() == HOSTS[1:]
    assert "code 3" in rollout["hosts"][1]["reason"]
    assert Path(rollout["hosts"][1]["output_path"]).read_text() == "patch failed\n"
    assert "part of rollout-1" in cluster.expect_error("rollout", "--exec", "true", *command.log_arguments)

    resume = ["rollout", "resume", *command.log_arguments]
    assert "pending" in cluster.expect_error(*resume, "--retry", "host-3")
    flags[0].unlink()
    cluster.run_json(*resume, "--retry", "host-1", "--skip", "host-2")
    assert get_host_states(cluster) == ["done", "done", "skipped", "done"]
    assert cluster.list_cordoned_hosts() == ["host-2"]


def test_a_host_cannot_acquire_a_disk_between_its_drain_and_its_return(cluster, command):
    def expect_held_host():
        assert "rollout-1 holds host host-0" in cluster.expect_error("host", "uncordon", "host-0")
        assert "cordoned" in cluster.expect_error("disk", "attach", "data", "--host", "host-0")

    hold = command.create_flag("hold", "host-0")
    cluster.create_workload_vm("web")
    cluster.run_json("disk", "create", "data", "--size", "1M")
    cluster.run_json("host", "cordon", "host-1", "host-2")
    with start_runner(cluster, "start", "host-0", *command.arguments) as runner:
        wait_for_states(cluster, "draining")
        assert cluster.run_json("rollout", "pause")["state"] == "paused"
        cluster.run_json("host", "uncordon", "host-2")
        wait_until(lambda: "paused" in cluster.run_json("rollout", "status")["hosts"][0]["reason"],
                   "the drain has ended")
        expect_held_host()
        assert command.list_hosts() == []
        with start_runner(cluster, "resume", *command.log_arguments):
            command.wait_for_run("host-0")
            expect_held_host()
            cluster.run_json("host", "cordon", "host-0")
            hold.unlink()
            assert runner.wait() == 0
    assert cluster.list_cordoned_hosts() == HOSTS[:2]


def test_cancel_ends_the_drains_of_an_interrupted_rollout_for_good(cluster, command):
    cluster.create_workload_vm("web", precopy_duration="10m")
    with start_runner(cluster, *command.arguments) as runner:
        wait_until(lambda: cluster.run_json("migration", "list")["migrations"], "a migration has started")
        runner.send_signal(signal.SIGINT)
        assert "handoff rollout resume rollout-1" in runner.communicate()[1]
    assert runner.returncode == 3
    assert cluster.run_json("rollout", "cancel", *command.log_arguments)["state"] == "cancelled"
    assert [drain["state"] for drain in cluster.run_json("drain", "list")["drains"]] == ["cancelled"]
    assert "cancelled" in cluster.expect_error("rollout", "resume", *command.log_arguments)
    assert command.list_hosts() == cluster.list_cordoned_hosts() == []
    assert cluster.run_json("vm", "show", "web")["host"] == "host-0"


def test_a_drain_command_outlives_its_runner_and_ends_with_a_cancellation(cluster, request):
    drain_command = GatedCommand(cluster)
    arguments = ["--exec", "false", "--drain-exec", drain_command.text, *drain_command.log_arguments]
    with start_runner(cluster, "host-0", *arguments):
        # Unlike the PID, which a busy machine reuses within seconds, it names only this process.
        process_descriptor = os.pidfd_open(drain_command.wait_for_run("host-0"))
    request.addfinalizer(lambda: os.close(process_descriptor))
    assert cluster.list_cordoned_hosts() == ["host-0"]
    with start_runner(cluster, "resume", *drain_command.log_arguments) as runner:
        wait_for_lease_renewals(cluster)
        assert not select.select([process_descriptor], [], [], 0)[0], "the command has exited"
        cluster.run_json("rollout", "cancel", *drain_command.log_arguments)
        runner.communicate()
    assert select.select([process_descriptor], [], [], 0)[0], "the command has not exited"
    assert drain_command.list_hosts() == ["host-0"]
    assert cluster.run_json("drain", "list")["drains"] == cluster.list_cordoned_hosts() == []


def test_a_host_is_healthy_only_after_the_expected_restart_or_reboot(cluster, command):
    def get_failure_reason(host, *arguments):
        rollout = cluster.run_json("rollout", "start", host, "--health-timeout=1s", *arguments, exit_code=1)
        return rollout["hosts"][0]["reason"]

    assert "not restarted" in get_failure_reason("host-0", "--exec", "true", *command.log_arguments)
    assert "not rebooted" in get_failure_reason("host-1", "--wait-for", "reboot", *command.arguments)
    assert "timed out" in get_failure_reason("host-2", "--exec", "sleep 600", "--exec-timeout", "100ms",
                                             *command.log_arguments)
    assert cluster.list_cordoned_hosts() == HOSTS


def test_a_selector_limits_the_hosts_and_the_command_is_not_rewritten(make_cluster, tmp_path):
    cluster = make_cluster().start("--node-option", "host-1:label=rack=a")
    arguments = ["rollout", "--wait-for", "exit", "--soak", 0, "--log-dir", tmp_path / "log $(directory)",
                 "--exec", "echo '$HANDOFF_HOST {} {host}' \"$HANDOFF_HOST $HANDOFF_ROLLOUT\""]
    assert "matches none" in cluster.expect_error(*arguments, "--selector", "rack=b")
    assert "host-9" in cluster.expect_error(*arguments, "--to", "host-9")
    assert "--wave-size" in cluster.expect_error(*arguments, "--wave-size", 0, exit_code=2)
    assert cluster.run_json(*arguments, "--dry-run")["rollout_hosts"] == HOSTS[:2]
    [host] = cluster.run_json(*arguments, "--selector", "rack=a")["hosts"]
    assert Path(host["output_path"]).read_text() == "$HANDOFF_HOST {} {host} host-1 rollout-1\n"


def test_a_command_without_a_name_means_the_only_unfinished_rollout(cluster, tmp_path):
    options = ["--wait-for", "exit", "--soak", 0, "--log-dir", tmp_path]
    cluster.run_json("rollout", "host-0", "--exec", "false", *options, exit_code=1)
    cluster.run_json("rollout", "host-1", "--exec=false", *options, exit_code=1)
    cluster.run_json("rollout", "host-2", *options, "--exec", "true")
    cancel = ["rollout", "cancel", "--log-dir", tmp_path]
    assert "rollout-1, rollout-2" in cluster.expect_error(*cancel)
    assert "is completed" in cluster.expect_error(*cancel, "rollout-3")
    cluster.run_json(*cancel, "rollout-2")
    assert cluster.run_json(*cancel)["name"] == "rollout-1"
    assert cluster.run_json("rollout", "status")["name"] == "rollout-3"
    assert "staus" in cluster.expect_error("rollout", "staus", exit_code=2)


def test_resume_follows_another_runner_and_exits_as_it_does(cluster):
    gate = GatedCommand(cluster)
    with start_runner(cluster, *gate.arguments) as runner:
        gate.wait_for_run("host-0")
        with start_runner(cluster, "resume", *gate.log_arguments) as follower:
            wait_for_lease_renewals(cluster)
            assert follower.poll() is None
            gate.end_run("host-0", exit_code=1)
            assert (runner.wait(), follower.wait()) == (1, 1)


def test_no_host_starts_after_the_end_time(cluster):
    gate = GatedCommand(cluster)
    resume = ["resume", *gate.log_arguments]
    assert "YYYY" in cluster.expect_error("rollout", *gate.arguments, "--end-time", "05:00", exit_code=2)
    end_time = datetime.datetime.now() + datetime.timedelta(days=1)
    with start_runner(cluster, *gate.arguments, "--end-time", f"{end_time:%Y-%m-%d %H:%M}") as runner:
        gate.wait_for_run("host-0")
        with start_runner(cluster, *resume, "--end-time", "1ms"):
            wait_until(lambda: cluster.run_json("rollout", "status")["is_expired"], "the end time has passed")
        gate.end_run("host-0")
        assert runner.wait() == 1
    assert "end time" in cluster.expect_error("rollout", *resume)
    assert get_host_states(cluster) == ["done", "pending", "pending"]
    for host in HOSTS[1:]:
        gate.end_run(host)
    cluster.run_json("rollout", *resume, "--end-time", "1h")


@pytest.mark.parametrize(("time_zone", "utc_offset_hours"),
                         [("JST-9", 9), ("<-03>3", -3), ("Asia/Tokyo", 9)])
def test_the_end_time_is_in_the_local_time_zone(cluster, time_zone, utc_offset_hours):
    end_time = datetime.datetime.now(datetime.timezone.utc) - datetime.timedelta(hours=1)
    local_time = end_time + datetime.timedelta(hours=utc_offset_hours)
    rollout = cluster.run_json("rollout", "--exec", "false", "--log-dir", cluster.directory / "rollout-logs",
                               "--end-time", f"{local_time:%Y-%m-%d %H:%M}",
                               environment={"TZ": time_zone}, exit_code=1)
    assert rollout["start_deadline_time"] == f"{end_time:%Y-%m-%dT%H:%M}:00Z"
    assert get_host_states(cluster) == ["pending"] * 3


def test_a_nearly_full_fleet_is_patched_with_fewer_hosts_at_a_time(make_cluster):
    cluster = make_cluster().start("--hosts", 4, "--host-option", "max-vms=2")
    gate = GatedCommand(cluster)
    with run_verified_load(cluster, (HOSTS + ["host-3"] + HOSTS)[:6]):
        with start_runner(cluster, "--wave-size", 3, *gate.arguments) as runner:
            gate.end_run("host-0")
            gate.wait_for_run("host-1")
            wait_until(lambda: "waits for capacity" in cluster.run_json("rollout", "status")["reason"],
                       "the next host waits")
            assert get_host_states(cluster) == ["done", "executing", "pending", "pending"]
            for host in ["host-1", "host-2", "host-3"]:
                gate.end_run(host)
            assert runner.wait() == 0
