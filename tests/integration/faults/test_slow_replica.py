"""While two replicas are healthy, no flush, read or drain waits for the third.

A scheduling delay can make a host avoid a server for a while, so the tests repeat their trigger.
"""

import concurrent.futures
import contextlib
import functools
import random
import statistics
import time

import pytest

from harness.cluster import LONG_HANDOFF_LIMITS
from harness.file_systems import LoopFileSystem
from harness.full_pool import write_mebibytes
from harness.nbd_client import MIB, connect_to_export
from harness.polling import wait_until
from harness.server_devices import move_to_file_system

pytestmark = pytest.mark.default_thresholds

NO_BUSY_POLLING = ("--host-option=busy-poll=0s", "--storage-option=busy-poll=0s")


@pytest.fixture
def make_stallable_device(make_file_system, tmp_path):
    """A function that moves storage-0 to a new device, and returns the file system of that device's image.

    Its stall blocks the device's requests, and not the server's system calls. It must precede make_cluster.
    """
    with contextlib.ExitStack() as cleanup:
        def add_device(cluster):
            backing = make_file_system(tmp_path / "backing", 2 << 30)
            mount_device = functools.partial(LoopFileSystem, image_path=backing.path / "image", size=1 << 30,
                                             file_system_type="ext4")
            cleanup.callback(move_to_file_system(cluster, "storage-0", mount_device).destroy)
            return backing

        yield add_device


def measure_seconds(function, *arguments):
    start_time = time.monotonic()
    function(*arguments)
    return time.monotonic() - start_time


@pytest.mark.known_bug("stalled_forwarder_stops_flushes", "flushes wait for the stalled device",
                       is_intermittent=True)
def test_flushes_do_not_wait_for_the_stalled_device_of_a_forwarder(make_stallable_device, make_cluster):
    def flush_disk(index):
        time.sleep(index * 0.01)
        exports[index].flush()

    # The server in the host's zone is the forwarder.
    cluster = make_cluster().start("--hosts", 1, "--zones", 3, *NO_BUSY_POLLING, "--host-option=shards=1",
                                   "--storage-option=shards=1", "--host-option=link-bandwidth=100MiB/s")
    backing_file_system = make_stallable_device(cluster)
    exports = [connect_to_export(cluster.attach_new_disk(f"data-{index}")) for index in range(6)]
    for _ in range(15):
        for export in exports:
            write_mebibytes(export, 0, 2)
        time.sleep(1)
        with (concurrent.futures.ThreadPoolExecutor(len(exports)) as executor,
              backing_file_system.stall_writes()):
            futures = [executor.submit(flush_disk, index) for index in range(len(exports))]
            blocked_count = len(concurrent.futures.wait(futures, timeout=3).not_done)
        for future in futures:
            future.result()
        assert blocked_count == 0, f"{blocked_count} flushes wait for the stalled device"
        cluster.wait_until_replicas_match()


@pytest.mark.known_bug("slow_link_forwarder_delays_flushes", "the flush waits for the slow link",
                       is_intermittent=True)
def test_a_large_flush_is_not_forwarded_through_a_slow_link(make_cluster):
    cluster = make_cluster().start("--hosts", 1, *NO_BUSY_POLLING, "--host-option=link-bandwidth=100MiB/s",
                                   "--node-option=storage-0:link-bandwidth=3MiB/s")
    export = connect_to_export(cluster.attach_new_disk("data"))
    latencies = []
    for _ in range(16):
        write_mebibytes(export, 0, 6)
        latencies.append(round(measure_seconds(export.flush), 2))
        # The first flush may measure the link.
        assert sum(latency > 0.7 for latency in latencies) < 2, \
            f"the flush waits for the slow link: {latencies}"
        cluster.wait_until_replicas_match()
        time.sleep(1)


@pytest.mark.known_bug("slow_link_server_paces_drain", "the drain waits for the slow link",
                       is_intermittent=True)
def test_the_writeback_of_a_drain_outruns_a_server_with_a_slow_link(make_cluster):
    for _ in range(25):
        cluster = make_cluster().start(*NO_BUSY_POLLING, "--host-option=max-dirty-age=10m",
                                       "--node-option=storage-0:link-bandwidth=6MiB/s")
        for name in ("web", "db"):
            cluster.create_workload_vm(name, initial_dirty="48M", working_set="48M", flush_interval=0,
                                       fua_share=0, discard_share=0, requests_per_second=20)
        wait_until(lambda: cluster.get_host_stats("host-0")["dirty_bytes"] >= 96 * MIB,
                   "the guests have written")
        # The slow link needs 16 s.
        result = cluster.run_json("host", "drain", "host-0", "--timeout", "6s", *LONG_HANDOFF_LIMITS,
                                  exit_code=None)
        assert result["state"] != "timed_out", "the drain waits for the slow link"
        assert result["state"] == "completed"
        cluster.destroy()


@pytest.mark.known_bug("stalled_local_replica_delays_reads", "reads wait for the stalled device",
                       is_intermittent=True)
def test_reads_avoid_the_stalled_device_of_the_server_in_the_hosts_zone(make_stallable_device, make_cluster):
    def read_range(index):
        assert export.pread(MIB, index * MIB) == contents[index * MIB:(index + 1) * MIB]

    cluster = make_cluster().start("--hosts", 1, "--zones", 3, *NO_BUSY_POLLING)
    backing_file_system = make_stallable_device(cluster)
    contents = random.randbytes(20 * MIB)
    cluster.import_image("base", contents)
    export = connect_to_export(cluster.attach_new_disk("clone", base="base"))
    latencies = []
    with backing_file_system.stall_writes():
        for index in range(0, 20, 2):
            # The loop device serves its requests in order, so a stalled write also stalls the reads.
            export.pwrite(b"a" * 4096, 63 * MIB)
            export.flush()
            time.sleep(1.1)
            latencies.append(round(measure_seconds(read_range, index), 2))
    assert statistics.median(latencies[3:]) < 0.2, f"reads wait for the stalled device: {latencies}"
