"""Storage servers that lose or damage their data are repaired without an operator."""

import shutil
import signal
from pathlib import Path

import nbd
import pytest

from harness.nbd_client import connect_to_export, write_flushed_data
from harness.polling import wait_until

MIB = 1 << 20


def get_data_directory(cluster, name):
    return Path(cluster.get_nodes()[name]["data_dir"])


def read_without_cache(cluster, byte_count):
    cluster.run_json("disk", "detach", "data")
    attachment = cluster.run_json("disk", "attach", "data", "--host", "host-1")
    return connect_to_export(attachment).pread(byte_count, 0)


@pytest.mark.parametrize("damage", ["wipe", "rollback"])
def test_a_server_that_lost_a_flushed_write_is_rebuilt_from_the_only_copy(cluster, scratch_directory, damage):
    export = connect_to_export(cluster.attach_new_disk("data"))
    write_flushed_data(export, MIB)
    old_id = cluster.run_json("storage", "show", "storage-0")["server_id"]
    data_directory = get_data_directory(cluster, "storage-0")
    cluster.kill_nodes("storage-0", signal_number=signal.SIGTERM)
    shutil.copytree(data_directory, scratch_directory / "backup")
    cluster.start()

    # Only storage-0 and storage-1 store this write. The host, which is a witness and could resend it, dies.
    cluster.kill_nodes("storage-2")
    expected = write_flushed_data(export, MIB)
    wait_until(lambda: cluster.run_json("storage", "show", "storage-0")["appended_bytes"] >= MIB,
               "the controller is a witness of the write")
    cluster.kill_nodes("host-0", "storage-0")
    shutil.rmtree(data_directory)
    if damage == "rollback":
        shutil.copytree(scratch_directory / "backup", data_directory)
    cluster.signal_nodes(signal.SIGSTOP, "storage-1")
    cluster.start()
    takeover = ["disk", "attach", "data", "--host", "host-1", "--takeover"]
    cluster.expect_error(*takeover)

    cluster.signal_nodes(signal.SIGCONT, "storage-1")
    assert connect_to_export(cluster.wait_for_success(*takeover)).pread(MIB, 0) == expected
    cluster.wait_until_replicas_match()
    assert (cluster.run_json("storage", "show", "storage-0")["server_id"] == old_id) == (damage == "rollback")
    cluster.kill_nodes("storage-1")
    assert read_without_cache(cluster, MIB) == expected


def test_a_disk_that_was_created_during_an_outage_survives_the_loss_of_another_server(cluster):
    cluster.kill_nodes("storage-2")
    expected = write_flushed_data(connect_to_export(cluster.attach_new_disk("data")), MIB)
    cluster.wipe_node("storage-0")
    cluster.wait_until_replicas_match()
    assert read_without_cache(cluster, MIB) == expected


def test_servers_that_start_without_their_data_serve_nothing_and_recover_with_it(cluster):
    expected = write_flushed_data(connect_to_export(cluster.attach_new_disk("data")), MIB)
    cluster.run_json("disk", "detach", "data")
    directories = [get_data_directory(cluster, f"storage-{index}") for index in range(3)]
    cluster.stop()
    for directory in directories:
        directory.rename(directory.with_suffix(".unmounted"))
    assert "quorum" in cluster.start().expect_error("disk", "attach", "data", "--host", "host-1")
    cluster.stop()
    for directory in directories:
        shutil.rmtree(directory)
        directory.with_suffix(".unmounted").rename(directory)
    assert read_without_cache(cluster.start(), MIB) == expected


def test_data_and_images_survive_the_successive_loss_of_every_original_server(make_cluster):
    cluster = make_cluster().start("--controller-option", "storage-down-timeout=2s")
    image = b"\7" * 2 * MIB
    cluster.import_image("base", image)
    export = connect_to_export(cluster.attach_new_disk("data", base="base"))
    cluster.start("--storage", 6)
    contents = b""
    for name in ("storage-0", "storage-1", "storage-2"):
        cluster.kill_nodes(name)
        contents += write_flushed_data(export, 65536, offset=len(contents))
        wait_until(lambda: cluster.run_json("storage", "show", name)["replica_count"] == 0,
                   f"the replicas of {name} are replaced")
        cluster.wait_until_replicas_match()
    expected = contents + image[len(contents):]
    assert export.pread(2 * MIB, 0) == expected
    assert read_without_cache(cluster, 2 * MIB) == expected


def corrupt_block(data_directory, block):
    """Inverts one byte in each copy of `block` in a server's data log."""
    copy_count = 0
    for path in data_directory.rglob("*.segment"):
        if (offset := path.read_bytes().find(block)) >= 0:
            with path.open("r+b") as segment:
                segment.seek(offset)
                segment.write(bytes([block[0] ^ 0xFF]))
            copy_count += 1
    assert copy_count > 0


def corrupt_adjacent_blocks(cluster):
    """Writes one extent, and corrupts a different block of it on each server. Returns its contents."""
    contents = write_flushed_data(connect_to_export(cluster.attach_new_disk("data")), 65536)
    cluster.run_json("disk", "detach", "data")
    cluster.wait_until_replicas_match()
    for index in range(3):
        corrupt_block(get_data_directory(cluster, f"storage-{index}"), contents[index * 4096:][:4096])
    return contents


def test_corrupt_blocks_are_served_and_repaired_from_peers(cluster):
    expected = corrupt_adjacent_blocks(cluster)
    assert read_without_cache(cluster, len(expected)) == expected
    wait_until(lambda: cluster.sum_storage_field("repaired_range_count") == 3, "each server has repaired")
    cluster.wait_until_replicas_match()


def test_a_server_is_rebuilt_although_each_remaining_replica_has_a_corrupt_block(cluster):
    expected = corrupt_adjacent_blocks(cluster)
    cluster.wipe_node("storage-2")
    cluster.wait_until_replicas_match()
    assert read_without_cache(cluster, len(expected)) == expected


def test_a_block_that_is_corrupt_on_every_server_is_an_error_until_it_is_overwritten(cluster):
    expected = corrupt_adjacent_blocks(cluster)
    for name in ("storage-1", "storage-2"):
        corrupt_block(get_data_directory(cluster, name), expected[:4096])
    export = connect_to_export(cluster.run_json("disk", "attach", "data", "--host", "host-1"))
    with pytest.raises(nbd.Error, match="EIO"):
        export.pread(len(expected), 0)
    assert export.pread(len(expected) - 4096, 4096) == expected[4096:]
    write_flushed_data(export, 4096)
    cluster.wait_until_replicas_match()
