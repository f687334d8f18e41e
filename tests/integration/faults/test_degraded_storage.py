"""Resizes, reloads and rebuilds while one storage server is down."""

import random

import pytest

from harness.full_pool import try_flush, write_mebibytes
from harness.nbd_client import MIB, connect_to_export, write_flushed_data
from harness.polling import wait_until
from harness.programs import get_program_path, run_program
from harness.server_devices import move_to_file_system
from harness.split_pool import list_data_members, wait_until_server_is_down
from harness.timeouts import call_with_timeout, run_to_outcome, select_timeout

pytestmark = pytest.mark.default_thresholds


@pytest.mark.known_bug("resize_hangs_with_virtual_server_down", "`disk resize` has no outcome")
def test_a_resize_adds_a_log_while_a_virtual_server_is_down(make_cluster, request):
    cluster = make_cluster().start("--platform", "virtual")
    cluster.create_workload_vm("db", requests_per_second=20)
    cluster.wait_for_requests("db", 5)
    cluster.kill_nodes("storage-1")
    wait_until_server_is_down(cluster, "storage-1")
    for command in ["disk resize db-0 --size 40G", "snapshot create monday --vm db",
                    "vm migrate db --to host-1 --pause-deadline 60s", "vm stop db", "vm start db"]:
        assert "error" not in run_to_outcome(cluster, select_timeout(request), *command.split())


@pytest.mark.known_bug("reload_beside_full_server_blocks_disk", "the disk is read after the reload")
def test_a_reloaded_host_serves_reads_and_discards_beside_a_full_and_a_down_server(
        make_file_system, make_cluster, request):
    cluster = make_cluster().start("--storage-option=shards=1", "--host-option=max-dirty-age=10m")
    file_system = move_to_file_system(cluster, "storage-0", make_file_system)
    attachment = cluster.attach_new_disk("data", size="1G")
    export = connect_to_export(attachment)
    contents = write_flushed_data(export, 4096)
    cluster.kill_nodes("storage-2")
    write_mebibytes(export, 1, 200)
    file_system.fill_space()
    assert not try_flush(export)
    assert export.pread(len(contents), 0) == contents

    run_program(get_program_path("handoff-host"), "reload", cluster.get_nodes()["host-0"]["pid"])
    timeout_seconds = select_timeout(request)
    assert call_with_timeout(lambda: connect_to_export(attachment).pread(len(contents), 0),
                             "the disk is read after the reload", timeout_seconds) == contents
    call_with_timeout(lambda: connect_to_export(attachment).trim(200 * MIB, MIB), "a discard is answered",
                      timeout_seconds)


@pytest.mark.known_bug("two_zones_never_rebuild", "the failed server's replicas are rebuilt")
def test_the_replicas_of_the_only_server_of_a_second_zone_are_rebuilt(make_cluster, request):
    def count_degraded_logs():
        return cluster.run_json("cluster", "status")["replica_health"]["degraded_log_count"]

    cluster = make_cluster().start(
        "--hosts", 1, "--storage", 5, "--storage-option=shards=1", "--node-option=storage-4:zone=zone-b",
        "--controller-option=storage-down-timeout=8s", "--controller-option=replica-scan-interval=1s",
        *(f"--node-option=storage-{index}:zone=zone-a" for index in range(4)))

    def create_disk_on_failing_server():
        name = f"disk-{random.getrandbits(32)}"
        cluster.run_json("disk", "create", name, "--size", "16M")
        return "storage-4" in list_data_members(cluster, name)

    wait_until(create_disk_on_failing_server, "storage-4 has a replica")
    cluster.kill_nodes("storage-4")
    wait_until(count_degraded_logs, "a log is degraded")
    wait_until(lambda: count_degraded_logs() == 0, "the failed server's replicas are rebuilt",
               select_timeout(request, 12), 0.5)
