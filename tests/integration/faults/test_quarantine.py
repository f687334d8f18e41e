"""The procedures of the runbook's section "Quarantine"."""

import shutil
import signal

from harness.nbd_client import connect_to_export, write_flushed_data
from harness.polling import wait_until
from harness.storage_mistakes import (copy_data_directory, get_data_directory, list_shard_directories,
                                      remove_boot_records, replace_data_directory, run_second_daemon)

MIB = 1 << 20
TAKEOVER = ("disk", "attach", "data", "--host", "host-1", "--takeover")


def show_server(cluster, name):
    return cluster.wait_for_success("storage", "show", name)


def write_detached_disk(cluster):
    contents = write_flushed_data(connect_to_export(cluster.attach_new_disk("data")), MIB)
    cluster.run_json("disk", "detach", "data")
    cluster.wait_until_replicas_match()
    return contents


def read_after_takeover(cluster):
    return connect_to_export(cluster.wait_for_success(*TAKEOVER)).pread(MIB, 0)


def wait_for_identity(cluster, name, file_name):
    path = get_data_directory(cluster, name) / file_name
    wait_until(lambda: path.exists() and "cluster_id" in path.read_text(), f"{name} has stored its cluster")


def test_only_the_second_daemon_is_refused(make_cluster, scratch_directory):
    cluster, other_cluster = make_cluster().start(), make_cluster().start()
    expected = write_detached_disk(cluster)
    original = show_server(cluster, "storage-0")
    copy = scratch_directory / "copy"
    assert "choose another --name" in run_second_daemon(cluster, "storage-0", scratch_directory / "empty")
    for name, peer_name, file_name in [("storage-0", "storage-1", "identity"),
                                       ("host-0", "host-1", "host-identity")]:
        wait_for_identity(cluster, name, file_name)
        wait_for_identity(other_cluster, name, file_name)
        assert "or a copy of it" in run_second_daemon(cluster, peer_name,
                                                      copy_data_directory(cluster, name, copy))
        assert "belongs to another cluster" in run_second_daemon(
            cluster, name, copy_data_directory(other_cluster, name, copy))
    assert "already running" in run_second_daemon(cluster, "storage-0",
                                                  copy_data_directory(cluster, "storage-0", copy))

    cluster.kill_nodes("storage-1")
    assert read_after_takeover(cluster) == expected
    current = show_server(cluster, "storage-0")
    assert all(current[key] == original[key] for key in ("server_id", "address", "incarnation"))


def test_offline_shards_rejoin_when_their_files_return(cluster, scratch_directory):
    expected = write_detached_disk(cluster)
    names = ["storage-0", "storage-1", "storage-2"]
    cluster.stop()
    moves = [(path / "index", scratch_directory / f"{name}-{path.name}")
             for name in names for path in list_shard_directories(cluster, name)[:1]]
    for path, hidden_path in moves:
        shutil.move(path, hidden_path)
    cluster.start()
    for name in names:
        [shard] = wait_until(lambda: show_server(cluster, name)["offline_shards"], "a shard is offline")
        assert "index is empty or missing" in shard["cause"]
    for path, hidden_path in moves:
        shutil.move(hidden_path, path)
    assert read_after_takeover(cluster) == expected
    wait_until(lambda: not any(show_server(cluster, name)["offline_shards"] for name in names),
               "every shard is online")
    cluster.wait_until_replicas_match()


def test_a_damaged_shard_is_rebuilt_in_place(cluster):
    expected = write_detached_disk(cluster)
    server_id = show_server(cluster, "storage-0")["server_id"]
    cluster.kill_nodes("storage-0")
    for path in list_shard_directories(cluster, "storage-0"):
        (path / "index" / "CURRENT").write_text("damaged")
    cluster.start()
    wait_until(lambda: (cluster.directory / "logs" / "storage-0.log").read_text().count(
        "deleted quarantined data") == 2, "both shards are rebuilt")
    cluster.wait_until_replicas_match()
    assert show_server(cluster, "storage-0")["server_id"] == server_id
    cluster.kill_nodes("storage-1")
    assert read_after_takeover(cluster) == expected


def reboot_beside_absent_server(cluster):
    """Returns the PID of the absent server, which is frozen."""
    [pid] = cluster.signal_nodes(signal.SIGSTOP, "storage-1")
    cluster.kill_nodes("storage-0")
    remove_boot_records(cluster, "storage-0")
    cluster.start()
    return pid


def test_a_detached_disk_can_be_attached_after_a_reboot_beside_an_absent_server(cluster):
    expected = write_detached_disk(cluster)
    reboot_beside_absent_server(cluster)
    assert read_after_takeover(cluster) == expected


def test_a_rebooted_server_waits_for_the_absent_one_until_that_is_declared_lost(cluster):
    # Nobody knows where the logs of a crashed owner end.
    expected = write_flushed_data(connect_to_export(cluster.attach_new_disk("data")), MIB)
    cluster.wait_until_replicas_match()
    cluster.kill_nodes("host-0")
    pid = reboot_beside_absent_server(cluster)
    wait_until(lambda: "storage-0: unconfirmed" in cluster.expect_error(*TAKEOVER), "the takeover waits")
    assert "has reported" in cluster.expect_error("storage", "declare-lost", "storage-2")
    assert "storage-0: unconfirmed" in cluster.expect_error(*TAKEOVER)
    cluster.wait_for_success("storage", "declare-lost", "storage-1", "--accept-data-loss")
    assert read_after_takeover(cluster) == expected
    assert cluster.signal_nodes(signal.SIGCONT, "storage-1") == {pid}
    cluster.wait_until_replicas_match()


def test_a_rollback_without_a_witness_loses_nothing(cluster, scratch_directory):
    export = connect_to_export(cluster.attach_new_disk("data"))
    cluster.kill_nodes("storage-2")
    cluster.signal_nodes(signal.SIGSTOP, "controller-0")
    snapshot = copy_data_directory(cluster, "storage-0", scratch_directory / "snapshot")
    expected = write_flushed_data(export, MIB)
    cluster.signal_nodes(signal.SIGSTOP, "storage-1")
    cluster.kill_nodes("host-0", "storage-0", "controller-0")
    replace_data_directory(cluster, "storage-0", snapshot)
    cluster.start()
    wait_until(lambda: "storage-0: unconfirmed" in cluster.expect_error(*TAKEOVER), "the takeover waits")
    cluster.signal_nodes(signal.SIGCONT, "storage-1")
    assert read_after_takeover(cluster) == expected
    cluster.wait_until_replicas_match()


def recover_storage(cluster):
    assert cluster.wait_for_success("storage", "recover", "--dry-run")
    cluster.wait_for_success("storage", "recover", "--accept-data-loss")


def test_two_rolled_back_servers_are_recovered_from_the_third(cluster, scratch_directory):
    names = ["storage-0", "storage-1"]
    snapshots = [copy_data_directory(cluster, name, scratch_directory / name) for name in names]
    expected = write_detached_disk(cluster)
    wait_until(lambda: all(show_server(cluster, name)["appended_bytes"] >= MIB for name in names),
               "the controller is a witness of the write")
    cluster.kill_nodes(*names)
    for name, snapshot in zip(names, snapshots):
        replace_data_directory(cluster, name, snapshot)
    cluster.start()
    wait_until(lambda: "QUARANTINED" in cluster.expect_error(*TAKEOVER), "the replicas are quarantined")
    recover_storage(cluster)
    assert read_after_takeover(cluster) == expected
    cluster.wait_until_replicas_match()


def test_two_servers_whose_shards_are_gone_are_recovered_from_the_third(cluster):
    expected = write_detached_disk(cluster)
    names = ["storage-0", "storage-1"]
    cluster.kill_nodes(*names)
    for name in names:
        for path in list_shard_directories(cluster, name):
            shutil.rmtree(path / "index")
    cluster.start()
    for name in names:
        wait_until(lambda: show_server(cluster, name)["offline_shards"], f"{name} has an offline shard")
    for name in names:
        cluster.run_json("storage", "declare-lost", name)
    wait_until(lambda: not any(show_server(cluster, name)["offline_shards"] for name in names),
               "the shards have empty engines")
    wait_until(lambda: "QUARANTINED" in cluster.expect_error(*TAKEOVER), "the replicas are quarantined")
    recover_storage(cluster)
    assert read_after_takeover(cluster) == expected
    cluster.wait_until_replicas_match()
