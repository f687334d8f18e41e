"""The interface of a system under test, and process helpers."""
import abc
import contextlib
import dataclasses
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable, Iterator

KIB = 1 << 10
MIB = 1 << 20
GIB = 1 << 30
REPLICA_COUNT = 3
DISK_COUNT = 8
REPOSITORY = Path(__file__).resolve().parents[2]

# The fio options that select one disk.
Target = list[str]
# Measured values by the label of their table row.
Metrics = dict[str, float]


@dataclasses.dataclass(frozen=True)
class Settings:
    program_directory: Path
    disk_size: int
    duration_seconds: int
    host_shard_count: int
    storage_shard_count: int
    live_fraction: float
    disk_counts: list[int]
    # Additional arguments of `handoff cluster up`.
    cluster_arguments: list[str]

    def get_server_capacity(self) -> int:
        return int(DISK_COUNT * self.disk_size / self.live_fraction) // MIB * MIB


class System(abc.ABC):
    """Replicated storage. Its processes end when `stack` closes."""

    # If so, writes reach their steady state only once the whole capacity has been written.
    is_log_structured = False

    def __init__(self, stack: contextlib.ExitStack, directory: Path, settings: Settings) -> None:
        self.stack = stack
        self.directory = directory
        self.settings = settings

    @abc.abstractmethod
    def create_disk(self, name: str, size: int) -> None:
        """Create a thin disk."""

    @abc.abstractmethod
    def import_image(self, name: str, path: Path) -> None:
        """Create an immutable image from the raw file at `path`."""

    @abc.abstractmethod
    def create_clone(self, name: str, image_name: str, size: int) -> None:
        """Create a clone of an image whose size is `size`."""

    @abc.abstractmethod
    def create_snapshot(self, name: str, disk_name: str) -> None:
        """Create a snapshot of a disk."""

    @abc.abstractmethod
    def clone_snapshot(self, name: str, snapshot_name: str, disk_name: str) -> None:
        """Create a clone of a snapshot of the disk `disk_name`."""

    @abc.abstractmethod
    def open_disk(self, name: str, needs_cache: bool = False) -> Target:
        """Return the disk with an empty client cache."""

    @abc.abstractmethod
    def list_storage_pids(self) -> list[int]:
        """Return the process IDs of the storage servers."""

    def create_disks(self, names: list[str], size: int) -> None:
        with ThreadPoolExecutor(DISK_COUNT) as executor:
            list(executor.map(lambda name: self.create_disk(name, size), names))

    def drop_server_caches(self) -> None:
        """Drop the disk data that the storage servers cache."""

    def get_replicated_bytes(self) -> float | None:
        """Return the mean bytes written to a replica so far, or None if no cache can absorb writes."""
        return None

    def get_device_bytes(self) -> int:
        """Return the bytes that the storage servers have written to the device so far."""
        return sum(read_process_field(pid, "io", "write_bytes") for pid in self.list_storage_pids())

    def get_storage_cpu_seconds(self) -> float:
        tick_count = 0
        for pid in self.list_storage_pids():
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            tick_count += int(fields[11]) + int(fields[12])
        return tick_count / os.sysconf("SC_CLK_TCK")


def read_process_field(pid: int, file_name: str, key: str) -> int:
    words = Path(f"/proc/{pid}/{file_name}").read_text().split()
    return int(words[words.index(f"{key}:") + 1])


def run_command(*arguments: object) -> str:
    command = [str(argument) for argument in arguments]
    result = subprocess.run(command, capture_output=True, text=True, timeout=900)
    if result.returncode != 0:
        raise RuntimeError(f"{' '.join(command)} failed: exit_code={result.returncode}\n"
                           f"{result.stdout[-1000:]}{result.stderr[-1000:]}")
    return result.stdout


@contextlib.contextmanager
def run_server(*arguments: object) -> Iterator[int]:
    """Yield the process ID of a server, and kill it on exit."""
    with subprocess.Popen([str(argument) for argument in arguments], start_new_session=True,
                          stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        try:
            yield process.pid
        finally:
            process.kill()


def wait_until(predicate: Callable[[], bool], description: str, timeout_seconds: float = 300) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waiting for {description} timed out: timeout_seconds={timeout_seconds}")
        time.sleep(0.02)


def measure_seconds(function: Callable[[], object]) -> float:
    start_time = time.monotonic()
    function()
    return time.monotonic() - start_time
