"""A command without an outcome exits with 3, and its message names the command that waits for the outcome."""

import json
import re
import signal

from harness.cluster import LONG_HANDOFF_LIMITS
from harness.nbd_client import connect_to_export
from harness.polling import wait_until


def parse_wait_command(document):
    assert document["error"]["code"] == "pending"
    return re.search(r"'handoff (\w+ wait \d+)'", document["error"]["message"])[1].split()


def test_the_next_leader_completes_an_attachment_that_a_frozen_host_has_not_answered(make_cluster):
    cluster = make_cluster().start("--hosts", 1, "--controllers", 2)
    cluster.run_json("disk", "create", "data", "--size", "64M")
    cluster.signal_nodes(signal.SIGSTOP, "host-0")
    attachment = cluster.run_json("disk", "attach", "data", "--host", "host-0", exit_code=3)
    wait_command = parse_wait_command(attachment)
    cluster.kill_nodes(cluster.find_leader("controller"), signal_number=signal.SIGTERM)

    assert parse_wait_command(cluster.run_json(*wait_command, "--timeout", "1s", exit_code=3)) == wait_command
    [command] = cluster.wait_for_success("command", "list", "--pending")["commands"]
    assert (str(command["id"]), command["method"], command["name"]) == (wait_command[2], "AttachDisk", "data")
    cluster.signal_nodes(signal.SIGCONT, "host-0")
    connect_to_export(cluster.run_json(*wait_command)).pwrite(b"\7" * 512, 0)


def test_the_outcome_of_a_command_whose_leader_crashes_is_available_after_the_restart(make_cluster):
    cluster = make_cluster().start("--hosts", 1)
    cluster.create_workload_vm("web")
    cluster.signal_nodes(signal.SIGSTOP, "host-0")
    with cluster.start_process("--json", "vm", "stop", "web") as process:
        wait_until(lambda: cluster.run_json("vm", "show", "web")["state"] == "stopping", "the stop has begun")
        cluster.kill_nodes("controller-0")
        cluster.signal_nodes(signal.SIGCONT, "host-0")
        wait_command = parse_wait_command(json.loads(process.communicate()[0]))
    assert process.returncode == 3

    cluster.start()
    assert cluster.run_json(*wait_command)["state"] == "stopped"


def test_a_wait_repeats_the_error_of_a_rejected_command(cluster):
    error = cluster.run_json("disk", "delete", "absent", exit_code=1)["error"]
    [command] = cluster.run_json("command", "list")["commands"]
    assert cluster.run_json("command", "wait", command["id"], exit_code=1)["error"] == error
    assert "no effect" in cluster.expect_error("command", "wait", command["id"] + 1)


def test_an_interrupted_migration_is_pending(cluster):
    cluster.create_workload_vm("web", precopy_duration="4s")
    with cluster.start_process("--json", "vm", "migrate", "web", *LONG_HANDOFF_LIMITS) as process:
        assert "migration" in process.stderr.readline()
        process.send_signal(signal.SIGINT)
        wait_command = parse_wait_command(json.loads(process.communicate()[0]))
    assert process.returncode == 3
    assert cluster.run_json(*wait_command)["outcome"] == "completed"


def test_an_interrupted_stop_names_its_command(cluster):
    cluster.create_workload_vm("web")
    cluster.signal_nodes(signal.SIGSTOP, "host-0")
    with cluster.start_process("--json", "vm", "stop", "web") as process:
        wait_until(lambda: cluster.run_json("vm", "show", "web")["state"] == "stopping", "the stop has begun")
        process.send_signal(signal.SIGINT)
        wait_command = parse_wait_command(json.loads(process.communicate()[0]))
    assert process.returncode == 3
    cluster.signal_nodes(signal.SIGCONT, "host-0")
    assert cluster.run_json(*wait_command)["state"] == "stopped"


def test_a_cordon_with_an_unknown_host_has_no_effect(cluster):
    assert "does not exist" in cluster.expect_error("host", "cordon", "host-0", "absent")
    assert cluster.list_cordoned_hosts() == []


def test_a_refused_uncordon_reports_the_outcome_for_the_other_hosts(make_cluster):
    cluster = make_cluster().start("--hosts", 4)
    cluster.create_workload_vm("web", precopy_duration="10m")
    cluster.run_json("host", "cordon", "host-1", "host-2")
    cluster.run_json("host", "drain", "host-0", "--no-wait")
    message = cluster.expect_error("host", "uncordon", "host-1", "host-0", "host-2")
    assert "succeeded for host-1; not sent, so repeat the command for host-2" in message
    assert cluster.list_cordoned_hosts() == ["host-0", "host-2"]
