import errno
import json
import random
import select
from pathlib import Path

import nbd
import pytest

MIB = 1 << 20
REPLY_TIMEOUT_MS = 300_000


def connect_to_export(attachment):
    """Returns a libnbd handle for a JSON document with nbd_uri. It lets the server validate every request."""
    handle = nbd.NBD()
    handle.set_strict_mode(0)
    handle.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
    handle.connect_uri(attachment["nbd_uri"])
    return handle


def connect_beside_qemu(process):
    """Returns a libnbd handle for the first disk of a QemuProcess."""
    arguments = Path(f"/proc/{process.pid}/cmdline").read_text().split("\0")
    disk = json.loads(arguments[arguments.index("-blockdev") + 1])
    return connect_to_export({"nbd_uri": f"nbd+unix:///{disk['export']}?socket={disk['server']['path']}"})


def write_flushed_data(export, byte_count, offset=0):
    """Writes and flushes random bytes, and returns them."""
    contents = random.randbytes(byte_count)
    export.pwrite(contents, offset)
    export.flush()
    return contents


def start_fillable_cluster(cluster, capacity="64M", shard_count=1, refuse_first="all"):
    """With "all", its servers refuse no disk until they are full. The product's default is "growing"."""
    return cluster.start(*(f"--storage-option={option}" for option in
                           (f"capacity={capacity}", f"shards={shard_count}", f"refuse-first={refuse_first}")))


def fill_pool(export, max_chunk_count=128):
    """Writes and flushes until ENOSPC. Returns the acknowledged chunks, of which the last is unflushed."""
    chunks = []
    with pytest.raises(nbd.Error) as failure:
        for index in range(max_chunk_count):
            chunks.append(random.randbytes(MIB))
            export.pwrite(chunks[-1], index * MIB)
            export.flush()
    assert failure.value.errnum == errno.ENOSPC
    return chunks


def has_unread_reply(export):
    return bool(select.select([export.aio_get_fd()], [], [], 0)[0])


def wait_for_reply(export, cookie):
    """Raises nbd.Error if the asynchronous request `cookie` fails."""
    while not export.aio_command_completed(cookie):
        assert export.poll(REPLY_TIMEOUT_MS), f"no reply within {REPLY_TIMEOUT_MS} ms"
