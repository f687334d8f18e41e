"""Frozen, crashed and restarted hosts, and handoffs that keep failing."""

import itertools
import os
import re
import signal
import statistics
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nbd
import pytest

from harness.cluster import LONG_HANDOFF_LIMITS
from harness.nbd_client import connect_to_export, wait_for_reply, write_flushed_data
from harness.polling import wait_until

STORAGE_NAMES = ("storage-0", "storage-1", "storage-2")


def test_a_former_owner_that_cannot_learn_of_the_takeover_serves_no_cache_hit(cluster):
    stale_export = connect_to_export(cluster.attach_new_disk("data"))
    write_flushed_data(stale_export, 8192)
    stale_export.pwrite(b"\7" * 4096, 0)
    [stale_pid] = cluster.signal_nodes(signal.SIGSTOP, "host-0")
    takeover = cluster.run_json("disk", "attach", "data", "--host", "host-1", "--takeover")
    expected = write_flushed_data(connect_to_export(takeover), 8192)

    # With storage and the controller frozen, only the expiry of its lease stops host-0.
    frozen_pids = cluster.signal_nodes(signal.SIGSTOP, "controller-0", *STORAGE_NAMES)
    cookie = stale_export.aio_pread(nbd.Buffer(8192), 0)
    os.kill(stale_pid, signal.SIGCONT)
    stale_export.poll(2000)
    for pid in frozen_pids:
        os.kill(pid, signal.SIGCONT)
    with pytest.raises(nbd.Error):
        wait_for_reply(stale_export, cookie)

    wait_until(lambda: cluster.wait_for_success("host", "stats", "host-0")["dirty_bytes"] == 0,
               "host-0 has discarded its dirty data")
    cluster.wait_for_success("disk", "detach", "data")
    export = connect_to_export(cluster.wait_for_success("disk", "attach", "data", "--host", "host-0"))
    assert export.pread(8192, 0) == expected


def test_a_delayed_takeover_does_not_displace_a_later_owner(cluster):
    cluster.attach_new_disk("data")
    # This opens the connection in which the takeover request waits while host-1 is frozen.
    cluster.get_host_stats("host-1")
    cluster.signal_nodes(signal.SIGSTOP, "host-1")
    cluster.expect_error("disk", "attach", "data", "--host", "host-1", "--takeover")
    takeover = cluster.run_json("disk", "attach", "data", "--host", "host-2", "--takeover")
    connect_to_export(takeover).pwrite(b"\7" * 512, 0)

    cluster.signal_nodes(signal.SIGCONT, "host-1")
    # host-1 refuses an incoming export until it has finished the delayed request.
    cluster.wait_for_success("disk", "attach", "data", "--host", "host-1", "--incoming")
    assert connect_to_export(cluster.transfer_disk("data", "host-1")).pread(512, 0) == b"\7" * 512


def test_detach_discards_the_unflushed_writes_of_a_frozen_owner_only_on_request(cluster):
    for name in ("retained", "discarded"):
        connect_to_export(cluster.attach_new_disk(name)).pwrite(b"\7" * 512, 0)
    cluster.signal_nodes(signal.SIGSTOP, "host-0")
    cluster.wait_for_success("disk", "detach", "discarded", "--takeover")
    assert "--takeover" in cluster.expect_error("disk", "detach", "retained")

    cluster.signal_nodes(signal.SIGCONT, "host-0")
    cluster.wait_for_success("disk", "detach", "retained")
    export = connect_to_export(cluster.run_json("disk", "attach", "retained", "--host", "host-1"))
    assert export.pread(512, 0) == b"\7" * 512


def test_a_crashed_host_refuses_its_old_export_even_after_an_earlier_clean_stop(cluster):
    attachment = cluster.attach_new_disk("data")
    connect_to_export(attachment).pwrite(b"\1" * 512, 0)
    cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    cluster.start()
    connect_to_export(attachment).pwrite(b"\2" * 512, 512)
    cluster.kill_nodes("host-0")
    cluster.start()
    with pytest.raises(nbd.Error):
        connect_to_export(attachment)

    export = connect_to_export(cluster.run_json("disk", "attach", "data", "--host", "host-0"))
    assert export.pread(512, 0) == b"\1" * 512
    with pytest.raises(nbd.Error):
        connect_to_export(attachment)


def test_a_failed_start_keeps_the_exports_of_the_clean_stop(cluster):
    attachment = cluster.attach_new_disk("data")
    expected = write_flushed_data(connect_to_export(attachment), 512)
    cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    socket_path = Path(attachment["nbd_uri"].split("socket=")[1])
    socket_path.mkdir()
    assert "host-0" in cluster.expect_error("cluster", "up", "--dir", cluster.directory)
    socket_path.rmdir()
    cluster.start()
    assert connect_to_export(attachment).pread(512, 0) == expected


def test_a_restarted_host_refuses_its_old_export_if_another_owner_intervened(cluster):
    attachment = cluster.attach_new_disk("data")
    cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    takeover = cluster.run_json("disk", "attach", "data", "--host", "host-1", "--takeover")
    write_flushed_data(connect_to_export(takeover), 512)
    cluster.run_json("disk", "detach", "data")
    cluster.start()
    with pytest.raises(nbd.Error):
        connect_to_export(attachment).pread(512, 0)


def test_the_vm_of_a_frozen_host_restarts_elsewhere_and_never_runs_twice(cluster):
    cluster.create_workload_vm("web", disk_count=3, requests_per_second=300, flush_interval="100ms")
    cluster.wait_for_requests("web", 100)
    cluster.signal_nodes(signal.SIGSTOP, "host-0")
    wait_until(lambda: cluster.run_json("vm", "show", "web")["restart_count"], "the VM has restarted")
    cluster.signal_nodes(signal.SIGCONT, "host-0")
    wait_until(lambda: cluster.wait_for_success("host", "stats", "host-0")["cached_bytes"] == 0,
               "host-0 has discarded its copy")
    cluster.wait_for_requests("web", 300)
    cluster.run_json("vm", "stop", "web")
    assert cluster.check_history()["boot_count"] >= 2


def get_resource_usage(pid):
    """Returns the anonymous resident memory in KiB and the descriptor count."""
    status = Path(f"/proc/{pid}/status").read_text()
    return int(re.search(r"RssAnon:\s+(\d+)", status)[1]), len(os.listdir(f"/proc/{pid}/fd"))


# With shrunk thresholds, the caches of open segments and table files would fill during the measurement.
@pytest.mark.default_thresholds
def test_memory_and_descriptors_stay_constant_over_1000_failed_migrations(make_cluster):
    def fail_migration(name):
        # The destination is prepared, and then no pause fits the deadline.
        arguments = ["vm", "migrate", name, "--pause-deadline", "1us", "--converge-timeout", "1ms"]
        assert cluster.run_json(*arguments, exit_code=1)["outcome"] in ("refused", "aborted")

    def fail_migrations(count):
        with ThreadPoolExecutor(len(names)) as executor:
            for _ in range(count // len(names)):
                list(executor.map(fail_migration, names))

    # By default, tcmalloc keeps up to 4 MiB of freed memory for each thread, which would look like a leak.
    # So would the controller's histories, unless the first migrations fill them.
    cluster = make_cluster().start("--controller-option", "max-finished-migrations=100",
                                   "--controller-option", "max-finished-commands=100",
                                   "--controller-option", "max-audit-events=100",
                                   environment={"TCMALLOC_MAX_TOTAL_THREAD_CACHE_BYTES": 0})
    names = [f"vm-{index}" for index in range(5)]
    for name in names:
        cluster.create_workload_vm(name, disk_count=2, working_set="64K", initial_dirty="64K")
    # These give the controller's buffer pool its huge page. The comparison connects the servers' shards.
    fail_migrations(400)
    cluster.wait_until_replicas_match()
    nodes = cluster.get_nodes()
    samples = {pid: [get_resource_usage(pid)] for pid in cluster.list_pids() - {nodes["etcd-0"]["pid"]}}
    for _ in range(10):
        fail_migrations(100)
        for pid, usages in samples.items():
            usages.append(get_resource_usage(pid))
    # The catalog's writes make the servers grow in steps of about 3.5 MiB. A leak shows in most intervals.
    server_pids = {node["pid"] for node in nodes.values() if node["role"] == "storage"}
    print("Usage:", {name: samples.get(node["pid"]) for name, node in nodes.items()})
    for pid, usages in samples.items():
        memory_kib, descriptor_counts = zip(*usages)
        increments_kib = [after - before for before, after in itertools.pairwise(memory_kib)]
        assert 10 * statistics.median(increments_kib) < 4096, increments_kib
        assert sum(increments_kib) < (12288 if pid in server_pids else 4096), increments_kib
        assert descriptor_counts[-1] < descriptor_counts[0] + 16
    assert len(cluster.run_json("migration", "list")["migrations"]) == 100

    cluster.run_json("host", "drain", "host-0", *LONG_HANDOFF_LIMITS)
    for name in names:
        cluster.run_json("vm", "stop", name)
    assert cluster.check_history()["boot_count"] == len(names)
