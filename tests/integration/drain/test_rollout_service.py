"""A rollout outlives its terminal, and the service continues it after its own restart."""

import json
import os
import pty
import signal
import subprocess
from pathlib import Path

from harness.polling import wait_until
from harness.rollouts import (GatedCommand, get_host_states, start_runner, wait_for_lease_renewals,
                              wait_for_states)


def get_state(cluster):
    return cluster.run_json("rollout", "status")["state"]


def test_a_detached_rollout_continues_after_its_terminal_closes(cluster, tmp_path):
    command = GatedCommand(cluster)
    report_path = tmp_path / "report.html"
    master, terminal = pty.openpty()
    # The exit of a session's leader sends SIGHUP to the foreground process group.
    subprocess.run(["setsid", "--ctty", "env", "--default-signal=HUP", *cluster.command, "rollout", "--json",
                    *command.arguments, "--detach", "--report", report_path],
                   stdin=terminal, stdout=(tmp_path / "output").open("w"), stderr=terminal, check=True)
    os.close(terminal)
    os.close(master)
    started = json.loads((tmp_path / "output").read_text())
    try:
        assert started["state"] == "running" and started["runner"].endswith(f":{started['pid']}")
        for index in range(3):
            command.end_run(f"host-{index}")
        assert cluster.run_json("rollout", "wait")["state"] == "completed"
        wait_until(report_path.exists, "the report exists")
    except BaseException:
        os.kill(started["pid"], signal.SIGKILL)
        raise
    assert "host-2: done" in Path(started["log_path"]).read_text()


def test_the_service_continues_after_a_crash_and_keeps_a_pause(cluster):
    cluster.create_workload_vm("vm")
    command = GatedCommand(cluster)
    with start_runner(cluster, "serve", *command.log_arguments):
        assert cluster.run_json("rollout", "--detach", *command.service_arguments)["state"] == "running"
        command.wait_for_run("host-0")
        assert "run by" in cluster.expect_error("rollout", "resume", "--local", *command.log_arguments)
        cluster.run_json("rollout", "pause")
    command.end_run("host-0")

    with start_runner(cluster, "serve", *command.log_arguments) as service:
        wait_for_states(cluster, "done", "pending", "pending")
        wait_for_lease_renewals(cluster)
        assert get_state(cluster) == "paused" and command.list_hosts() == ["host-0"]
        with start_runner(cluster, "resume", *command.log_arguments) as follower:
            command.wait_for_run("host-1")
            follower.send_signal(signal.SIGINT)
            assert "the service continues" in follower.communicate()[1]
        command.end_run("host-1", exit_code=3)
        assert "1 failed" in cluster.expect_error("rollout", "wait")

        command.end_run("host-1")
        command.end_run("host-2")
        resumed = cluster.run_json("rollout", "resume", "--service", "--retry", "host-1")
        assert resumed["state"] == "completed"
        service.terminate()
        assert "host=host-2 state=done" in service.communicate()[1] and service.returncode == 0
    assert command.list_hosts() == ["host-0", "host-1", "host-1", "host-2"]


def test_the_service_runs_rollouts_concurrently_and_cancels_one(cluster):
    command = GatedCommand(cluster)
    with start_runner(cluster, "serve", *command.log_arguments):
        for hosts in (["host-0"], ["host-1", "host-2"]):
            cluster.run_json("rollout", *hosts, "--detach", *command.service_arguments)
            command.wait_for_run(hosts[0])
        cluster.run_json("rollout", "cancel", "rollout-2", "--service", "--detach")
        command.end_run("host-0")
        command.end_run("host-1")
        assert cluster.run_json("rollout", "wait", "rollout-1")["state"] == "completed"
        assert cluster.run_json("rollout", "wait", "rollout-2", exit_code=1)["state"] == "cancelled"
    assert command.list_hosts() == ["host-0", "host-1"] and cluster.list_cordoned_hosts() == []


def test_a_late_service_starts_neither_a_refused_nor_an_interrupted_rollout(cluster):
    command = GatedCommand(cluster)
    cluster.expect_error("rollout", "--local", *command.service_arguments, exit_code=2)
    with start_runner(cluster, "host-0", *command.arguments) as runner:
        command.wait_for_run("host-0")
        runner.send_signal(signal.SIGINT)
        runner.wait()
    command.end_run("host-0")
    with start_runner(cluster, "wait", "rollout-1") as follower:
        assert "no service" in cluster.expect_error("rollout", "host-1", *command.service_arguments)
        assert "no process runs rollout-1" in follower.communicate()[1] and follower.returncode == 1

    with start_runner(cluster, "serve", *command.log_arguments) as service:
        wait_until(lambda: cluster.run_json("rollout", "status", "rollout-2")["revision"] > 5, "renewals")
        service.terminate()
        service.wait()
    assert get_host_states(cluster, "rollout-1") == ["executing"]
    assert get_host_states(cluster, "rollout-2") == ["pending"]
    command.end_run("host-1")
    cluster.run_json("rollout", "resume", "rollout-2", "--local", *command.log_arguments)
    assert command.list_hosts() == ["host-0", "host-1"]
