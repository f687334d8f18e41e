"""A local cluster, its metrics and its disks."""
import contextlib
import json
import time
import urllib.request
from pathlib import Path
from typing import Any, Iterator

from data_path.system import read_process_field, run_command

IDLE_SECONDS = 3


class Cluster:
    def __init__(self, program: Path, directory: Path) -> None:
        self.program = program
        self.directory = directory
        self.config_path = directory / "cluster/config.toml"
        self.history_directory = directory / "history"
        self.nodes: list[Any] = []

    def start_nodes(self, *arguments: str) -> None:
        run_command(self.program, "cluster", "up", "--dir", self.config_path.parent, *arguments)
        self.nodes = self.run_cli("cluster", "status")["nodes"]

    def stop_nodes(self, timeout: str) -> None:
        run_command(self.program, "cluster", "down", "--dir", self.config_path.parent, "--timeout", timeout)

    def run_cli(self, *arguments: object) -> Any:
        return json.loads(run_command(self.program, "--config", self.config_path, "--json", *arguments))

    def attach_disk(self, name: str, host_name: str = "host-0") -> str:
        """Return the disk's NBD URI."""
        return str(self.run_cli("disk", "attach", name, "--host", host_name)["nbd_uri"])

    def count_degraded_logs(self) -> int:
        return int(self.run_cli("cluster", "status")["replica_health"].get("degraded_log_count", 0))

    def list_nodes(self, role: str) -> list[Any]:
        return [node for node in self.nodes if node["role"] == role]

    def read_metrics(self, role: str, name: str) -> list[float]:
        """Return the value of handoff_`name` on each node of `role`; 0 if the node does not export it."""
        values = []
        for node in self.list_nodes(role):
            with urllib.request.urlopen(f"http://{node['metrics_address']}/metrics", timeout=10) as response:
                text = response.read().decode()
            values.append(float(text.partition(f"\nhandoff_{name} ")[2].partition("\n")[0] or 0))
        return values

    def sum_storage_metric(self, name: str) -> float:
        return sum(self.read_metrics("storage", f"storage_{name}"))

    def read_max_memory_mib(self, role: str) -> float:
        sizes_kib = [read_process_field(node["pid"], "status", "RssAnon") for node in self.list_nodes(role)]
        return max(sizes_kib) / 1024


@contextlib.contextmanager
def run_cluster(program: Path, directory: Path, *arguments: str) -> Iterator[Cluster]:
    cluster = Cluster(program, directory)
    cluster.start_nodes(f"--host-option=history-dir={cluster.history_directory}", *arguments)
    try:
        yield cluster
    finally:
        cluster.stop_nodes("0s")


def wait_for_background_copies(cluster: Cluster) -> float:
    """Return the monotonic time at which garbage collection and defragmentation were last active."""
    change_time, previous_bytes = time.monotonic(), 0.0
    while time.monotonic() < change_time + IDLE_SECONDS:
        byte_count = sum(cluster.sum_storage_metric(f"{kind}_bytes_total")
                         for kind in ("relocated", "defragmented"))
        if byte_count != previous_bytes:
            change_time, previous_bytes = time.monotonic(), byte_count
        time.sleep(0.2)
    return change_time


def make_fio_command(uri: str, *arguments: str) -> list[str]:
    return ["fio", "--name=job", "--ioengine=nbd", f"--uri={uri}", "--randrepeat=0", "--norandommap",
            "--output-format=json", *arguments]


def run_fio(uri: str, *arguments: str) -> Any:
    output = run_command(*make_fio_command(uri, *arguments))
    return json.loads(output[output.index("{"):])["jobs"][0]
