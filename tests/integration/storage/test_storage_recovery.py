"""The procedures of docs/guides/runbook.md for damaged data and for two lost replicas."""

import errno
import os
import random
import shutil
from pathlib import Path

import nbd
import pytest
from harness.nbd_client import connect_to_export
from harness.polling import wait_until
from harness.verified_load import run_verified_load

SERVER_NAMES = ["storage-0", "storage-1", "storage-2"]
BLOCK_SIZE = 4096


def get_health(cluster):
    return cluster.run_json("cluster", "status")["replica_health"]


def corrupt_block(cluster, server_name, block):
    for path in Path(cluster.get_nodes()[server_name]["data_dir"]).glob("*/shard-*/data/*.segment"):
        with path.open("r+b") as file:
            if (offset := file.read().find(block)) >= 0:
                os.pwrite(file.fileno(), bytes([block[0] ^ 1]), offset)


def test_verify_passes_while_disks_are_written(cluster):
    with run_verified_load(cluster, ["host-0", "host-1"]):
        for _ in range(3):
            assert cluster.run_json("storage", "verify")["problems"] == []


def test_a_block_without_an_intact_copy_fails_alone_until_it_is_overwritten(cluster):
    contents = random.randbytes(2 << 20)
    lost_offset = 1 << 20
    export = connect_to_export(cluster.attach_new_disk("data"))
    export.pwrite(contents, 0)
    cluster.run_json("disk", "detach", "data")
    for name in SERVER_NAMES:
        corrupt_block(cluster, name, contents[lost_offset:lost_offset + BLOCK_SIZE])

    problems = cluster.run_json("storage", "verify", "--disk", "data", exit_code=1)["problems"]
    assert f"{BLOCK_SIZE} bytes from offset {lost_offset}" in problems[0]
    wait_until(lambda: get_health(cluster)["damaged_log_count"] == 1, "the status shows the damage")

    # A sequential reader shares its fills with the readahead, which covers the lost block.
    export = connect_to_export(cluster.run_json("disk", "attach", "data", "--host", "host-1"))
    for offset in range(0, len(contents), BLOCK_SIZE):
        if offset != lost_offset:
            assert export.pread(BLOCK_SIZE, offset) == contents[offset:offset + BLOCK_SIZE]
    with pytest.raises(nbd.Error) as error:
        export.pread(BLOCK_SIZE, lost_offset)
    assert error.value.errnum == errno.EIO

    export.pwrite(bytes(BLOCK_SIZE), lost_offset, nbd.CMD_FLAG_FUA)
    cluster.run_json("storage", "verify", "--disk", "data")


def test_a_disk_is_recovered_from_its_last_replica(cluster):
    contents = random.randbytes(1 << 20)
    export = connect_to_export(cluster.attach_new_disk("data"))
    export.pwrite(contents, 0, nbd.CMD_FLAG_FUA)
    cluster.wait_until_replicas_match()
    cluster.kill_nodes("storage-0", "storage-1")
    plan = cluster.run_json("storage", "recover", "--dry-run", exit_code=1)
    assert plan["blocked_log_count"] == 2 and "declare-lost" in plan["logs"][0]["reason"]

    for name in ["storage-0", "storage-1"]:
        shutil.rmtree(cluster.directory / "data" / name)
    cluster.start()
    log = cluster.wait_for_success("storage", "recover", "--dry-run")["logs"][0]
    assert (log["subject"], log["source"], log["data_loss"]) == ("disk data", "storage-2", "possible")
    assert "--accept-data-loss" in cluster.expect_error("storage", "recover")
    # The catalog's log is the third.
    assert get_health(cluster)["unavailable_log_count"] == 3

    assert cluster.run_json("storage", "recover", "--accept-data-loss")["recovered_log_count"] == 2
    export.pwrite(contents, len(contents), nbd.CMD_FLAG_FUA)
    cluster.wait_until_replicas_match()
    cluster.run_json("disk", "detach", "data")
    export = connect_to_export(cluster.run_json("disk", "attach", "data", "--host", "host-1"))
    assert export.pread(2 * len(contents), 0) == 2 * contents
