"""Used bytes, the overcommit limit, and a tenant that fills the pool."""

import random

import pytest

from harness.alerts import list_alerts
from harness.nbd_client import connect_to_export, fill_pool, write_flushed_data
from harness.polling import wait_until

MIB = 1 << 20


def wait_for_used_bytes(cluster, noun, name, expected_bytes):
    wait_until(lambda: cluster.run_json(noun, "show", name)["used_bytes"] == expected_bytes,
               f"{noun} {name} uses {expected_bytes} bytes")


def test_each_byte_counts_for_one_disk_or_snapshot(make_cluster):
    # No scan repeats, so `show` must ask the servers.
    cluster = make_cluster().start("--hosts", 1, "--controller-option", "replica-scan-interval=1h")
    cluster.import_image("base", random.randbytes(MIB))
    export = connect_to_export(cluster.attach_new_disk("data", size="100G", base="base"))
    write_flushed_data(export, 4 * MIB)
    write_flushed_data(export, 2 * MIB, 70 << 30)
    export.trim(MIB, 0)
    export.flush()
    wait_for_used_bytes(cluster, "disk", "data", 5 * MIB)

    cluster.run_json("snapshot", "create", "first", "--disk", "data")
    cluster.run_json("disk", "create", "clone", "--snapshot", "first")
    write_flushed_data(export, MIB, 8 * MIB)
    wait_for_used_bytes(cluster, "disk", "data", MIB)
    wait_for_used_bytes(cluster, "snapshot", "first", 5 * MIB)
    disks = cluster.run_json("disk", "list")["disks"]
    assert {disk["name"]: disk["used_bytes"] for disk in disks} == {"data": MIB, "clone": 0}

    cluster.run_json("snapshot", "delete", "first")
    wait_for_used_bytes(cluster, "disk", "data", 6 * MIB)
    assert cluster.run_json("disk", "show", "clone")["used_bytes"] == 0


def test_the_overcommit_limit_refuses_every_way_to_provision_more(make_cluster, scratch_directory):
    cluster = make_cluster().start("--hosts", 1, "--storage-option", "capacity=256M",
                                   "--controller-option", "max-overcommit-ratio=4")
    wait_until(lambda: cluster.run_json("cluster", "status")["max_provisioned_bytes"] == 1024 * MIB,
               "every server has reported its capacity")
    cluster.run_json("disk", "create", "data", "--size", "768M")
    cluster.run_json("snapshot", "create", "first", "--disk", "data")
    path = scratch_directory / "large.raw"
    with path.open("wb") as file:
        file.truncate(257 * MIB)
    for arguments in [("create", "other", "--size", "257M"), ("create", "other", "--snapshot", "first"),
                      ("import", "other", path), ("resize", "data", "--size", "1025M")]:
        message = cluster.expect_error("disk", *arguments)
        assert "768MiB of at most 1GiB, which is 4 times the pool's 256MiB" in message
    cluster.run_json("disk", "resize", "data", "--size", "1G")
    assert [disk["name"] for disk in cluster.run_json("disk", "list")["disks"]] == ["data"]


@pytest.mark.default_thresholds
def test_the_disk_that_fills_the_pool_is_named_and_its_neighbor_continues(make_cluster):
    cluster = make_cluster().start("--hosts", 1, "--storage-option", "capacity=256M")
    neighbor = connect_to_export(cluster.attach_new_disk("neighbor"))
    write_flushed_data(neighbor, 4 * MIB)
    fill_pool(connect_to_export(cluster.attach_new_disk("tenant", size="16T")), 256)

    def get_status():
        return cluster.run_json("cluster", "status")

    status = wait_until(lambda: (found := get_status())["full_storage_servers"] and found, "a server refuses")
    assert all(server["disks"] == ["tenant"] for server in status["full_storage_servers"])
    assert any(warning.endswith("refused first: disk tenant") for warning in status["warnings"])
    assert 'handoff_controller_refused_disk{disk="tenant",vm=""} 1' in cluster.read_metrics("controller-0")
    assert list_alerts(cluster) == ["HandoffDiskGrowthRefused"]
    for index in range(64):
        contents = write_flushed_data(neighbor, MIB, index % 4 * MIB)
    assert neighbor.pread(MIB, 3 * MIB) == contents

    cluster.run_json("disk", "detach", "tenant", "--discard-unflushed")
    cluster.run_json("disk", "delete", "tenant")
    wait_until(lambda: not get_status()["full_storage_servers"], "the space is freed")
    assert not list_alerts(cluster)
