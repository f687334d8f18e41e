"""Guests and drains continue while controllers and etcd members fail."""

from urllib.request import ProxyHandler, build_opener

from harness.cluster import LONG_HANDOFF_LIMITS
from harness.nbd_client import connect_to_export, write_flushed_data
from harness.polling import wait_until


def test_a_drain_continues_after_the_controller_and_etcd_leaders_die(make_cluster):
    cluster = make_cluster().start("--etcd", 3, "--controllers", 2, "--hosts", 3)
    names = [f"vm-{index}" for index in range(4)]
    for name in names:
        cluster.create_workload_vm(name, disk_count=2, requests_per_second=100, flush_interval=0,
                                   precopy_duration="1s")
    leaders = [cluster.find_leader(role) for role in ("controller", "etcd")]
    drain = cluster.run_json("host", "drain", "host-0", "--max-per-source=1", "--no-wait",
                             *LONG_HANDOFF_LIMITS)
    cluster.kill_nodes(*leaders)

    drain = cluster.wait_for_success("drain", "wait", drain["id"])
    assert (drain["migrations"]["completed"], drain["vms_left_behind"]) == (len(names), 0)
    assert cluster.find_leader("controller") not in leaders
    for name in names:
        cluster.wait_for_requests(name)
        cluster.run_json("vm", "stop", name)
    assert cluster.check_history()["boot_count"] == len(names)


def read_metrics(node):
    with build_opener(ProxyHandler({})).open(f"http://{node['metrics_address']}/metrics") as response:
        return response.read().decode()


def test_io_and_a_started_migration_continue_without_the_control_plane(cluster):
    attachment = cluster.attach_new_disk("data")
    cluster.create_workload_vm("web", disk_count=2, requests_per_second=100, precopy_duration="6s")
    source = cluster.get_nodes()["host-0"]
    migration = cluster.run_json("vm", "migrate", "web", "--to", "host-1", "--no-wait", *LONG_HANDOFF_LIMITS)
    wait_until(lambda: cluster.run_json("migration", "show", migration["id"])["phase"] != "queued",
               "the source has started the migration")
    cluster.kill_nodes("controller-0", "etcd-0", "storage-0")

    wait_until(lambda: 'migrations_total{outcome="completed"} 1' in read_metrics(source),
               "the migration has completed")
    expected = write_flushed_data(connect_to_export(attachment), 65536)

    cluster.start()
    wait_until(lambda: cluster.run_json("migration", "show", migration["id"])["outcome"] == "completed",
               "the controller has the outcome")
    assert cluster.read_workload_status("web")["host"] == "host-1"
    assert connect_to_export(cluster.transfer_disk("data", "host-2")).pread(len(expected), 0) == expected
    cluster.run_json("vm", "stop", "web")
    assert cluster.check_history()["boot_count"] == 1
