"""What follows `storage recover --accept-data-loss` when only some servers of a larger pool are lost."""

import contextlib
import itertools
import signal

import nbd
import pytest

from harness.etcd_backup import EtcdBackup
from harness.nbd_client import MIB, connect_to_export, write_flushed_data
from harness.polling import wait_until
from harness.split_pool import (DATA_SERVERS, erase_servers, list_data_members, lose_catalog,
                                start_split_pool, wait_until_server_is_down)
from harness.timeouts import call_with_timeout, poll_condition, select_timeout

pytestmark = pytest.mark.default_thresholds


@pytest.mark.known_bug("drain_of_unconfirmed_vm_blocks_leaders", "a controller leads after the restart")
def test_a_drain_leaves_an_unconfirmed_vm_and_survives_a_restart_of_the_controller(
        make_cluster, scratch_directory, request):
    cluster = start_split_pool(make_cluster())
    cluster.create_workload_vm("web", requests_per_second=5, precopy_duration="10m")
    lose_catalog(cluster, EtcdBackup(cluster, scratch_directory))
    assert cluster.run_json("vm", "list")["vms"][0]["needs_confirmation"]

    def is_migration_decided():
        drains = cluster.run_json("drain", "list")["drains"]
        return cluster.run_json("migration", "list")["migrations"] or all(
            drain["state"] != "running" for drain in drains)

    cluster.run_json("host", "drain", "host-0", "--no-wait", exit_code=None)
    poll_condition(is_migration_decided, 30)
    cluster.kill_nodes("controller-0", signal_number=signal.SIGTERM)
    timeout_seconds = select_timeout(request)
    result = cluster.run_json("cluster", "up", "--dir", cluster.directory, "--timeout", f"{timeout_seconds}s",
                              exit_code=None)
    assert "error" not in result, f"timed out waiting until a controller leads after the restart: {result}"
    assert cluster.run_json("migration", "list")["migrations"] == []


@pytest.mark.known_bug("recover_fails_on_former_members", "a forced recovery succeeds")
def test_a_log_is_recovered_on_servers_that_have_removed_their_replicas(make_cluster, scratch_directory,
                                                                        request):
    def count_data_server_replicas():
        servers = cluster.run_json("storage", "list")["servers"]
        return sum(server["replica_count"] + server["log_count"] for server in servers
                   if server["name"] in DATA_SERVERS)

    cluster = start_split_pool(make_cluster(), "--hosts", 1)
    write_flushed_data(connect_to_export(cluster.attach_new_disk("data", size="16M")), 4096)
    cluster.run_json("disk", "detach", "data")
    assert list_data_members(cluster, "data") == DATA_SERVERS
    backup = EtcdBackup(cluster, scratch_directory)
    for name in DATA_SERVERS:
        cluster.run_json("storage", "decommission", name)
    wait_until(lambda: count_data_server_replicas() == 0, "the replicas have moved")
    for name in DATA_SERVERS:
        cluster.run_json("storage", "recommission", name)

    lose_catalog(cluster, backup)
    wait_until(lambda: cluster.run_text("storage", "recover", "--accept-data-loss",
                                        exit_code=None).returncode == 0,
               "a forced recovery succeeds", select_timeout(request, 4), 1)
    cluster.run_json("catalog", "confirm", "--all")
    cluster.wait_for_success("disk", "attach", "data", "--host", "host-0")


@pytest.mark.known_bug("truncation_skips_updated_hosts", "the attached clone reads the truncated layer")
def test_a_truncation_reaches_the_hosts_that_have_acknowledged_the_merge(make_cluster, request):
    def attach_clone(name, host):
        """The clone's own logs are on servers that do not have the layer."""
        for attempt_index in itertools.count():
            cluster.run_json("disk", "create", name, "--snapshot", "second")
            if not set(list_data_members(cluster, name)) & set(DATA_SERVERS):
                return connect_to_export(cluster.run_json("disk", "attach", name, "--host", host))
            cluster.run_json("disk", "delete", name)
            assert attempt_index < 30, "each clone uses a server of the layer"

    cluster = start_split_pool(make_cluster())
    export = connect_to_export(cluster.attach_new_disk("golden", size="16M"))
    assert list_data_members(cluster, "golden") == DATA_SERVERS
    for name, byte_count in [("first", 8 * MIB), ("second", 4 * MIB)]:
        contents = write_flushed_data(export, byte_count)
        cluster.run_json("snapshot", "create", name, "--disk", "golden")
    cluster.run_json("disk", "detach", "golden")
    cluster.start("--storage", 9)
    export = attach_clone("reader", "host-0")
    attach_clone("other", "host-1")
    cluster.wait_until_replicas_match()

    # The frozen host delays the release of the replaced chain, and storage-5 misses the merge.
    cluster.signal_nodes(signal.SIGSTOP, "host-1")
    cluster.kill_nodes("storage-5")
    wait_until_server_is_down(cluster, "storage-5")
    cluster.run_json("snapshot", "delete", "first")
    log_path = cluster.directory / "logs/controller-0.log"
    wait_until(lambda: "merged a layer" in log_path.read_text(), "the layers are merged")
    # It needs the disk's lock, which the update of host-0 holds.
    cluster.wait_for_success("disk", "attach", "reader", "--host", "host-0")
    assert export.pread(4096, 0) == contents[:4096]

    erase_servers(cluster, "storage-3", "storage-4")
    cluster.run_json("cluster", "up", "--dir", cluster.directory, "--timeout", "1s", exit_code=None)
    wait_until(lambda: cluster.run_json("storage", "recover", "--accept-data-loss",
                                        exit_code=None).get("recovered_log_count"), "the layer is recovered")
    block = call_with_timeout(lambda: export.pread(4096, 2 * MIB),
                              "the attached clone reads the truncated layer", select_timeout(request))
    assert block == attach_clone("new", "host-0").pread(4096, 2 * MIB)


@pytest.mark.known_bug("shutdown_ignores_unrecorded_owner", "the shutdown succeeds, but a disk is served")
def test_a_shutdown_does_not_succeed_while_a_host_serves_an_unrecorded_disk(make_cluster, scratch_directory):
    def is_served():
        with contextlib.suppress(nbd.Error):
            export.pwrite(b"b" * 4096, 0)
            return True

    cluster = start_split_pool(make_cluster(), "--hosts", 1)
    backup = EtcdBackup(cluster, scratch_directory)
    export = connect_to_export(cluster.attach_new_disk("data", size="4M"))
    lose_catalog(cluster, backup)
    assert cluster.run_json("disk", "list")["disks"] == [] and is_served()
    result = cluster.run_text("cluster", "shutdown", "--yes", "--timeout", "5s", exit_code=None)
    assert result.returncode != 0 or not is_served(), "the shutdown succeeds, but a disk is served"
