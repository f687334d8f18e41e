"""`disk limit` and `disk top`. The simulation checks the rates, and benchmarks/ measures them."""

import re
import threading
from concurrent.futures import ThreadPoolExecutor

from harness.nbd_client import connect_to_export, has_unread_reply, wait_for_reply
from harness.polling import wait_until

MIB = 1 << 20


def get_set_limits(disk):
    return {key: value for key, value in (disk["limits"] or {}).items() if value is not None}


def test_limits_are_merged_shown_and_removed(cluster):
    cluster.run_json("disk", "create", "data", "--size", "64M")
    assert cluster.run_json("disk", "limit", "data")["limits"] is None
    cluster.run_json("disk", "limit", "data", "--iops", "500", "--burst-iops", "2000")
    disk = cluster.run_json("disk", "limit", "data", "--write-bandwidth", "10MiB/s")
    expected = {"iops": 500, "write_bytes_per_second": 10 * MIB, "burst_iops": 2000,
                "burst_duration_ms": 10000}
    assert get_set_limits(disk) == expected

    assert "burst_iops" in cluster.run_json("disk", "limit", "data", "--iops", "3000",
                                            exit_code=1)["error"]["message"]
    cluster.run_json("disk", "limit", "data", "--iops", "-1", exit_code=2)
    cluster.run_json("disk", "limit", "missing", "--iops", "1", exit_code=1)
    assert get_set_limits(cluster.run_json("disk", "show", "data")) == expected

    disk = cluster.run_json("disk", "limit", "data", "--iops", "0")
    assert get_set_limits(disk) == {"write_bytes_per_second": 10 * MIB}
    assert cluster.run_json("disk", "limit", "data", "--replace")["limits"] is None


def test_a_limit_moves_with_the_disk_and_its_removal_releases_a_reply(cluster):
    cluster.attach_new_disk("data")
    cluster.run_json("disk", "limit", "data", "--write-bandwidth", "4K")
    export = connect_to_export(cluster.transfer_disk("data", "host-1"))
    # At the limit, the reply follows after 17 minutes.
    cookie = export.aio_pwrite(b"a" * (4 * MIB), 0)
    wait_until(lambda: export.pread(512, 4 * MIB - 512) == b"a" * 512, "the write has been executed")
    export.flush()
    assert not has_unread_reply(export) and not export.aio_command_completed(cookie)

    cluster.run_json("disk", "limit", "data", "--write-bandwidth", "0")
    wait_for_reply(export, cookie)


def test_top_and_the_metrics_name_the_busy_disk(cluster):
    connect_to_export(cluster.attach_new_disk("quiet")).pwrite(bytes(8192), 0)
    export = connect_to_export(cluster.attach_new_disk("busy", host="host-1"))
    for _ in range(4):
        export.pread(32 * MIB, 0)
    cluster.run_json("disk", "limit", "busy", "--iops", "200")
    stop = threading.Event()

    def write_until_stopped():
        write_count = 0
        while not stop.is_set():
            export.pwrite(bytes(8192), 0)
            write_count += 1
        return write_count

    with ThreadPoolExecutor() as executor:
        writer = executor.submit(write_until_stopped)
        try:
            [disk] = wait_until(lambda: cluster.run_json("disk", "top", "--interval", "200ms")["disks"],
                                "a disk completes a request")
        finally:
            stop.set()
    assert (disk["disk"], disk["host"], disk["read"]["iops"]) == ("busy", "host-1", 0)
    assert abs(disk["write"]["bytes_per_second"] - 8192 * disk["write"]["iops"]) < 1
    assert disk["write"]["p99_latency_ms"] > 0

    pattern = r'^handoff_host_disk_requests_total\{disk="(\w+)",operation="write"\} (\d+)'
    counters = re.findall(pattern, cluster.read_metrics("host-1"), re.MULTILINE)
    assert counters == [("busy", str(writer.result()))]
    assert "handoff_host_disk_" not in cluster.read_metrics("host-0")
    assert cluster.run_json("disk", "top", "--interval", "100ms") == {"disks": [], "unanswered_hosts": []}


def test_a_stand_in_guest_whose_requests_stall_at_a_limit_migrates(cluster):
    cluster.create_workload_vm("load", requests_per_second=100, read_share=0, discard_share=0, sizes="1M:1")
    cluster.wait_for_requests("load")
    # Each reply then takes 4 minutes, and a stall that runs into the stop is part of the pause.
    cluster.run_json("disk", "limit", "load-0", "--bandwidth", "4K")
    wait_until(lambda: int(cluster.read_workload_status("load")["in_flight"]) > 0, "a request waits")
    disks = cluster.run_json("disk", "top", "--interval", "6s")["disks"]
    assert all(disk["write"]["iops"] == 0 for disk in disks)
    migration = cluster.run_json("vm", "migrate", "load", "--pause-deadline", "5s")
    assert migration["outcome"] == "completed"
