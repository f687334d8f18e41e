"""`vm delete` keeps the acknowledged writes of a QEMU VM that were never flushed."""

import random

from harness.nbd_client import MIB, connect_to_export, fill_pool, start_fillable_cluster
from harness.qemu import TICKING_BOOT_SECTOR, boot_sector


def test_a_deletion_on_a_full_pool_drops_no_acknowledged_write(make_cluster):
    cluster = start_fillable_cluster(make_cluster())
    boot_sector(cluster, TICKING_BOOT_SECTOR)
    fill_pool(connect_to_export(cluster.attach_new_disk("ballast", host="host-1", size="1G")))
    # The firmware's own writes are write-through, so these use the VM's export directly.
    expected = random.randbytes(8 * MIB)
    connect_to_export(cluster.run_json("disk", "show", "root")["owner"]).pwrite(expected, MIB)

    # Garbage collection may make room for the writes at any time, so both results are correct.
    deletion = cluster.run_json("vm", "delete", "vm", exit_code=None)
    cluster.run_json("disk", "detach", "ballast", "--discard-unflushed")
    cluster.run_json("disk", "delete", "ballast")
    if "error" in deletion:
        assert "--discard-unflushed" in deletion["error"]["message"]
        commands = cluster.run_json("command", "list")["commands"]
        [command_id] = [entry["id"] for entry in commands if entry["method"] == "DeleteVm"]
        cluster.run_json("command", "wait", command_id)

    export = connect_to_export(cluster.run_json("disk", "attach", "root", "--host", "host-1"))
    assert export.pread(len(expected), MIB) == expected
