"""The interface of a system that runs and migrates the guests."""
import abc
import contextlib
import dataclasses
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from data_path.system import GIB, MIB

from .guest import LoadedGuest

ROOT_DISK_SIZE = 3 * GIB
DATA_DISK_SIZE = 256 * MIB
STORM_DISK_COUNT = 32

Item = TypeVar("Item")
Value = TypeVar("Value")


@dataclasses.dataclass(frozen=True)
class Environment:
    stack: contextlib.ExitStack
    directory: Path
    qemu_program: Path
    # Has vmlinuz and initrd.
    image_directory: Path
    raw_image_path: Path
    memory_mebibytes: int
    # Of QEMU's own migration.
    channel_count: int
    storm_disk_size: int
    accelerator: str
    # 0 is unlimited.
    link_bytes_per_second: int


class System(abc.ABC):
    def __init__(self, name: str, environment: Environment, guests: list[LoadedGuest]) -> None:
        self.name = name
        self.environment = environment
        self.guests = guests
        self.directory = environment.directory / name
        self.directory.mkdir()

    @abc.abstractmethod
    def boot_guests(self) -> None:
        """Starts the guests, each with a clone of the image and an empty data disk."""

    @abc.abstractmethod
    def drain_guests(self) -> None:
        """Migrates all guests. It includes the start of the destinations."""

    def get_floor_seconds(self) -> float | None:
        """Returns the time that the link needs for the last drain's uncompressed data, if that is known."""
        return None

    def list_phase_times_ms(self, start_time: float) -> dict[str, dict[str, float]]:
        """Returns, by guest name, when each phase of its last migration started, relative to start_time."""
        return {}

    def finish_drain(self) -> None:
        """Prepares the next drain."""

    def prepare_storm(self, stack: contextlib.ExitStack) -> Callable[[], None]:
        """Returns a function that starts a flush storm of other disks. It ends when `stack` closes."""
        return lambda: None


def map_concurrently(function: Callable[[Item], Value], items: Iterable[Item]) -> list[Value]:
    with ThreadPoolExecutor(64) as executor:
        return list(executor.map(function, items))
