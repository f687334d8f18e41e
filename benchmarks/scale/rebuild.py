"""The rebuild of the fullest server, against the device bandwidth of the others."""
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from data_path.system import measure_seconds, wait_until

from .cluster import Cluster, run_cluster, run_fio


def fill_disk(cluster: Cluster, index: int, size_mib: int) -> None:
    name = f"disk-{index}"
    cluster.run_cli("disk", "create", name, "--size", f"{size_mib}M")
    run_fio(cluster.attach_disk(name, f"host-{index % 2}"), "--rw=write", "--bs=1M", "--end_fsync=1")
    cluster.run_cli("disk", "detach", name)


def measure_rebuild(program: Path, directory: Path, server_count: int, disk_count: int, min_disk_mib: int,
                    device_mib_per_second: int) -> dict[str, Any]:
    with run_cluster(program, directory, "--hosts=2", f"--storage={server_count}",
                     f"--storage-option=device-bandwidth={device_mib_per_second}MiB/s") as cluster:
        with ThreadPoolExecutor(16) as executor:
            list(executor.map(lambda index: fill_disk(cluster, index, min_disk_mib << index % 3),
                              range(disk_count)))
        wait_until(lambda: cluster.count_degraded_logs() == 0, "all replicas to be current")
        sizes = cluster.read_metrics("storage", "storage_appended_bytes_total")
        lost_server = cluster.list_nodes("storage")[sizes.index(max(sizes))]
        lost_mib = max(sizes) / 2**20
        os.kill(lost_server["pid"], signal.SIGKILL)
        wait_until(lambda: cluster.count_degraded_logs() > 0, "the controller to detect the loss")
        cluster.run_cli("storage", "declare-lost", lost_server["name"])
        seconds = measure_seconds(
            lambda: wait_until(lambda: cluster.count_degraded_logs() == 0, "the rebuild"))
        return {
            "lost_mib": lost_mib,
            "rebuild_seconds": seconds,
            # Each byte is read on one device and written on another.
            "bandwidth_share": 2 * lost_mib / seconds / ((server_count - 1) * device_mib_per_second),
        }
