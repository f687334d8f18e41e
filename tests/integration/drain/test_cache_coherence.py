"""P2 and P6 across `disk transfer`, when the destination has cached the disk before it owns it."""

import random

import nbd
import pytest

from harness.nbd_client import connect_to_export, has_unread_reply, wait_for_reply, write_flushed_data
from harness.polling import wait_until
from harness.programs import BUILD_DIRECTORY

MIB = 1 << 20
GUARD_VARIABLE = "HANDOFF_REMOVED_GUARD"


def is_fresh_after_readahead(cluster):
    source = connect_to_export(cluster.attach_new_disk("readahead"))
    write_flushed_data(source, 8 * MIB)
    destination = connect_to_export(cluster.attach_incoming("readahead", "host-1"))
    cached_bytes = cluster.get_host_stats("host-1")["cached_bytes"]
    for offset in range(0, MIB, 65536):
        destination.pread(65536, offset)
    wait_until(lambda: cluster.get_host_stats("host-1")["cached_bytes"] > cached_bytes + MIB,
               "readahead has cached blocks that no client has read")
    expected = write_flushed_data(source, 7 * MIB, offset=MIB)
    cluster.transfer_disk("readahead", "host-1")
    return destination.pread(7 * MIB, MIB) == expected


def is_fresh_after_base_image_read(cluster):
    image = random.randbytes(20 * MIB)
    cluster.import_image("base", image)
    source = connect_to_export(cluster.attach_new_disk("clone", base="base"))
    destination = connect_to_export(cluster.attach_incoming("clone", "host-1"))
    assert destination.pread(len(image), 0) == image
    # More than the 1 MiB of unread blocks that warming sends, which would hide a stale allocation map.
    contents = random.randbytes(19 * MIB)
    source.pwrite(contents, MIB)
    source.pwrite(b"\7" * 512, 512)
    source.trim(8192, 8192)
    cluster.transfer_disk("clone", "host-1")
    expected = image[:512] + b"\7" * 512 + image[1024:8192] + bytes(8192) + image[16384:MIB] + contents
    return destination.pread(len(image), 0) == expected


def is_fresh_after_return_to_first_host(cluster):
    first = connect_to_export(cluster.attach_new_disk("returning"))
    write_flushed_data(first, 2 * MIB)
    second = connect_to_export(cluster.transfer_disk("returning", "host-1"))
    # host-0 has cached the first MiB as an incoming disk, and the second MiB only as the former owner.
    third = connect_to_export(cluster.attach_incoming("returning", "host-0"))
    third.pread(MIB, 0)
    expected = random.randbytes(2 * MIB)
    second.pwrite(expected, 0)
    cluster.transfer_disk("returning", "host-0")
    return third.pread(2 * MIB, 0) == expected


@pytest.mark.parametrize("program_directory, is_fresh_expected", [("bin", True), ("test-bin", False)])
def test_early_caching_is_stale_only_in_a_test_build_without_revalidation(make_cluster, program_directory,
                                                                          is_fresh_expected):
    cluster = make_cluster(program_directory=program_directory)
    cluster.start(environment={GUARD_VARIABLE: "revalidation"})
    assert is_fresh_after_readahead(cluster) == is_fresh_expected
    assert is_fresh_after_base_image_read(cluster) == is_fresh_expected
    assert is_fresh_after_return_to_first_host(cluster) == is_fresh_expected


def test_only_test_builds_contain_the_guard_variable():
    for name in ("handoff-host", "handoff-storage"):
        assert GUARD_VARIABLE.encode() in (BUILD_DIRECTORY / "test-bin" / name).read_bytes()
    paths = (BUILD_DIRECTORY / "bin").glob("handoff*")
    assert [path.name for path in paths if GUARD_VARIABLE.encode() in path.read_bytes()] == []


def test_a_fill_in_flight_at_acquire_is_discarded(make_cluster):
    cluster = make_cluster().start("--node-option", "host-1:link-bandwidth=512KiB/s")
    # A larger fill takes longer, so one of them is still in flight at acquire on a slow machine too.
    for byte_count in (MIB, 4 * MIB, 16 * MIB):
        name = f"data-{byte_count}"
        source = connect_to_export(cluster.attach_new_disk(name))
        old_contents = write_flushed_data(source, byte_count)
        # A new attachment has an empty cache, so the transfer does not wait for warming on the slow link.
        cluster.run_json("disk", "detach", name)
        source = connect_to_export(cluster.run_json("disk", "attach", name, "--host", "host-0"))
        destination = connect_to_export(cluster.attach_incoming(name, "host-1"))
        read_bytes = cluster.sum_storage_field("read_bytes")
        buffer = nbd.Buffer(byte_count)
        cookie = destination.aio_pread(buffer, 0)
        wait_until(lambda: cluster.sum_storage_field("read_bytes") >= read_bytes + MIB,
                   "storage has read the old contents")
        source.pwrite(b"\7" * 4096, 0)
        cluster.transfer_disk(name, "host-1")
        if not has_unread_reply(destination):
            wait_for_reply(destination, cookie)
            assert buffer.to_bytearray() == b"\7" * 4096 + old_contents[4096:]
            assert destination.pread(4096, 0) == b"\7" * 4096
            return
    pytest.fail("every fill completed before the transfer")


def test_transfers_invalidate_no_base_block_and_nothing_of_another_disk(cluster):
    image = random.randbytes(4 * MIB)
    cluster.import_image("base", image)
    unrelated_disks = {}
    for host in ("host-0", "host-1"):
        export = connect_to_export(cluster.attach_new_disk(f"on-{host}", host, size="4M", base="base"))
        expected = write_flushed_data(export, MIB) + image[MIB:]
        assert export.pread(4 * MIB, 0) == expected
        unrelated_disks[host] = export, expected

    moving = connect_to_export(cluster.attach_new_disk("moving", size="4M", base="base"))
    for host in ("host-1", "host-0"):
        contents = random.randbytes(2 * MIB)
        moving.pwrite(contents, 0)
        moving = connect_to_export(cluster.transfer_disk("moving", host))
        assert moving.pread(4 * MIB, 0) == contents + image[2 * MIB:]

    for host, (export, expected) in unrelated_disks.items():
        before = cluster.get_host_stats(host)
        assert export.pread(4 * MIB, 0) == expected
        after = cluster.get_host_stats(host)
        assert after["storage_read_bytes"] == before["storage_read_bytes"]
        assert (after["base_evicted_bytes"], after["base_storage_read_bytes"]) == (0, 3 * MIB)


def test_a_refused_transfer_fails_no_request_of_an_incoming_export(make_cluster):
    """Only a request that wakes in the same step as the refusal was affected, so many are in flight."""
    cluster = make_cluster().start("--hosts", 2, "--host-option", "link-delay=40ms",
                                   "--host-option", "shards=1", "--storage-option", "shards=1")
    cluster.attach_new_disk("disk", size="32G")
    export = connect_to_export(cluster.attach_incoming("disk", "host-1"))
    error_codes = set()

    def record_completion(error):
        error_codes.add(error.value)
        return 1

    for _ in range(16):
        with cluster.start_process("disk", "transfer", "disk", "--to", "host-1", "--pause-deadline", "1ms",
                                   "--converge-timeout", "100ms") as transfer:
            while transfer.poll() is None:
                for _ in range(250 - export.aio_in_flight()):
                    export.aio_block_status(4096, random.randrange(8 << 20) * 4096, lambda *_: 0,
                                            record_completion)
                export.poll(100)
        assert transfer.returncode == 1
    assert error_codes == {0}
