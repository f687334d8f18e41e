"""A rollout's command never runs twice at once, and its end is noticed."""

import datetime
import glob
import json
import os
import signal
import subprocess
from pathlib import Path

import pytest

from harness.polling import wait_until
from harness.programs import make_environment, run_program
from harness.rollouts import (GatedCommand, get_host_states, start_runner, wait_for_lease_renewals,
                              wait_for_reason, wait_for_states)


@pytest.fixture
def cluster(make_cluster):
    return make_cluster().start("--hosts", 1)


def is_alive(pid):
    try:
        return ") Z" not in Path(f"/proc/{pid}/stat").read_text()
    except OSError:
        return False


def wait_for_pids(directory, count):
    wait_until(lambda: len(list(directory.glob("child.*"))) == count, f"{count} children have started")
    return [int(path.suffix[1:]) for path in directory.glob("child.*")]


def format_child(launcher, setup=":"):
    """Returns shell code that starts a background process, which creates the file child.PID."""
    return f"{launcher} /bin/sh -c '{setup}; : >child.$$; exec /bin/sleep 600' & "


def test_a_timeout_ends_every_process_before_the_host_fails(cluster):
    # The children ignore SIGTERM. The last two leave the process group, and one drops its environment.
    children = [format_child(launcher, 'trap "" TERM') for launcher in ["", "setsid", "env -i timeout 600"]]
    gate = GatedCommand(cluster, "".join(children) + ":")
    with start_runner(cluster, *gate.arguments) as runner:
        pid = gate.wait_for_run("host-0")
        child_pids = wait_for_pids(gate.directory, len(children))
        # This is how `timeout` learns that its time has passed.
        os.kill(os.getpgid(pid), signal.SIGALRM)
        wait_for_states(cluster, "failed")
        assert not any(map(is_alive, child_pids))
        assert "timed out" in json.loads(runner.communicate()[0])["hosts"][0]["reason"]


def test_a_failed_command_leaves_no_background_process(cluster):
    gate = GatedCommand(cluster, format_child("") + ":")
    with start_runner(cluster, *gate.arguments) as runner:
        [child_pid] = wait_for_pids(gate.directory, 1)
        gate.end_run("host-0", exit_code=5)
        assert runner.wait() == 1 and not is_alive(child_pid)


def test_a_host_stays_cordoned_while_a_background_process_could_reboot_it(cluster):
    gate = GatedCommand(cluster, format_child("") + ":")
    with start_runner(cluster, *gate.arguments):
        [child_pid] = wait_for_pids(gate.directory, 1)
    gate.end_run("host-0")
    with start_runner(cluster, "resume", *gate.log_arguments) as runner:
        assert wait_for_reason(cluster, f"waiting for the processes {child_pid}")["state"] == "executing"
        os.kill(child_pid, signal.SIGKILL)
        assert runner.wait() == 0


def test_the_end_of_a_command_without_an_exit_code_is_noticed(cluster):
    gate = GatedCommand(cluster)
    with start_runner(cluster, *gate.arguments):
        pid = gate.wait_for_run("host-0")
    assert os.getsid(pid) != os.getsid(0)
    # The command's children are short-lived, so their process groups cannot be queried afterwards.
    processes = run_program("ps", "-o", "pid=,pgid=", "--sid", os.getsid(pid)).stdout.splitlines()
    [supervisor_pid] = [int(other) for other, group_id in map(str.split, processes)
                        if int(group_id) != os.getpgid(pid)]
    os.kill(supervisor_pid, signal.SIGKILL)
    wait_until(lambda: cluster.run_json("rollout", "status")["state"] == "interrupted", "the lease ends")
    assert "executing" in cluster.expect_error("rollout", "delete", "rollout-1")
    resume = ["resume", *gate.log_arguments]
    with start_runner(cluster, *resume) as runner:
        wait_for_lease_renewals(cluster)
        assert "executing" in cluster.expect_error("rollout", *resume, "--retry", "host-0")
        assert "on this machine" in cluster.expect_error("rollout", *resume, "--assume-ended", "host-0")
        gate.end_run("host-0")
        assert "left no exit code" in json.loads(runner.communicate()[0])["hosts"][0]["reason"]
    assert gate.list_hosts() == ["host-0"]


def test_a_runner_on_another_machine_waits_until_the_operator_confirms_the_end(cluster, tmp_path):
    gate = GatedCommand(cluster)
    # The first runner has its own host name, and a log directory that no other process sees.
    script = 'hostname elsewhere; mount -t tmpfs none "$0"; exec "$@"'
    (tmp_path / "logs").mkdir()
    arguments = ["unshare", "--map-root-user", "--uts", "--mount", "sh", "-c", script, tmp_path / "logs",
                 *cluster.command, "rollout", "--exec", gate.text, "--wait-for", "exit", "--soak", 0,
                 "--log-dir", tmp_path / "logs"]
    with subprocess.Popen(list(map(str, arguments)), env=make_environment()) as runner:
        try:
            pid = gate.wait_for_run("host-0")
        finally:
            runner.kill()
    gate.end_run("host-0")
    wait_until(lambda: not is_alive(pid), "the command has ended")
    resume = ["resume", *gate.log_arguments, "--retry", "host-0"]
    with start_runner(cluster, "resume", *gate.log_arguments):
        wait_for_reason(cluster, "may still run as 0@elsewhere")
        assert "executing" in cluster.expect_error("rollout", *resume)
    gate.end_run("host-0")
    cluster.run_json("rollout", *resume, "--assume-ended", "host-0")
    assert gate.list_hosts() == ["host-0"] * 2


def test_a_runner_that_shares_only_the_log_directory_does_not_fail_a_running_command(cluster):
    gate = GatedCommand(cluster)
    with start_runner(cluster, "host-0", *gate.arguments):
        pid = gate.wait_for_run("host-0")
    arguments = ["unshare", "--map-root-user", "--pid", "--mount-proc", "--kill-child", *cluster.command,
                 "rollout", "resume", *gate.log_arguments]
    with subprocess.Popen(list(map(str, arguments)), env=make_environment()) as runner:
        try:
            assert wait_for_reason(cluster, "the command may")["state"] == "executing"
        finally:
            runner.kill()
    assert is_alive(pid)
    gate.end_run("host-0")
    cluster.run_json("rollout", "resume", *gate.log_arguments)


def test_a_step_of_the_wall_clock_ends_no_command_wait_or_soak(cluster, tmp_path):
    gate = GatedCommand(cluster, "unset LD_PRELOAD")
    offset_path = tmp_path / "offset"

    def step_clock(offset):
        (tmp_path / "next-offset").write_text(offset)
        (tmp_path / "next-offset").replace(offset_path)
        wait_for_lease_renewals(cluster)

    offset_path.write_text("+0")
    environment = make_environment(
        LD_PRELOAD=glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        FAKETIME_TIMESTAMP_FILE=offset_path, FAKETIME_CACHE_DURATION=1, FAKETIME_DONT_FAKE_MONOTONIC=1,
        FAKETIME_FORCE_MONOTONIC_FIX=0, ASAN_OPTIONS="verify_asan_link_order=0")
    arguments = [*cluster.command, "rollout", "--exec", gate.text, "--wait-for", "exit", "--soak", "1h",
                 "--end-time", "1h", "--health-exec", f"test -e {tmp_path}/healthy", *gate.log_arguments]
    with subprocess.Popen(list(map(str, arguments)), env=environment) as runner:
        try:
            gate.wait_for_run("host-0")
            step_clock("+2h")
            gate.end_run("host-0")
            wait_for_states(cluster, "waiting_for_health")
            step_clock("+4h")
            (tmp_path / "healthy").touch()
            wait_for_states(cluster, "soaking")
            step_clock("+6h")
            assert get_host_states(cluster) == ["soaking"]
            assert not cluster.run_json("rollout", "status")["is_expired"]
        finally:
            runner.kill()


@pytest.mark.parametrize(("start_offset_days", "end_offset_days"), [(180, 0), (0, 180)],
                         ids=["repeated", "skipped"])
def test_an_ambiguous_end_time_is_the_earlier_one(cluster, start_offset_days, end_offset_days):
    """Daylight saving time ends at 03:00 or starts at 02:00 on the day of the end time."""
    date = datetime.datetime.now(datetime.timezone.utc) - datetime.timedelta(days=2)
    start_index, end_index = ((date.timetuple().tm_yday - 1 + offset_days) % 366
                              for offset_days in (start_offset_days, end_offset_days))
    rollout = cluster.run_json("rollout", "--exec", "false", "--log-dir", cluster.directory / "rollout-logs",
                               "--end-time", f"{date:%Y-%m-%d} 02:30",
                               environment={"TZ": f"CET-1CEST,{start_index}/2,{end_index}/3"}, exit_code=1)
    assert rollout["start_deadline_time"] == f"{date:%Y-%m-%d}T00:30:00Z"
