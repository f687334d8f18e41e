"""Faults of the file system that holds a storage server's data directory."""

import contextlib
import os
import re
import signal

import pytest
from harness.nbd_client import connect_to_export, write_flushed_data
from harness.polling import wait_until
from harness.programs import run_program
from harness.storage_mistakes import get_data_directory

SERVER_NAME = "storage-2"
BLOCK_SIZE = 4096
# The offset of i_atime in an ext4 inode, which the inode's checksum covers.
ACCESS_TIME_OFFSET = 8


@pytest.fixture
def cluster(make_file_system, make_cluster):
    return make_cluster().start("--hosts", 1)


@pytest.fixture
def file_system(make_file_system, cluster, scratch_directory):
    """Holds the data directory of SERVER_NAME, which is running."""
    cluster.kill_nodes(SERVER_NAME)
    original_directory = get_data_directory(cluster, SERVER_NAME).rename(scratch_directory / SERVER_NAME)
    file_system = make_file_system(get_data_directory(cluster, SERVER_NAME))
    run_program("cp", "-a", *original_directory.iterdir(), file_system.path)
    cluster.start()
    return file_system


def show_server(cluster):
    return cluster.run_json("storage", "show", SERVER_NAME)


def count_offline_shards(cluster, cause=""):
    return sum(cause in shard["cause"] for shard in show_server(cluster)["offline_shards"])


def wait_for_recovery(cluster):
    wait_until(lambda: show_server(cluster)["state"] == "up" and count_offline_shards(cluster) == 0,
               "every shard is online")
    cluster.wait_until_replicas_match()


def corrupt_inode(file_system, path):
    """Precondition: no process uses the file system."""
    inode_number = path.stat().st_ino
    # The kernel releases the files of a closed io_uring instance in the background.
    wait_until(lambda: run_program("umount", file_system.path, exit_code=None).returncode == 0,
               "the file system is unmounted")
    location = run_program("debugfs", "-R", f"imap <{inode_number}>", file_system.device).stdout
    match = re.search(r"block (\d+), offset (0x\w+)", location)
    offset = int(match[1]) * BLOCK_SIZE + int(match[2], 16) + ACCESS_TIME_OFFSET
    descriptor = file_system.device_descriptor
    os.pwrite(descriptor, bytes([os.pread(descriptor, 1, offset)[0] ^ 1]), offset)
    os.fsync(descriptor)
    file_system.mount()
    with pytest.raises(OSError):
        path.stat()


def test_an_unmounted_server_stays_offline_until_its_directory_returns(file_system, cluster):
    export = connect_to_export(cluster.attach_new_disk("data"))
    file_system.unmount(is_lazy=True)

    def is_offline():
        # The writes make the engine create a segment file.
        write_flushed_data(export, 1 << 20)
        assert os.listdir(file_system.path) == [], "the server has created files below the mount point"
        return count_offline_shards(cluster, "is no longer the directory") == 2

    wait_until(is_offline, "both shards are offline")
    assert not any(shard["is_damaged"] for shard in show_server(cluster)["offline_shards"])
    file_system.mount()
    wait_for_recovery(cluster)


@pytest.mark.parametrize("pattern", ["*/shard-0", "*/shard-0/index"])
def test_a_shard_on_its_own_mount_stays_offline_while_that_is_unmounted(make_file_system, cluster,
                                                                        scratch_directory, pattern):
    cluster.kill_nodes(SERVER_NAME)
    [mount_point] = get_data_directory(cluster, SERVER_NAME).glob(pattern)
    original_directory = mount_point.rename(scratch_directory / "original")
    file_system = make_file_system(mount_point)
    run_program("cp", "-a", *original_directory.iterdir(), mount_point)
    cluster.start()
    export = connect_to_export(cluster.attach_new_disk("data"))
    file_system.unmount(is_lazy=True)

    def is_offline():
        write_flushed_data(export, 1 << 20)
        return count_offline_shards(cluster, "is no longer on the same device") == 1

    wait_until(is_offline, "the shard is offline")
    # The controller has a damaged shard replaced by an empty one, which the next mount would hide.
    assert [shard["is_damaged"] for shard in show_server(cluster)["offline_shards"]] == [False]
    # The peers' witnesses, and files that the index creates before the next check, may be there.
    assert not any(path.is_dir() for path in mount_point.iterdir())
    file_system.mount()
    wait_for_recovery(cluster)
    assert list(get_data_directory(cluster, SERVER_NAME).glob("*/shard-0.damaged-*")) == []


def test_a_corrupt_index_on_another_device_is_replaced(make_file_system, cluster, tmp_path):
    write_flushed_data(connect_to_export(cluster.attach_new_disk("data")), 1 << 20)
    cluster.wait_until_replicas_match()
    cluster.kill_nodes(SERVER_NAME)
    data_directory = get_data_directory(cluster, SERVER_NAME)
    [link] = data_directory.glob("*/shard-0/index")
    file_system = make_file_system(tmp_path / "indexes")
    run_program("mv", link, file_system.path)
    link.symlink_to(file_system.path / "index")
    (link / "CURRENT").write_text("corrupt")

    cluster.start()
    wait_until(lambda: list(data_directory.glob("*/shard-0.damaged-*")), "the shard is replaced")
    wait_for_recovery(cluster)


@pytest.mark.parametrize("pattern", ["*/shard-0/index/CURRENT", "*/shard-0/data/*.segment", "identity"])
def test_a_corrupt_inode_costs_at_most_its_shard(file_system, cluster, pattern):
    write_flushed_data(connect_to_export(cluster.attach_new_disk("data")), 1 << 20)
    cluster.wait_until_replicas_match()
    server_directories = list(file_system.path.glob("[0-9a-f]" * 16))
    cluster.kill_nodes(SERVER_NAME)
    corrupt_inode(file_system, min(file_system.path.glob(pattern)))

    cluster.start()
    if pattern != "identity":
        wait_until(lambda: list(file_system.path.glob("*/shard-0.damaged-*")), "the shard is replaced")
    wait_for_recovery(cluster)
    assert list(file_system.path.glob("[0-9a-f]" * 16)) == server_directories
    assert list(file_system.path.glob("*/shard-1.damaged-*")) == []


def test_an_undeletable_file_keeps_no_other_file_of_a_replaced_shard(file_system, cluster):
    cluster.kill_nodes(SERVER_NAME)
    corrupt_inode(file_system, min(file_system.path.glob("*/shard-0/data/*.segment")))

    def list_old_files():
        directories = list(file_system.path.glob("*/shard-0.damaged-*"))
        return [name for directory in directories for _, _, names in os.walk(directory) for name in names]

    cluster.start()
    wait_until(lambda: len(list_old_files()) == 1, "only the file with the corrupt inode remains")


def test_a_server_that_waits_for_space_reports_that_and_can_be_stopped(file_system, cluster):
    write_flushed_data(connect_to_export(cluster.attach_new_disk("data")), 1 << 20)
    cluster.kill_nodes(SERVER_NAME)
    for path in file_system.path.glob("*/shard-*/data/index-reserve"):
        path.unlink()
    file_system.fill_space()

    @contextlib.contextmanager
    def start_without_space():
        # The command ends once the server is up or has exited.
        with cluster.start_process("cluster", "up", "--dir", cluster.directory) as command:
            wait_until(lambda: count_offline_shards(cluster, "free space") == 2, "both shards wait for space")
            yield
            command.communicate()

    with start_without_space():
        cluster.kill_nodes(SERVER_NAME, signal_number=signal.SIGTERM)
    wait_until(lambda: show_server(cluster)["state"] == "down", "the controller has noticed the stop")
    with start_without_space():
        file_system.release_space()
    wait_for_recovery(cluster)
