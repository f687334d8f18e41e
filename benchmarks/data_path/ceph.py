"""A Ceph cluster on loopback: one monitor and three BlueStore OSDs in preallocated files.

It has no manager, hence no telemetry. Authentication and encryption are off, and fio uses librbd directly, as
QEMU does; all of that favors Ceph.
"""
import contextlib
import os
import socket
import uuid
from pathlib import Path

from .system import MIB, REPLICA_COUNT, Settings, System, Target, run_command, run_server

POOL_NAME = "rbd"
PLACEMENT_GROUP_COUNT = 128
# Upstream builds use tcmalloc, and Debian's does not.
DAEMON_PREFIX = ["env", "LD_PRELOAD=libtcmalloc_minimal.so.4",
                 f"TCMALLOC_MAX_TOTAL_THREAD_CACHE_BYTES={128 * MIB}"]
SILENCED_SUBSYSTEMS = ("asok auth bdev bluefs bluestore finisher heartbeatmap mgrc monc ms objclass "
                       "objectcacher objecter optracker osd perfcounter rados rbd rocksdb throttle").split()
CONFIG_TEMPLATE = """
[global]
fsid = {cluster_id}
mon_host = {monitor_address}
public_addr = 127.0.0.1
cluster_addr = 127.0.0.1
ms_bind_msgr1 = false
auth_cluster_required = none
auth_service_required = none
auth_client_required = none
keyring = {directory}/keyring
run_dir = {directory}
crash_dir = {directory}
admin_socket = ""
log_file = ""
mon_cluster_log_file = {directory}/cluster.log
mon_data = {directory}/monitor
osd_data = {directory}/osd$id
osd_pool_default_size = {replica_count}
osd_pool_default_pg_autoscale_mode = off
{debug_levels}
[osd]
admin_socket = {directory}/$name.sock
crush_location = root=default host=host$id
bluestore_block_size = {capacity}
# A virtual disk may claim to be rotational.
bluestore_debug_enforce_settings = ssd
osd_op_num_shards = 8
osd_op_num_threads_per_shard = 2
osd_enable_op_tracker = false
[client]
rbd_cache = false
[client.cached]
rbd_cache = true
rbd_cache_policy = writeback
rbd_cache_writethrough_until_flush = false
"""


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


class Ceph(System):
    def __init__(self, stack: contextlib.ExitStack, directory: Path, settings: Settings) -> None:
        super().__init__(stack, directory, settings)
        self.config_path = directory / "ceph.conf"
        os.environ["CEPH_CONF"] = str(self.config_path)
        self.start_monitor()
        self.osd_pids = [self.start_osd(osd_id) for osd_id in range(REPLICA_COUNT)]
        run_command("ceph", "osd", "pool", "create", POOL_NAME, PLACEMENT_GROUP_COUNT, PLACEMENT_GROUP_COUNT)
        run_command("rbd", "pool", "init", POOL_NAME)

    def start_monitor(self) -> None:
        cluster_id = uuid.uuid4()
        address = f"v2:127.0.0.1:{find_free_port()}"
        self.config_path.write_text(CONFIG_TEMPLATE.format(
            cluster_id=cluster_id, monitor_address=address, directory=self.directory,
            replica_count=REPLICA_COUNT, capacity=self.settings.get_server_capacity(),
            debug_levels="\n".join(f"debug_{name} = 0/0" for name in SILENCED_SUBSYSTEMS)))
        map_path = self.directory / "monmap"
        run_command("ceph-authtool", "-C", self.directory / "keyring", "--gen-key", "-n", "mon.")
        run_command("monmaptool", "--create", "--fsid", cluster_id, "--addv", "a", f"[{address}]", map_path)
        run_command("ceph-mon", "-i", "a", "--mkfs", "--monmap", map_path)
        self.stack.enter_context(run_server(*DAEMON_PREFIX, "ceph-mon", "-f", "-i", "a"))

    def start_osd(self, osd_id: int) -> int:
        osd_uuid = uuid.uuid4()
        osd_directory = self.directory / f"osd{osd_id}"
        osd_directory.mkdir()
        run_command("ceph", "osd", "new", osd_uuid, osd_id)
        run_command("dd", "if=/dev/zero", f"of={osd_directory}/block", "bs=16M", "oflag=direct",
                    "iflag=count_bytes", f"count={self.settings.get_server_capacity()}")
        run_command("ceph-osd", "-i", osd_id, "--mkfs", "--osd-uuid", osd_uuid)
        return self.stack.enter_context(run_server(*DAEMON_PREFIX, "ceph-osd", "-f", "-i", osd_id))

    def create_disk(self, name: str, size: int) -> None:
        run_command("rbd", "create", name, "--size", size // MIB)

    def import_image(self, name: str, path: Path) -> None:
        run_command("rbd", "import", path, name)
        run_command("rbd", "snap", "create", f"{name}@base")
        run_command("rbd", "snap", "protect", f"{name}@base")

    def create_clone(self, name: str, image_name: str, size: int) -> None:
        run_command("rbd", "clone", f"{image_name}@base", name)

    def create_snapshot(self, name: str, disk_name: str) -> None:
        run_command("rbd", "snap", "create", f"{disk_name}@{name}")

    def clone_snapshot(self, name: str, snapshot_name: str, disk_name: str) -> None:
        run_command("rbd", "snap", "protect", f"{disk_name}@{snapshot_name}")
        run_command("rbd", "clone", f"{disk_name}@{snapshot_name}", name)

    def open_disk(self, name: str, needs_cache: bool = False) -> Target:
        return ["--ioengine=rbd", f"--pool={POOL_NAME}", f"--rbdname={name}",
                f"--clientname={'cached' if needs_cache else 'admin'}"]

    def list_storage_pids(self) -> list[int]:
        return self.osd_pids

    def drop_server_caches(self) -> None:
        run_command("ceph", "tell", "osd.*", "cache", "drop")
