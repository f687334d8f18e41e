"""Snapshots, clones, reverts and flattenings on real processes. They include docs/guides/snapshots.md."""

import random

from harness.guides import run_guide_section
from harness.nbd_client import connect_to_export
from harness.polling import wait_until

MIB = 1 << 20
DATA_SIZE = 4 * MIB


def attach_disk(cluster, name, host="host-0"):
    return connect_to_export(cluster.run_json("disk", "attach", name, "--host", host))


def write_random_data(export):
    contents = random.randbytes(DATA_SIZE)
    export.pwrite(contents, 0)
    return contents


def test_the_guide_works_on_running_vms(cluster, scratch_directory):
    cluster.import_image("debian-11", random.randbytes(MIB))
    cluster.run_json("disk", "create", "web-root", "--base", "debian-11", "--size", "64M")
    export = attach_disk(cluster, "web-root")
    for name in ("db-root", "db-data"):
        cluster.run_json("disk", "create", name, "--size", "16M")
    cluster.run_json("vm", "create", "db", "--host", "host-1", "--driver", "workload",
                     "--disk", "db-root", "--disk", "db-data")
    cluster.wait_for_requests("db")
    export.pwrite(b"x" * 512, 4096)
    expected = export.pread(2 * MIB, 0)
    for section in ("Take a snapshot", "Clone it", "Revert a disk", "Delete it", "Flatten a disk"):
        run_guide_section(cluster, "snapshots.md", section, scratch_directory)
    assert export.pread(2 * MIB, 0) == expected
    assert attach_disk(cluster, "web-2-root", "host-2").pread(2 * MIB, 0) == expected
    assert cluster.run_json("disk", "show", "web-2-root")["base_image"] == ""
    assert cluster.run_json("vm", "show", "db")["state"] == "running"


def test_a_deletion_frees_the_overwritten_data_and_harms_no_clone(cluster):
    def wait_for_one_copy(name):
        def has_one_copy():
            disk = cluster.run_json("disk", "show", name)
            return disk["layer_count"] == 1 and disk["used_bytes"] == DATA_SIZE

        wait_until(has_one_copy, f"{name} has one copy of its data")

    export = connect_to_export(cluster.attach_new_disk("data"))
    old_contents = write_random_data(export)
    cluster.run_json("snapshot", "create", "old", "--disk", "data")
    new_contents = write_random_data(export)
    cluster.run_json("disk", "create", "clone", "--snapshot", "old")
    cluster.run_json("snapshot", "delete", "old")
    assert attach_disk(cluster, "clone", "host-1").pread(DATA_SIZE, 0) == old_contents
    cluster.run_json("disk", "detach", "clone")
    cluster.run_json("disk", "delete", "clone")
    wait_for_one_copy("data")
    wait_until(lambda: cluster.sum_storage_field("live_bytes") < 1.5 * 3 * DATA_SIZE, "the old data is freed")
    assert export.pread(DATA_SIZE, 0) == new_contents
    assert connect_to_export(cluster.transfer_disk("data", "host-2")).pread(DATA_SIZE, 0) == new_contents


def test_a_revert_survives_a_restart_of_the_cluster(cluster):
    export = connect_to_export(cluster.attach_new_disk("data"))
    contents = write_random_data(export)
    cluster.run_json("snapshot", "create", "before", "--disk", "data")
    write_random_data(export)
    assert "detach it first" in cluster.expect_error("disk", "revert", "data", "--snapshot", "before")
    cluster.run_json("disk", "detach", "data")
    cluster.run_json("disk", "revert", "data", "--snapshot", "before")
    assert attach_disk(cluster, "data").pread(DATA_SIZE, 0) == contents
    cluster.run_json("disk", "detach", "data")
    cluster.stop()
    cluster.start()
    assert attach_disk(cluster, "data", "host-1").pread(DATA_SIZE, 0) == contents
