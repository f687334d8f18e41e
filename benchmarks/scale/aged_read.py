"""Cold sequential reads of a disk that was overwritten at random, beside those of a fresh disk."""
import statistics
import time
from pathlib import Path
from typing import Any

from .cluster import Cluster, run_cluster, run_fio, wait_for_background_copies

READ_COUNT = 3


def measure_read_rate(cluster: Cluster, disk_name: str) -> float:
    """Return MiB/s. Attaching the disk again empties the host's cache."""
    cluster.run_cli("disk", "detach", disk_name)
    job = run_fio(cluster.attach_disk(disk_name), "--rw=read", "--bs=1M", "--iodepth=4", "--runtime=5")
    return float(job["read"]["bw"]) / 1024


def measure_aged_read(program: Path, directory: Path, disk_mib: int, write_size: int,
                      overwrite_ratio: float) -> dict[str, Any]:
    with run_cluster(program, directory, "--hosts=1", "--host-option=cache-size=64M") as cluster:
        for name in ("fresh", "aged"):
            cluster.run_cli("disk", "create", name, "--size", f"{disk_mib}M")
            uri = cluster.attach_disk(name)
            run_fio(uri, "--rw=write", "--bs=1M", "--end_fsync=1")
        appended_bytes = cluster.sum_storage_metric("appended_bytes_total")
        written_bytes = cluster.sum_storage_metric("device_written_bytes_total")
        job = run_fio(uri, "--rw=randwrite", f"--bs={write_size}", "--iodepth=32", "--fsync=2000",
                      f"--io_size={int(disk_mib * overwrite_ratio)}M", "--end_fsync=1")
        write_end_time = time.monotonic()
        immediate_rate = measure_read_rate(cluster, "aged")
        settle_seconds = wait_for_background_copies(cluster) - write_end_time
        rates = [(measure_read_rate(cluster, "fresh"), measure_read_rate(cluster, "aged"))
                 for _ in range(READ_COUNT)]
        appended_bytes = cluster.sum_storage_metric("appended_bytes_total") - appended_bytes
        written_bytes = cluster.sum_storage_metric("device_written_bytes_total") - written_bytes
        return {
            "writes_per_second": job["write"]["iops"],
            "immediate_mib_per_second": immediate_rate,
            "defragmentation_seconds": settle_seconds,
            "fresh_mib_per_second": [fresh for fresh, _ in rates],
            "aged_mib_per_second": [aged for _, aged in rates],
            "aged_over_fresh": statistics.median(aged / fresh for fresh, aged in rates),
            "write_amplification": written_bytes / appended_bytes,
        }
