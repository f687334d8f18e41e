"""The catalog is stored on the pool that it describes. None of these outages may end in a circular wait."""

import shutil
import signal
import time

import pytest

from harness.command_history import RUNNING_VMS, CommandHistory
from harness.etcd_backup import EtcdBackup
from harness.nbd_client import connect_to_export, fill_pool, start_fillable_cluster, write_flushed_data
from harness.polling import wait_until
from harness.storage_mistakes import cut_power, get_data_directory, remove_boot_records

MIB = 1 << 20
# Longer than a storage lease, the node timeout, and a run lease of a read-only leader.
OUTAGE_SECONDS = 8


def show_catalog(cluster):
    return cluster.wait_for_success("catalog", "show")["status"]


def wait_for_witnesses():
    """Each node learns the catalog's position from the answer to its next report."""
    time.sleep(3)


@pytest.mark.parametrize("etcd_state", ["intact", "restored", "empty"])
def test_a_failover_in_a_storage_outage_stops_no_guest(cluster, scratch_directory, etcd_state):
    history = CommandHistory(cluster, scratch_directory)
    wait_for_witnesses()
    cluster.signal_nodes(signal.SIGSTOP, "storage-0", "storage-1")
    cluster.kill_nodes("controller-0")
    history.replace_etcd_data(etcd_state)
    cluster.start()

    assert "read-only" in cluster.expect_error("vm", "delete", "stopped")
    assert "read-only" in cluster.expect_error("disk", "create", "rejected", "--size", "1M")
    disk = cluster.run_json("disk", "show", "reused", exit_code=None)
    if etcd_state == "intact" or "error" not in disk:
        assert disk["size"] == history.records["disks"]["reused"][0]
    else:
        assert disk["error"]["code"] != "not_found"
    time.sleep(OUTAGE_SECONDS)

    cluster.signal_nodes(signal.SIGCONT, "storage-0", "storage-1")
    history.assert_nothing_is_undone()


@pytest.mark.parametrize("platform, etcd_state", [
    ("physical", "intact"), ("physical", "empty"), ("virtual", "intact"), ("virtual", "restored")])
def test_a_power_loss_may_destroy_a_catalog_server(make_cluster, scratch_directory, platform, etcd_state):
    cluster = make_cluster().start("--hosts", 3, "--storage", 4, "--platform", platform)
    history = CommandHistory(cluster, scratch_directory)
    cluster.wait_until_replicas_match()
    wait_for_witnesses()
    dead_name = show_catalog(cluster)["members"][0]
    # `cluster up` would restart a killed server.
    cluster.signal_nodes(signal.SIGSTOP, dead_name)
    cut_power(cluster, *(set(cluster.get_nodes()) - {dead_name, "etcd-0"}))
    history.replace_etcd_data(etcd_state)
    cluster.start()
    declaration = ("storage", "declare-lost", dead_name, "--accept-data-loss")
    if etcd_state != "intact":
        wait_until(lambda: "etcd was restored" in show_catalog(cluster)["reason"], "the catalog waits")
        cluster.wait_for_success(*declaration)
        wait_until(lambda: not show_catalog(cluster)["is_read_only"], "the catalog is writable")

    assert history.list_records() == history.records
    history.assert_volumes_are_intact()
    cluster.wait_for_success("vm", "start", "stopped")
    cluster.wait_for_requests("stopped")
    cluster.run_json("vm", "stop", "stopped")

    cluster.wait_for_success(*declaration)
    for name in RUNNING_VMS:
        wait_until(lambda: cluster.run_json("vm", "show", name)["state"] == "running", f"VM {name} runs")
    history.assert_nothing_is_undone(allows_reboots=True)


def lose_two_servers(cluster):
    """They return empty with the next `cluster up`."""
    cluster.wait_until_replicas_match()
    cluster.kill_nodes("storage-0", "storage-1")
    for name in ("storage-0", "storage-1"):
        remove_boot_records(cluster, name)
        shutil.rmtree(get_data_directory(cluster, name))


@pytest.mark.parametrize("etcd_state", ["intact", "restored", "empty"])
def test_the_third_server_brings_the_catalog_back(cluster, scratch_directory, etcd_state):
    history = CommandHistory(cluster, scratch_directory)
    for name in RUNNING_VMS:
        cluster.run_json("vm", "stop", name)
    expected_records = history.list_records()
    lose_two_servers(cluster)
    cluster.kill_nodes("controller-0")
    history.replace_etcd_data(etcd_state)
    cluster.start()

    assert "read-only" in cluster.expect_error("disk", "delete", "reused")
    cluster.wait_for_success("storage", "recover", "--accept-data-loss")
    # The lost servers may have had later commands, so no VM is known to be stopped, and no name resolves yet.
    unconfirmed_vms = dict.fromkeys(expected_records["vms"], False)
    assert history.list_records() == {**expected_records, "vms": unconfirmed_vms}
    assert {vm["state"] for vm in cluster.run_json("vm", "list")["vms"]} == {"unknown"}
    assert "confirm" in cluster.expect_error("disk", "attach", "reused", "--host", "host-0")
    assert "confirm" in cluster.expect_error("vm", "start", "stopped")

    cluster.wait_for_success("catalog", "confirm", "--all")
    assert history.list_records() == expected_records
    history.assert_volumes_are_intact()
    cluster.run_json("vm", "start", "stopped")
    cluster.wait_for_requests("stopped")
    cluster.run_json("vm", "stop", "stopped")
    assert history.list_records() == expected_records
    cluster.check_history()
    cluster.wait_until_replicas_match()


@pytest.mark.parametrize("refuse_first", ["growing", "all"])
def test_a_full_pool_can_be_emptied_after_a_restore(make_cluster, scratch_directory, refuse_first):
    cluster = start_fillable_cluster(make_cluster(), refuse_first=refuse_first)
    backup = EtcdBackup(cluster, scratch_directory)
    expected = write_flushed_data(connect_to_export(cluster.attach_new_disk("kept")), MIB)
    fill_pool(connect_to_export(cluster.attach_new_disk("large", size="1G")))
    cluster.run_json("host", "cordon", "host-1")
    backup.restore_snapshot()

    assert cluster.wait_for_success("host", "show", "host-1")["is_cordoned"]
    cluster.run_json("disk", "detach", "large", "--discard-unflushed")
    cluster.run_json("disk", "delete", "large")
    backup.restore_snapshot()

    assert [disk["name"] for disk in cluster.wait_for_success("disk", "list")["disks"]] == ["kept"]
    cluster.run_json("disk", "detach", "kept")
    export = connect_to_export(cluster.wait_for_success("disk", "attach", "kept", "--host", "host-0"))
    assert export.pread(MIB, 0) == expected
