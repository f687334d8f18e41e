"""A stall of all storage servers must not slow or refuse anything after it has ended."""

import contextlib
import itertools
import os
import signal
import threading
import time

import nbd
import pytest

from harness.cluster import LONG_HANDOFF_LIMITS
from harness.nbd_client import MIB, connect_to_export, wait_for_reply
from harness.polling import wait_until

pytestmark = pytest.mark.default_thresholds

SERVERS = ["storage-0", "storage-1", "storage-2"]
BLOCK_SIZE = 4096


def start_cluster(make_cluster, *arguments):
    return make_cluster().start("--host-option=busy-poll=0s", "--storage-option=busy-poll=0s",
                                "--host-option=memory-compression=off", *arguments)


@contextlib.contextmanager
def stall_storage(cluster, seconds):
    """The stall begins before the block, and ends `seconds` after it."""
    pids = cluster.signal_nodes(signal.SIGSTOP, *SERVERS)
    yield
    time.sleep(seconds)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)


def connect_beside_guest(cluster):
    return connect_to_export(cluster.run_json("disk", "show", "web-0")["owner"])


def wait_for_migration_reason(cluster, text):
    """Returns a function that returns the cluster's first migration."""
    def get_migration():
        return cluster.run_json("migration", "show", migration["id"])

    [migration] = wait_until(lambda: cluster.run_json("migration", "list")["migrations"], "web migrates")
    wait_until(lambda: text in get_migration()["reason"], f"the migration has the reason {text!r}")
    return get_migration


def create_vm_with_memory(cluster, size, *settings):
    cluster.run_json("disk", "create", "web-0", "--size", "1G")
    cluster.run_json("vm", "create", "web", "--host", "host-0", "--disk", "web-0", "--driver", "workload",
                     "--memory", size, "--workload=memory-dirty-rate=16KiB/s",
                     *(f"--workload={setting}" for setting in ["requests-per-second=0", *settings]))


@pytest.mark.known_bug("stalled_flush_blocks_later_drain", "refused on healthy storage.*copy was paused",
                       is_intermittent=True)
def test_a_flush_that_waited_for_a_stall_does_not_refuse_a_later_migration(make_cluster):
    def write_until_disconnected():
        with contextlib.suppress(nbd.Error):
            for index in itertools.count():
                export.pwrite(b"a" * MIB, (512 + index % 128) * MIB)

    cluster = start_cluster(make_cluster, "--host-option=link-bandwidth=30MiB/s")
    create_vm_with_memory(cluster, "256M")
    export = connect_beside_guest(cluster)
    export.pwrite(b"a" * BLOCK_SIZE, 512 * MIB)
    with stall_storage(cluster, 3):
        cookie = export.aio_flush()
    wait_for_reply(export, cookie)
    cluster.start()
    # With dirty data before the copy, the admission's own flushes would correct the estimate.
    cluster.run_json("vm", "migrate", "web", "--no-wait", "--converge-timeout=5s", "--pause-deadline=10s")
    get_migration = wait_for_migration_reason(cluster, "waiting for the hypervisor to copy memory")
    threading.Thread(target=write_until_disconnected, daemon=True).start()
    wait_until(lambda: get_migration()["outcome"] != "pending", "the migration ends")
    migration = get_migration()
    assert migration["outcome"] == "completed", f"it is refused on healthy storage: {migration['reason']}"


@pytest.mark.known_bug("throttle_outlasts_storage_stall", "the throttle outlasts the stall",
                       is_intermittent=True)
def test_the_write_throttle_of_a_migration_ends_with_a_stall(make_cluster):
    def count_writes(seconds):
        """Keeps four writes in flight."""
        buffer = nbd.Buffer.from_bytearray(bytearray(BLOCK_SIZE))
        write_count, end_time = 0, time.monotonic() + seconds
        while time.monotonic() < end_time:
            while export.aio_in_flight() < 4:
                write_count += 1
                export.aio_pwrite(buffer, 512 * MIB + write_count % 4096 * BLOCK_SIZE, completion=lambda _: 1)
            export.poll(100)
        while export.aio_in_flight():
            export.poll(-1)
        return write_count

    cluster = start_cluster(make_cluster)
    cluster.create_workload_vm("web", requests_per_second=0, precopy_duration="10m")
    export = connect_beside_guest(cluster)
    cluster.run_json("vm", "migrate", "web", "--no-wait", *LONG_HANDOFF_LIMITS)
    get_migration = wait_for_migration_reason(cluster, "copying guest memory")
    count_before = count_writes(2)
    wait_until(lambda: cluster.get_host_stats("host-0")["dirty_bytes"] == 0, "the writes are written back")
    with stall_storage(cluster, 10):
        export.pwrite(b"a" * BLOCK_SIZE, 512 * MIB)
    count_writes(2)
    count_after = count_writes(2)
    assert get_migration()["outcome"] == "pending"
    assert count_after >= count_before / 10, \
        f"the throttle outlasts the stall: {count_before=} {count_after=}"


@pytest.mark.known_bug("stalled_drain_inflates_later_estimates", "the estimate includes the stall",
                       is_intermittent=True)
def test_a_drain_that_waited_for_a_stall_does_not_inflate_later_estimates(make_cluster):
    stall_seconds = 12
    cluster = start_cluster(make_cluster, "--host-option=link-bandwidth=400MiB/s",
                            "--host-option=link-speed=400MiB/s")
    # A drain that sends less than 512 MiB is no sample of the estimate.
    create_vm_with_memory(cluster, "520M", "precopy-duration=3s")
    drain = cluster.run_json("host", "drain", "host-0", "--no-wait", *LONG_HANDOFF_LIMITS)
    get_migration = wait_for_migration_reason(cluster, "copying guest memory")
    with stall_storage(cluster, stall_seconds):
        pass
    wait_until(lambda: cluster.run_json("drain", "show", drain["id"])["state"] == "completed",
               "the drain ends")
    assert get_migration()["outcome"] == "completed"
    cluster.start()
    cluster.run_json("host", "uncordon", "host-0")
    start_time = time.monotonic()
    cluster.run_json("host", "drain", "host-1", *LONG_HANDOFF_LIMITS)
    drain_seconds = time.monotonic() - start_time
    cluster.run_json("host", "uncordon", "host-1")
    plan = cluster.run_json("host", "drain", "host-0", "--dry-run")
    estimate_seconds = plan["estimated_duration_ms"] / 1000
    # The second bound applies if a loaded machine has slowed the later drain too.
    assert estimate_seconds <= min(3 * drain_seconds, 0.9 * stall_seconds), \
        f"the estimate includes the stall: {estimate_seconds=:.1f} {drain_seconds=:.1f}"
