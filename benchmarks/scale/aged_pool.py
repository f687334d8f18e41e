"""A wave on a pool whose data has been overwritten at random."""
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from . import wave
from .cluster import run_cluster, run_fio, wait_for_background_copies

DISK_COUNT = 4
VM_COUNT = 256
# The emulated device writes a wave in this time.
WAVE_SECONDS = 4


def measure_aged_pool(program: Path, directory: Path, capacity_mib: int, live_share: float, wave_share: float,
                      write_size: int) -> dict[str, Any]:
    """The pool is aged on uncapped devices, and is idle until it has stopped copying data."""
    disk_mib = int(capacity_mib * (live_share or 0.5) / DISK_COUNT)
    names = [f"disk-{index}" for index in range(DISK_COUNT)]
    with run_cluster(program, directory, *wave.CLUSTER_ARGUMENTS,
                     f"--storage-option=capacity={capacity_mib}M") as cluster:
        def age_disk(index: int) -> None:
            cluster.run_cli("disk", "create", names[index], "--size", f"{disk_mib}M")
            if live_share > 0:
                uri = cluster.attach_disk(names[index], f"host-{index}")
                run_fio(uri, "--rw=write", "--bs=1M", "--end_fsync=1")
                run_fio(uri, "--rw=randwrite", f"--bs={write_size}", "--iodepth=16", "--fsync=1024")
                cluster.run_cli("disk", "detach", names[index])

        with ThreadPoolExecutor(DISK_COUNT) as executor:
            list(executor.map(age_disk, range(DISK_COUNT)))
        aging_end_time = time.monotonic()
        idle_seconds = wait_for_background_copies(cluster) - aging_end_time
        capacity, live_bytes, used_bytes = (
            cluster.sum_storage_metric(f"{kind}_bytes") for kind in ("capacity", "live", "used"))
        # Of the random overwrites.
        appended_bytes, written_bytes = (cluster.sum_storage_metric(f"{kind}_bytes_total") - live_bytes
                                         for kind in ("appended", "device_written"))
        wave_kib = capacity_mib * 1024 * wave_share
        cluster.stop_nodes("1m")
        cluster.start_nodes(f"--storage-option=device-bandwidth={int(wave_kib / WAVE_SECONDS)}KiB/s",
                            "--storage-option=sync-latency=100us")
        uris = [cluster.attach_disk(name, wave.DISK_HOST_NAME) for name in names]
        return {
            "live_share": live_bytes / capacity,
            "used_share": used_bytes / capacity,
            "idle_seconds": idle_seconds,
            "write_amplification": written_bytes / appended_bytes if live_share else 0,
        } | wave.run_wave(cluster, uris, VM_COUNT, round(wave_kib / VM_COUNT / 4) * 4)
