"""`disk detach` on a link that needs most of the command's timeout for one flush."""

import contextlib
import itertools
import threading
import time

import nbd
import pytest

from harness.nbd_client import connect_to_export

MIB = 1 << 20
DISK_SIZE = 32 * MIB


@pytest.mark.default_thresholds
@pytest.mark.known_bug("detach_flushes_twice", "still being detached")
def test_a_writing_client_does_not_make_a_detach_fail(make_cluster):
    def rewrite_until_closed():
        with contextlib.suppress(nbd.Error):
            for offset in itertools.cycle(range(0, DISK_SIZE, MIB)):
                export.pwrite(b"y" * MIB, offset)
                time.sleep(0.05)

    cluster = make_cluster().start("--hosts", 1, "--host-option", "link-bandwidth=10Mbit/s")
    export = connect_to_export(cluster.attach_new_disk("data", size=DISK_SIZE))
    export.pwrite(b"x" * DISK_SIZE, 0)
    threading.Thread(target=rewrite_until_closed, daemon=True).start()
    result = cluster.run_json("disk", "detach", "data", exit_code=None)
    assert "error" not in result, result["error"]["message"]
