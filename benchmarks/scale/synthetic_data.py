"""Disks whose data is replaced with synthetic extents."""
import contextlib
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Iterator

import nbd

from data_path.system import GIB, run_command

from .cluster import Cluster

# One log.
DISK_SIZE = 32 * GIB
SHARD_COUNT = 2
# Longer than the age at which a change is checkpointed.
CHECKPOINT_SECONDS = 3


@contextlib.contextmanager
def open_export(uri: str) -> Iterator[Any]:
    export = nbd.NBD()
    export.connect_uri(uri)
    yield export
    export.shutdown()


def write_durable_block(export: Any) -> None:
    export.pwrite(b"\1" * 4096, 0, nbd.CMD_FLAG_FUA)


def create_written_disk(cluster: Cluster, name: str, host_name: str) -> int:
    """Return the ID of the disk's data log."""
    cluster.run_cli("disk", "create", name, "--size", DISK_SIZE)
    with open_export(cluster.attach_disk(name, host_name)) as export:
        write_durable_block(export)
    cluster.run_cli("disk", "detach", name)
    return int(cluster.run_cli("disk", "show", name)["layout"]["disks"][0]["overlay"]["logs"][0]["log_id"])


def synthesize_data(cluster: Cluster, synthesizer: Path, log_ids: list[int], log_size: int,
                    extent_size: int) -> None:
    """Leave the cluster stopped."""
    time.sleep(CHECKPOINT_SECONDS)
    cluster.stop_nodes("1m")
    table_directory = cluster.directory / "tables"
    table_directory.mkdir()
    commands = [[synthesizer, path, table_directory, log_size, extent_size, *shard_log_ids]
                for index in range(SHARD_COUNT)
                if (shard_log_ids := [log_id for log_id in log_ids if log_id % SHARD_COUNT == index])
                for path in cluster.directory.glob(f"cluster/data/storage-*/*/shard-{index}")]
    # The shard with the most logs creates every table file.
    commands.sort(key=len)
    if commands:
        run_command(*commands.pop())
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda command: run_command(*command), commands))
