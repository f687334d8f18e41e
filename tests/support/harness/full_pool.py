"""Pools that are too small for their disks' writes."""

import errno

import nbd

from harness.nbd_client import MIB
from harness.polling import wait_until


def start_small_pool(cluster, *arguments, capacity_mib=128):
    """Its servers keep about 28 MiB in reserve, and have the default order of refusals."""
    return cluster.start(f"--storage-option=capacity={capacity_mib}M", "--storage-option=shards=1",
                         *arguments)


def write_mebibytes(export, first_index, count):
    for index in range(first_index, first_index + count):
        export.pwrite(b"x" * MIB, index * MIB)


def try_flush(export):
    """Returns False if the flush fails with ENOSPC."""
    try:
        export.flush()
    except nbd.Error as error:
        assert error.errnum == errno.ENOSPC, error
        return False
    return True


def overfill_pool(cluster, export, count):
    """Writes `count` MiB at offset 0 and flushes what fits. Precondition: they exceed the free capacity."""
    has_space = True
    for index in range(count):
        write_mebibytes(export, index, 1)
        has_space = has_space and try_flush(export)
    assert not has_space, f"the pool has accepted count={count} MiB"
    wait_until(lambda: not try_flush(export) and cluster.sum_storage_field("is_full"),
               "a server reports that it is full")
