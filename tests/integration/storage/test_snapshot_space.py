"""Snapshots, their deletion and their merges in a pool with little or no free space."""

import re

import pytest

from harness.full_pool import overfill_pool, start_small_pool, try_flush, write_mebibytes
from harness.nbd_client import MIB, connect_to_export
from harness.polling import wait_until
from harness.timeouts import poll_condition, select_timeout

pytestmark = pytest.mark.default_thresholds

FLUSH_AFTER_DELETION = "the deletion has freed the space for the refused flush"


@pytest.fixture
def cluster(make_cluster):
    return start_small_pool(make_cluster())


def create_disk_with_snapshots(cluster, **ranges_by_snapshot):
    """Writes a range (first MiB, MiB count) of the new disk "data" before each snapshot."""
    export = connect_to_export(cluster.attach_new_disk("data", size="1G"))
    for name, (first_index, count) in ranges_by_snapshot.items():
        write_mebibytes(export, first_index, count)
        cluster.run_json("snapshot", "create", name, "--disk", "data")
    return export


def overfill_through_other_disk(cluster):
    """Returns the export whose flush is refused. Precondition: the disk "data" has 91 MiB."""
    cluster.run_json("disk", "detach", "data")
    export = connect_to_export(cluster.attach_new_disk("other", size="1G"))
    overfill_pool(cluster, export, 40)
    return export


@pytest.mark.known_bug("snapshot_delete_frees_nothing_on_full_pool", FLUSH_AFTER_DELETION)
def test_a_deletion_frees_space_although_the_disk_has_unflushed_writes(cluster, request):
    export = create_disk_with_snapshots(cluster, monday=(0, 65))
    overfill_pool(cluster, export, 60)
    cluster.run_json("snapshot", "delete", "monday")
    wait_until(lambda: try_flush(export), FLUSH_AFTER_DELETION, select_timeout(request), 0.5)


@pytest.mark.known_bug("oldest_first_deletion_frees_nothing_on_full_pool", FLUSH_AFTER_DELETION)
def test_deletions_in_the_order_of_age_free_what_a_later_snapshot_has_overwritten(cluster, request):
    create_disk_with_snapshots(cluster, monday=(0, 50), tuesday=(50, 1), wednesday=(0, 40))
    export = overfill_through_other_disk(cluster)
    cluster.run_json("snapshot", "delete", "monday")
    log_path = cluster.directory / "logs/controller-0.log"
    wait_until(lambda: re.search("merged a layer|space for a merge", log_path.read_text()),
               "a merge is attempted")
    cluster.run_json("snapshot", "delete", "tuesday")
    wait_until(lambda: try_flush(export), FLUSH_AFTER_DELETION, select_timeout(request), 0.5)


@pytest.mark.known_bug("small_latest_snapshot_keeps_space_on_full_pool", FLUSH_AFTER_DELETION)
def test_deleting_all_snapshots_frees_space_although_the_latest_is_small(cluster, request):
    write_mebibytes(create_disk_with_snapshots(cluster, monday=(0, 50), tuesday=(50, 1)), 0, 40)
    export = overfill_through_other_disk(cluster)
    for name in ("monday", "tuesday"):
        cluster.run_json("snapshot", "delete", name)
    wait_until(lambda: try_flush(export), FLUSH_AFTER_DELETION, select_timeout(request), 0.5)


@pytest.mark.known_bug("concurrent_merges_fill_pool", "the merges use more than half of the free space",
                       is_intermittent=True)
def test_concurrent_merges_together_use_at_most_half_of_the_free_space(make_cluster):
    def write_and_snapshot(snapshot_name, first_index, count):
        for name in disk_names:
            write_mebibytes(connect_to_export(cluster.run_json("disk", "attach", name, "--host", "host-0")),
                            first_index, count)
            cluster.run_json("disk", "detach", name)
        cluster.run_json("vm", "create", "db", "--stopped", "--driver", "workload", "--disk", *disk_names)
        cluster.run_json("snapshot", "create", snapshot_name, "--vm", "db")
        cluster.run_json("vm", "delete", "db")

    def are_layers_merged():
        for server in cluster.run_json("storage", "list")["servers"]:
            assert not server["is_full"] and server["live_bytes"] <= max_live_mib * MIB, \
                f"the merges use more than half of the free space: live_bytes={server['live_bytes']}"
        return all(disk["layer_count"] == 1 for disk in cluster.run_json("disk", "list")["disks"])

    capacity_mib = 256
    cluster = start_small_pool(make_cluster(), capacity_mib=capacity_mib)
    disk_names = [f"data-{index}" for index in range(4)]
    for name in disk_names:
        cluster.run_json("disk", "create", name, "--size", "1G")
    write_and_snapshot("monday", 0, 1)
    write_and_snapshot("tuesday", 1, 36)
    max_live_mib = (len(disk_names) * 37 + capacity_mib) / 2 + 3
    # With slow devices, the servers report several times during the copies.
    cluster.stop()
    cluster.start("--storage-option", "device-bandwidth=32MiB/s")
    cluster.wait_for_success("snapshot", "delete", "monday")
    wait_until(are_layers_merged, "every disk has one layer")


@pytest.mark.known_bug("rejected_snapshot_blocks_disk", "the disk can be exported after the rejection")
def test_a_snapshot_rejected_for_lack_of_space_has_no_effect(make_cluster, scratch_directory, request):
    cluster = start_small_pool(make_cluster(), "--host-option", "max-dirty-age=10m")
    export = connect_to_export(cluster.attach_new_disk("data", size="1G"))
    write_mebibytes(export, 0, 80)
    export.flush()
    write_mebibytes(export, 80, 55)
    result = cluster.run_json("snapshot", "create", "monday", "--disk", "data", exit_code=None)
    assert "error" in result and not try_flush(export), "the unflushed writes fit into the pool"
    if result["error"]["code"] != "pending":
        arguments = ("disk", "export", "data", scratch_directory / "data.raw")
        wait_until(lambda: "error" not in cluster.run_json(*arguments, exit_code=None),
                   "the disk can be exported after the rejection", select_timeout(request, 4), 0.5)
        assert cluster.run_json("disk", "show", "data")["layer_count"] == 0


@pytest.mark.known_bug("drain_waits_forever_for_stuck_seal", "waiting until the drain has ended")
def test_a_drain_ends_after_a_snapshot_deletion_in_a_full_pool(cluster, request):
    create_disk_with_snapshots(cluster, monday=(0, 65))
    cluster.run_json("disk", "detach", "data")
    cluster.run_json("vm", "create", "db", "--host", "host-0", "--disk", "data", "--driver", "workload",
                     "--workload", "requests-per-second=0")
    overfill_pool(cluster, connect_to_export(cluster.run_json("disk", "show", "data")["owner"]), 60)
    cluster.run_json("snapshot", "delete", "monday")
    # A cordon would prevent the seal. A deletion that needs no seal adds no layer.
    poll_condition(lambda: cluster.run_json("disk", "show", "data")["layer_count"] != 1, 20)
    drain = cluster.run_json("host", "drain", "host-0", "--no-wait", "--max-attempts", 1,
                             "--converge-timeout", "1s")
    wait_until(lambda: cluster.run_json("drain", "show", drain["id"], exit_code=None)["state"] != "running",
               "the drain has ended", select_timeout(request))


@pytest.mark.known_bug("snapshot_space_kept", "the overwritten data of the deleted snapshot is freed")
def test_a_disk_frees_the_data_of_a_deleted_snapshot_that_it_overwrites(cluster, request):
    def measure_mebibytes():
        return cluster.sum_storage_field("live_bytes") / 3 / MIB

    export = create_disk_with_snapshots(cluster, monday=(0, 16))
    cluster.run_json("snapshot", "delete", "monday")
    log_path = cluster.directory / "logs/controller-0.log"
    wait_until(lambda: "merged a layer" in log_path.read_text(), "the deletion has ended")
    write_mebibytes(export, 0, 40)
    export.flush()
    wait_until(lambda: measure_mebibytes() >= 40, "the servers report the writes")
    # One report can precede the last writes, so a single small value is no evidence.
    wait_until(lambda: not poll_condition(lambda: measure_mebibytes() > 44, 30),
               "the overwritten data of the deleted snapshot is freed", select_timeout(request, 5))
