import signal

import pytest

from harness.cluster import LONG_HANDOFF_LIMITS
from harness.command_history import CommandHistory
from harness.etcd_backup import EtcdBackup, restart_etcd
from harness.nbd_client import connect_to_export, write_flushed_data
from harness.polling import wait_until
from harness.rollouts import (GatedCommand, list_rollout_hosts, start_runner, wait_for_lease_renewals,
                              wait_for_reason, wait_for_states)


@pytest.mark.parametrize("stops_controllers", [True, False])
@pytest.mark.parametrize("etcd_state", ["restored", "empty"])
def test_replacing_etcd_undoes_no_command(cluster, scratch_directory, etcd_state, stops_controllers):
    history = CommandHistory(cluster, scratch_directory)
    history.replace_etcd_data(etcd_state, stops_controllers)
    restart_etcd(cluster)
    assert history.list_records() == history.records
    # A leader that has outlived the replacement may still have all records in its memory.
    cluster.kill_nodes("controller-0")
    cluster.start()
    history.assert_nothing_is_undone()


def test_a_restored_snapshot_is_reconciled_without_stopping_a_guest(cluster, scratch_directory):
    cluster.create_workload_vm("old")
    backup = EtcdBackup(cluster, scratch_directory)

    cluster.run_json("vm", "migrate", "old", "--to", "host-1", *LONG_HANDOFF_LIMITS)
    cluster.create_workload_vm("new", host="host-1")
    export = connect_to_export(cluster.attach_new_disk("data"))
    export.pwrite(b"x" * 4096, 0)
    contents = write_flushed_data(connect_to_export(cluster.attach_new_disk("detached")), 4096)
    cluster.run_json("disk", "detach", "detached")
    boot_ids = {name: cluster.read_workload_status(name)["boot_id"] for name in ["old", "new"]}

    backup.restore_snapshot()

    wait_until(lambda: len(cluster.run_json("vm", "list", "--host", "host-1")["vms"]) == 2,
               "both VMs are recorded on host-1")
    wait_until(lambda: cluster.run_json("disk", "list", "--host", "host-0")["disks"], "the disk is recorded")
    cluster.run_json("host", "drain", "host-1", *LONG_HANDOFF_LIMITS)
    assert {name: cluster.read_workload_status(name)["boot_id"] for name in boot_ids} == boot_ids
    cluster.run_json("disk", "detach", "data")
    export = connect_to_export(cluster.run_json("disk", "attach", "data", "--host", "host-2"))
    assert export.pread(4096, 0) == b"x" * 4096
    export = connect_to_export(cluster.wait_for_success("disk", "attach", "detached", "--host", "host-2"))
    assert export.pread(4096, 0) == contents


def test_a_running_rollout_survives_a_backup_that_lacks_it(cluster, scratch_directory):
    backup = EtcdBackup(cluster, scratch_directory)
    gate = GatedCommand(cluster)
    with start_runner(cluster, "host-0", "host-1", *gate.arguments) as runner:
        gate.end_run("host-0")
        gate.wait_for_run("host-1")
        backup.restore_snapshot()
        wait_for_states(cluster, "done", "executing")
        gate.end_run("host-1")
        assert runner.wait() == 0
    assert gate.list_hosts() == ["host-0", "host-1"] and cluster.list_cordoned_hosts() == []


def restart_host(cluster, name, signal_number):
    incarnation = cluster.run_json("host", "show", name)["incarnation"]
    cluster.kill_nodes(name, signal_number=signal_number)
    cluster.start()
    wait_until(lambda: cluster.run_json("host", "show", name)["incarnation"] != incarnation, "a new report")


def test_a_restore_does_not_make_a_patched_host_appear_to_have_crashed(cluster, scratch_directory):
    backup = EtcdBackup(cluster, scratch_directory)
    gate = GatedCommand(cluster)
    with start_runner(cluster, "host-0", "host-1", *gate.arguments) as runner:
        gate.wait_for_run("host-0")
        restart_host(cluster, "host-0", signal.SIGTERM)
        gate.end_run("host-0")
        gate.wait_for_run("host-1")
        backup.restore_snapshot()
        gate.end_run("host-1")
        assert runner.wait() == 0


def assert_restart_across_restore_is_no_crash(cluster, directory, is_stop_in_backup):
    gate = GatedCommand(cluster)
    with start_runner(cluster, "host-0", "host-1", *gate.arguments) as runner:
        gate.wait_for_run("host-0")
        restart_host(cluster, "host-0", signal.SIGKILL)
        gate.end_run("host-0")
        gate.wait_for_run("host-1")
        incarnation = cluster.run_json("host", "show", "host-0")["incarnation"]
        backup = None if is_stop_in_backup else EtcdBackup(cluster, directory)
        cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
        # Each renewal also commits the earlier changes of the controller.
        wait_for_lease_renewals(cluster)
        backup = backup or EtcdBackup(cluster, directory)
        # The runner notices a restore only if it lowers the revision.
        wait_for_lease_renewals(cluster)
        backup.restore_snapshot()
        wait_until(lambda: cluster.run_json("host", "show", "host-0")["incarnation"] != incarnation,
                   "a new report")
        assert cluster.run_json("host", "show", "host-0")["crash_count"] == 1, "the stop counts as a crash"
        gate.end_run("host-1")
        runner.wait()
    # On a slow machine, the host may have failed because it was down for too long.
    host = list_rollout_hosts(cluster)[0]
    assert host["state"] == "done" or host["reason"].startswith("after the host had returned"), host


def test_a_graceful_restart_across_a_restore_is_no_crash_of_a_rebooted_host(cluster, scratch_directory):
    assert_restart_across_restore_is_no_crash(cluster, scratch_directory, is_stop_in_backup=True)


def test_a_graceful_stop_that_the_backup_lacks_is_no_crash(cluster, scratch_directory):
    assert_restart_across_restore_is_no_crash(cluster, scratch_directory, is_stop_in_backup=False)


def test_a_restore_does_not_hide_the_crash_of_a_patched_host(cluster, scratch_directory):
    backup = EtcdBackup(cluster, scratch_directory)
    gate = GatedCommand(cluster)
    with start_runner(cluster, "host-0", "host-1", *gate.arguments) as runner:
        gate.wait_for_run("host-0")
        for _ in range(2):
            restart_host(cluster, "host-0", signal.SIGKILL)
        gate.end_run("host-0")
        gate.wait_for_run("host-1")
        runner.send_signal(signal.SIGSTOP)
        backup.restore_snapshot()
        restart_host(cluster, "host-0", signal.SIGKILL)
        runner.send_signal(signal.SIGCONT)
        assert wait_for_reason(cluster, "crashed")["name"] == "host-0"


def test_a_running_rollout_replaces_its_restored_record(cluster, scratch_directory):
    gate = GatedCommand(cluster)
    with start_runner(cluster, *gate.arguments) as runner:
        gate.wait_for_run("host-0")
        backup = EtcdBackup(cluster, scratch_directory)
        gate.end_run("host-0")
        gate.wait_for_run("host-1")
        backup.restore_snapshot()
        wait_for_states(cluster, "done", "executing", "pending")
        assert cluster.list_cordoned_hosts() == ["host-1"]
        gate.end_run("host-1")
        gate.end_run("host-2")
        assert runner.wait() == 0
    assert gate.list_hosts() == ["host-0", "host-1", "host-2"] and cluster.list_cordoned_hosts() == []


def test_the_service_does_not_repeat_a_finished_rollout(cluster, scratch_directory):
    gate = GatedCommand(cluster)
    with start_runner(cluster, "serve", *gate.log_arguments):
        cluster.run_json("rollout", "--detach", *gate.service_arguments)
        gate.wait_for_run("host-0")
        backup = EtcdBackup(cluster, scratch_directory)
        for index in range(3):
            gate.end_run(f"host-{index}")
        cluster.run_json("rollout", "wait")
        backup.restore_snapshot()
        wait_for_states(cluster, "done", "done", "done")
    # The catalog restores the two drains that the backup lacks.
    assert len(cluster.run_json("drain", "list")["drains"]) == 3 and cluster.list_cordoned_hosts() == []
    assert gate.list_hosts() == ["host-0", "host-1", "host-2"]
