"""Waves on three servers that each serve terabytes of synthetic data."""
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from data_path.system import MIB, wait_until

from . import wave
from .cluster import Cluster, run_cluster, run_fio
from .synthetic_data import DISK_SIZE, SHARD_COUNT, create_written_disk, synthesize_data

LOADED_DISK_COUNT = 8
VM_COUNT = 512
DIRTY_KIB = 1024


def read_min_live_bytes(cluster: Cluster) -> float:
    return min(cluster.read_metrics("storage", "storage_live_bytes"))


def measure_large_pool(program: Path, directory: Path, synthesizer: Path, terabytes: float,
                       wave_count: int) -> dict[str, Any]:
    filled_count = round(terabytes * 1e12 / DISK_SIZE)
    with run_cluster(program, directory, *wave.CLUSTER_ARGUMENTS, f"--storage-option=shards={SHARD_COUNT}",
                     "--storage-option=device-bandwidth=200MiB/s",
                     "--storage-option=sync-latency=100us") as cluster:
        with ThreadPoolExecutor(wave.HOST_COUNT) as executor:
            log_ids = list(executor.map(
                lambda index: create_written_disk(cluster, f"disk-{index}",
                                                  f"host-{index % wave.HOST_COUNT}"),
                range(max(filled_count, LOADED_DISK_COUNT))))
        synthesize_data(cluster, synthesizer, log_ids[:filled_count], DISK_SIZE, MIB)
        start_time = time.monotonic()
        cluster.start_nodes()
        start_seconds = time.monotonic() - start_time
        wait_until(lambda: read_min_live_bytes(cluster) >= filled_count * DISK_SIZE,
                   "the servers to count their data")
        uris = [cluster.attach_disk(f"disk-{index}", wave.DISK_HOST_NAME)
                for index in range(LOADED_DISK_COUNT)]
        cold_reads = run_fio(uris[0], "--rw=randread", "--bs=4k", "--number_ios=500")
        waves = [wave.run_wave(cluster, uris, VM_COUNT, DIRTY_KIB) for _ in range(wave_count)]
        return {
            "live_terabytes": read_min_live_bytes(cluster) / 1e12,
            "cluster_start_seconds": start_seconds,
            "cold_read_ms": cold_reads["read"]["clat_ns"]["percentile"]["50.000000"] / 1e6,
            "server_memory_mib": cluster.read_max_memory_mib("storage"),
            "corrupt_range_count": cluster.sum_storage_metric("corrupt_ranges_total"),
            # Of the last one or two minutes, which may include the start.
            "longest_turn_cpu_ms": {
                role: 1000 * max(cluster.read_metrics(role, "longest_event_loop_turn_cpu_seconds"))
                for role in wave.ROLES},
            "waves": waves,
        }
