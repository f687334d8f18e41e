import random

from harness.nbd_client import connect_to_export
from harness.polling import wait_until
from harness.verified_load import run_verified_load


def test_check_reboot_requires_a_remaining_quorum(cluster):
    cluster.attach_new_disk("data")
    cluster.wait_for_success("storage", "check-reboot", "storage-0")
    check = cluster.run_json("storage", "check-reboot", "storage-0", "storage-1", exit_code=1)
    assert not check["is_safe"] and check["reasons"]
    assert "storage-9" in cluster.expect_error("storage", "check-reboot", "storage-9")


def test_a_decommissioned_server_is_emptied_and_can_be_deleted(cluster):
    contents = random.randbytes(1 << 20)
    export = connect_to_export(cluster.attach_new_disk("data"))
    export.pwrite(contents, 0)
    export.flush()
    cluster.start("--storage", 4)

    assert cluster.run_json("storage", "decommission", "storage-0")["is_decommissioning"]
    wait_until(lambda: cluster.run_json("storage", "show", "storage-0")["replica_count"] == 0, "it is empty")
    cluster.kill_nodes("storage-0")
    cluster.wait_for_success("storage", "delete", "storage-0")
    servers = cluster.run_json("storage", "list")["servers"]
    assert [server["name"] for server in servers] == ["storage-1", "storage-2", "storage-3"]

    cluster.run_json("disk", "detach", "data")
    cluster.wait_for_success("storage", "verify", "--disk", "data")
    attachment = cluster.run_json("disk", "attach", "data", "--host", "host-1")
    assert connect_to_export(attachment).pread(len(contents), 0) == contents


def test_rebalance_fills_a_new_server_unless_it_is_decommissioning(cluster):
    for index in range(4):
        cluster.attach_new_disk(f"data-{index}")
    cluster.start("--storage", 4)
    cluster.run_json("storage", "decommission", "storage-3")
    assert cluster.run_json("storage", "rebalance")["move_count"] == 0
    assert not cluster.run_json("storage", "recommission", "storage-3")["is_decommissioning"]
    assert cluster.run_json("storage", "rebalance")["move_count"] > 0
    wait_until(lambda: cluster.run_json("storage", "show", "storage-3")["replica_count"], "it has replicas")


def test_a_server_is_added_and_another_is_removed_under_verified_load(cluster):
    def get_replica_count(name):
        return cluster.run_json("storage", "show", name)["replica_count"]

    with run_verified_load(cluster, ["host-0", "host-1"] * 2):
        cluster.start("--storage", 4)
        assert cluster.run_json("storage", "rebalance")["move_count"] > 0
        wait_until(lambda: get_replica_count("storage-3") > 0, "storage-3 has replicas")
        cluster.run_json("storage", "decommission", "storage-0")
        cluster.run_json("host", "drain", "host-0", "--pause-deadline", "10s")
        wait_until(lambda: get_replica_count("storage-0") == 0, "storage-0 is empty")
        cluster.kill_nodes("storage-0")
        cluster.wait_for_success("storage", "check-reboot", "storage-1")
    cluster.wait_until_replicas_match()
