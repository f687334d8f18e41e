import collections

from harness.polling import wait_until


def count_vms_by_host(cluster):
    vms = cluster.run_json("vm", "list")["vms"]
    return collections.Counter(vm["host"] for vm in vms if vm["state"] == "running")


def test_lost_zone_restarts_vms_by_priority_and_rebalance_refills_it(make_cluster):
    cluster = make_cluster().start(
        "--zones", 3, "--hosts", 3, "--host-option", "max-vms=3", "--node-option", "zone-1:link-delay=1ms")
    assert {"--zone=zone-1", "--link-delay=1ms"} <= set(cluster.read_arguments("storage-1"))
    assert "--link-delay=1ms" not in cluster.read_arguments("host-2")
    hosts = cluster.run_json("host", "list")["hosts"]
    assert [host["zone"] for host in hosts] == ["zone-0", "zone-1", "zone-2"]
    for index in range(4):
        cluster.create_workload_vm(f"other-{index}", host=f"host-{index % 2}")
    for name, priority in [("build", "low"), ("web", "normal"), ("database", "low")]:
        cluster.run_json("disk", "create", name, "--size", "16M")
        cluster.run_json("vm", "create", name, "--disk", name, "--driver", "workload", "--host", "host-2",
                         "--restart-priority", priority)
    vm = cluster.run_json("vm", "set-restart-priority", "database", "critical")
    assert vm["spec"]["restart_priority"] == "critical"

    assert "no node or zone" in cluster.expect_error("cluster", "kill", "zone-3")
    assert cluster.run_json("cluster", "kill", "zone-2")["killed_nodes"] == ["storage-2", "host-2"]
    wait_until(lambda: count_vms_by_host(cluster) == {"host-0": 3, "host-1": 3}, "two VMs have restarted")
    wait_until(lambda: cluster.run_json("cluster", "status")["lost_zones"] == ["zone-2"], "the zone is lost")
    wait_until(
        lambda: "no destination host has capacity" in cluster.run_json("vm", "show", "build")["reason"],
        "the VM with the low priority waits for capacity")

    cluster.run_json("vm", "delete", "build", "--discard-unflushed")
    cluster.start()
    wait_until(lambda: cluster.run_json("cluster", "status")["lost_zones"] == [], "the zone has returned")
    assert len(cluster.run_json("host", "rebalance", "--dry-run")["moves"]) == 2
    result = cluster.run_json("host", "rebalance", "--pause-deadline", "10s")
    assert (result["completed_count"], result["failed_count"], result["cross_zone_move_count"]) == (2, 0, 2)
    wait_until(lambda: count_vms_by_host(cluster) == {"host-0": 2, "host-1": 2, "host-2": 2},
               "the VMs are even")
    assert cluster.run_json("host", "rebalance")["moves"] == []
