"""The memory of the storage servers under random overwrites."""
from pathlib import Path
from typing import Any

from .cluster import run_cluster, run_fio


def measure_soak(program: Path, directory: Path, minutes: int) -> dict[str, Any]:
    with run_cluster(program, directory, "--hosts=1", "--storage-option=capacity=2G") as cluster:
        cluster.run_cli("disk", "create", "data", "--size", "512M")
        uri = cluster.attach_disk("data")
        memory_sizes = []
        for _ in range(minutes):
            run_fio(uri, "--rw=randwrite", "--bs=4k", "--fsync=64", "--rate_iops=5000", "--time_based",
                    "--runtime=60")
            memory_sizes.append(cluster.read_max_memory_mib("storage"))
        return {"server_memory_mib": memory_sizes}
