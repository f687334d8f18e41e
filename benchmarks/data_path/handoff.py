"""A local handoff cluster with one host and three storage servers."""
import contextlib
import http.client
import json
from pathlib import Path
from typing import Any

from .fio import make_nbd_target
from .system import MIB, REPLICA_COUNT, Settings, System, Target, run_command

# Small, so that writeback runs during the whole of a workload.
MAX_DIRTY_SIZE = 32 * MIB


class Handoff(System):
    is_log_structured = True

    def __init__(self, stack: contextlib.ExitStack, directory: Path, settings: Settings,
                 uses_tls: bool) -> None:
        super().__init__(stack, directory, settings)
        self.uses_tls = uses_tls
        self.program = settings.program_directory / "handoff"
        self.attached_disks: set[str] = set()
        self.start_nodes("--hosts=1", f"--storage={REPLICA_COUNT}", *([] if uses_tls else ["--no-tls"]),
                         f"--host-option=shards={settings.host_shard_count}",
                         f"--host-option=max-dirty-per-disk={MAX_DIRTY_SIZE}",
                         f"--storage-option=shards={settings.storage_shard_count}",
                         f"--storage-option=capacity={settings.get_server_capacity()}",
                         *settings.cluster_arguments)
        stack.callback(self.kill_nodes)

    def start_nodes(self, *arguments: str) -> None:
        run_command(self.program, "cluster", "up", "--dir", self.directory / "cluster", *arguments)
        self.servers = self.list_nodes("storage")

    def list_nodes(self, role: str) -> list[Any]:
        return [node for node in self.run_cli("cluster", "status")["nodes"] if node["role"] == role]

    def kill_nodes(self) -> None:
        run_command(self.program, "cluster", "down", "--dir", self.directory / "cluster", "--timeout=0s")

    def run_cli(self, *arguments: object) -> Any:
        return json.loads(self.run_cli_as_text("--json", *arguments))

    def run_cli_as_text(self, *arguments: object) -> str:
        return run_command(self.program, "--config", self.directory / "cluster/config.toml", *arguments)

    def read_storage_metric(self, server_index: int, name: str) -> float:
        address = self.servers[server_index]["metrics_address"]
        with contextlib.closing(http.client.HTTPConnection(address)) as connection:
            connection.request("GET", "/metrics")
            text = connection.getresponse().read().decode()
        return float(text.partition(f"\nhandoff_storage_{name} ")[2].split()[0])

    def create_disk(self, name: str, size: int) -> None:
        self.run_cli("disk", "create", name, "--size", size)

    def import_image(self, name: str, path: Path) -> None:
        self.run_cli("image", "import", name, path, "--format=raw")

    def create_clone(self, name: str, image_name: str, size: int) -> None:
        self.run_cli("disk", "create", name, "--size", size, "--base", image_name)

    def create_snapshot(self, name: str, disk_name: str) -> None:
        self.run_cli("snapshot", "create", name, "--disk", disk_name)

    def clone_snapshot(self, name: str, snapshot_name: str, disk_name: str) -> None:
        self.run_cli("disk", "create", name, "--snapshot", snapshot_name)

    def open_disk(self, name: str, needs_cache: bool = False) -> Target:
        if name in self.attached_disks:
            self.run_cli("disk", "detach", name)
        self.attached_disks.add(name)
        return self.attach_disk(name, "host-0")

    def attach_disk(self, name: str, host_name: str) -> Target:
        return make_nbd_target(self.run_cli("disk", "attach", name, "--host", host_name)["nbd_uri"])

    def list_storage_pids(self) -> list[int]:
        return [server["pid"] for server in self.servers]

    def get_replicated_bytes(self) -> float:
        return sum(self.read_storage_metric(index, "appended_bytes_total")
                   for index in range(REPLICA_COUNT)) / REPLICA_COUNT
