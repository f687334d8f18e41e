"""Large disks, many disks, small caches and a full pool."""

import errno
import os
import random
import signal
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from harness.nbd_client import connect_to_export, fill_pool, start_fillable_cluster, write_flushed_data
from harness.polling import wait_until

MIB = 1 << 20
SEGMENT_SIZE = 32 << 30
MAX_DISK_SIZE = 16 << 40


def test_a_16_tib_disk_keeps_writes_that_cross_segment_boundaries(cluster):
    export = connect_to_export(cluster.attach_new_disk("large", size="16T"))
    offsets = [0, (4 << 30) - 1536, MAX_DISK_SIZE - 8192]
    offsets += [index * SEGMENT_SIZE - 1536 for index in (*range(1, 10), 64, 256, 511)]
    expected = {offset: bytearray(random.randbytes(8192)) for offset in offsets}
    for offset, contents in expected.items():
        export.pwrite(contents, offset)
        export.trim(1024, offset + 1024)
        contents[1024:2048] = bytes(1024)
    expected[MAX_DISK_SIZE // 3 // 512 * 512] = bytes(8192)

    export = connect_to_export(cluster.transfer_disk("large", "host-1"))
    assert {offset: export.pread(8192, offset) for offset in expected} == expected
    export = connect_to_export(cluster.run_json("disk", "attach", "large", "--host", "host-2", "--takeover"))
    assert {offset: export.pread(8192, offset) for offset in expected} == expected
    assert cluster.sum_storage_field("used_bytes") < 64 * MIB


def test_many_disks_share_a_cache_that_is_smaller_than_each(make_cluster):
    def write_and_transfer(name):
        contents = random.randbytes(2 * MIB)
        connect_to_export(cluster.attach_new_disk(name)).pwrite(contents, 512)
        return connect_to_export(cluster.transfer_disk(name, "host-1")).pread(len(contents), 512) == contents

    cluster = make_cluster().start("--host-option", "cache-size=1M")
    with ThreadPoolExecutor(max_workers=8) as executor:
        assert all(list(executor.map(write_and_transfer, [f"data-{index}" for index in range(24)])))


@pytest.fixture
def small_pool(make_cluster):
    return start_fillable_cluster(make_cluster())


def try_flush(export):
    try:
        export.flush()
    except nbd.Error as error:
        assert error.errnum == errno.ENOSPC
        return False
    return True


def test_a_flush_that_is_larger_than_the_pool_fails_and_the_disk_can_be_deleted(small_pool):
    export = connect_to_export(small_pool.attach_new_disk("data", size="1G"))
    for index in range(4):
        export.pwrite(random.randbytes(32 * MIB), index * 32 * MIB)
    flush = export.aio_flush()

    def has_flush_completed():
        export.poll(100)
        return export.aio_command_completed(flush)

    with pytest.raises(nbd.Error) as failure:
        wait_until(has_flush_completed, "the flush completes")
    assert failure.value.errnum == errno.ENOSPC
    small_pool.run_json("disk", "detach", "data", "--discard-unflushed")
    small_pool.run_json("disk", "delete", "data")
    wait_until(lambda: small_pool.sum_storage_field("live_bytes") < MIB, "the space is reclaimed", 30)


@pytest.mark.parametrize("refuse_first", ["growing", "all"])
def test_discard_returns_space_to_a_full_pool(make_cluster, refuse_first):
    small_pool = start_fillable_cluster(make_cluster(), refuse_first=refuse_first)
    export = connect_to_export(small_pool.attach_new_disk("data", size="1G"))
    chunks = fill_pool(export)
    export.trim((len(chunks) - 2) * MIB, MIB)
    contents = random.randbytes(32 * MIB)
    export.pwrite(contents, 512 * MIB)
    wait_until(lambda: try_flush(export), "the discarded space is reclaimed")

    export = connect_to_export(small_pool.run_json("disk", "attach", "data", "--host=host-1", "--takeover"))
    assert export.pread(2 * MIB, 0) == chunks[0] + bytes(MIB)
    assert export.pread(MIB, (len(chunks) - 1) * MIB) == chunks[-1]
    assert export.pread(len(contents), 512 * MIB) == contents


def test_a_full_pool_loses_nothing_and_allows_abort_and_delete(small_pool):
    write_flushed_data(connect_to_export(small_pool.attach_new_disk("obsolete")), 20 * MIB)
    export = connect_to_export(small_pool.attach_new_disk("data", size="1G"))
    expected = b"".join(fill_pool(export))
    # More than garbage collection can reclaim, so that this data stays dirty.
    unflushed = random.randbytes(8 * MIB)
    export.pwrite(unflushed, len(expected))
    expected += unflushed

    transfer = ["disk", "transfer", "--to", "host-1"]
    refusal = small_pool.run_json(*transfer, "data", "--converge-timeout", "1s", exit_code=1)
    assert (refusal["outcome"], refusal["pause_ms"]) == ("refused", 0)
    small_pool.transfer_disk("obsolete", "host-1")
    small_pool.run_json("disk", "attach", "obsolete", "--host", "host-0", "--takeover")
    small_pool.run_json("disk", "detach", "obsolete")
    assert not try_flush(export)
    small_pool.run_json("disk", "delete", "obsolete")
    wait_until(lambda: try_flush(export), "the deleted disk's space is reclaimed")

    small_pool.run_json("disk", "detach", "data")
    export = connect_to_export(small_pool.run_json("disk", "attach", "data", "--host", "host-1"))
    assert b"".join(export.pread(MIB, offset) for offset in range(0, len(expected), MIB)) == expected
    small_pool.wait_until_replicas_match()


def test_shards_share_the_capacity_and_a_disk_can_be_deleted_when_it_is_full(make_cluster):
    cluster = start_fillable_cluster(make_cluster(), "256M", shard_count=4)
    export = connect_to_export(cluster.attach_new_disk("data", size="1G"))
    flushed_size = (len(fill_pool(export, 256)) - 1) * MIB
    assert flushed_size >= 0.75 * 256 * MIB

    def get_status():
        return cluster.run_json("cluster", "status")

    def are_all_servers_current():
        servers = cluster.run_json("storage", "list")["servers"]
        return all(server["live_bytes"] >= flushed_size for server in servers)

    # The host stops writing when the first replica is full, so the other two can stay just below the limit.
    wait_until(are_all_servers_current, "each server has the flushed data")
    status = wait_until(lambda: (found := get_status())["full_storage_servers"] and found, "a server is full")
    assert all(server["disks"] == ["data"] for server in status["full_storage_servers"])
    assert status["storage_machine_count"] == 1 and "one machine" in status["warnings"][0]

    export.pwrite(random.randbytes(32 * MIB), 512 * MIB)
    assert not try_flush(export)
    refusal = cluster.run_json("disk", "detach", "data", exit_code=1)
    assert "--discard-unflushed" in refusal["error"]["message"]
    cluster.run_json("disk", "detach", "data", "--discard-unflushed")
    cluster.run_json("disk", "delete", "data")
    wait_until(lambda: not get_status()["full_storage_servers"], "the space is reclaimed")


def test_a_replica_that_missed_the_last_writes_to_a_full_pool_catches_up(make_cluster):
    cluster = start_fillable_cluster(make_cluster(), "256M", shard_count=4)
    export = connect_to_export(cluster.attach_new_disk("data", size="1G"))
    [pid] = cluster.signal_nodes(signal.SIGSTOP, "storage-1")
    flushed_size = (len(fill_pool(export, 256)) - 1) * MIB
    os.kill(pid, signal.SIGCONT)
    wait_until(lambda: cluster.run_json("storage", "show", "storage-1")["live_bytes"] >= flushed_size,
               "storage-1 has the flushed data")
