import random
import select

import nbd

REPLY_TIMEOUT_MS = 300_000


def connect_to_export(attachment):
    """Returns a libnbd handle for a JSON document with nbd_uri. It lets the server judge every request."""
    handle = nbd.NBD()
    handle.set_strict_mode(0)
    handle.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
    handle.connect_uri(attachment["nbd_uri"])
    return handle


def write_flushed_data(export, byte_count, offset=0):
    """Writes and flushes random bytes, and returns them."""
    contents = random.randbytes(byte_count)
    export.pwrite(contents, offset)
    export.flush()
    return contents


def has_unread_reply(export):
    return bool(select.select([export.aio_get_fd()], [], [], 0)[0])


def wait_for_reply(export, cookie):
    """Raises nbd.Error if the asynchronous request `cookie` fails."""
    while not export.aio_command_completed(cookie):
        assert export.poll(REPLY_TIMEOUT_MS), f"no reply within {REPLY_TIMEOUT_MS} ms"
