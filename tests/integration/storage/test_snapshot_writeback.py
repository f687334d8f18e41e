"""The snapshot of a disk whose writeback takes most of a minute."""

import contextlib
import itertools
import re
import threading

import nbd
import pytest

from harness.nbd_client import MIB, connect_to_export
from harness.polling import wait_until

WRITE_SIZE = 65536


@pytest.mark.default_thresholds
@pytest.mark.known_bug("snapshot_of_busy_disk_never_ends", "the snapshot starts again", is_intermittent=True)
def test_a_snapshot_ends_although_the_guest_keeps_the_dirty_cache_full(make_cluster):
    def write_sequentially():
        with contextlib.suppress(nbd.Error):
            for offset in itertools.cycle(range(0, export.get_size(), WRITE_SIZE)):
                export.pwrite(b"x" * WRITE_SIZE, offset)

    # The writeback of the dirty limit takes 60 s, and the throttle holds the disk at 3/4 of it or more.
    cluster = make_cluster().start("--hosts", 1, "--storage-option", "device-bandwidth=1MiB/s",
                                   "--host-option", "max-dirty-per-disk=60M")
    export = connect_to_export(cluster.attach_new_disk("data", size="128M"))
    threading.Thread(target=write_sequentially, daemon=True).start()
    wait_until(lambda: cluster.get_host_stats("host-0")["dirty_bytes"] > 44 * MIB, "the dirty cache is full")
    cluster.run_json("snapshot", "create", "monday", "--disk", "data", exit_code=None)

    def has_ended():
        commands = cluster.run_json("command", "list", "--pending")["commands"]
        reasons = [command["reason"] for command in commands]
        assert not re.search("writeback.*timed out", str(reasons)), f"the snapshot starts again: {reasons}"
        return not commands

    wait_until(has_ended, "the snapshot has an outcome", 240, 0.5)
    [command] = [command for command in cluster.run_json("command", "list")["commands"]
                 if command["method"] == "CreateSnapshot"]
    assert command["state"] == "succeeded"
