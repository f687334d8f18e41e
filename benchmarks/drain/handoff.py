"""A local handoff cluster with TLS and default settings."""
import contextlib
import json
from collections.abc import Callable
from datetime import datetime
from itertools import accumulate
from pathlib import Path
from typing import Any

from data_path.system import run_command, wait_until

from .guest import BRIDGE, LoadedGuest
from .system import DATA_DISK_SIZE, ROOT_DISK_SIZE, STORM_DISK_COUNT, Environment, System, map_concurrently

# The default cache of 1 GiB writes dirty data back from 384 MiB on.
STORM_HOSTS = ["host-2", "host-3", "host-4", "host-5"]


class Handoff(System):
    def __init__(self, name: str, environment: Environment, guests: list[LoadedGuest],
                 program_directory: Path) -> None:
        super().__init__(name, environment, guests)
        self.program_directory = program_directory
        self.hosts = ["host-0", "host-1"]
        self.storm_count = 0
        self.last_drain: Any = None

    def run_cli(self, *arguments: object) -> Any:
        return json.loads(run_command(self.program_directory / "handoff", "--json", "--config",
                                      self.directory / "config.toml", *arguments))

    def boot_guests(self) -> None:
        self.run_cli("cluster", "up", "--dir", self.directory, "--hosts", 2 + 2 * len(STORM_HOSTS),
                     f"--host-option=qemu-program={self.environment.qemu_program}",
                     f"--host-option=qemu-accelerator={self.environment.accelerator}",
                     f"--host-option=link-bandwidth={self.environment.link_bytes_per_second}B/s",
                     f"--host-option=history-dir={self.directory / 'history'}")
        self.environment.stack.callback(self.run_cli, "cluster", "down", "--dir", self.directory,
                                        "--timeout=0s")
        self.run_cli("image", "import", "debian", self.environment.raw_image_path, "--format=raw")
        map_concurrently(self.boot_guest, self.guests)

    def boot_guest(self, guest: LoadedGuest) -> None:
        image_directory = self.environment.image_directory
        self.run_cli("disk", "create", f"{guest.name}-root", "--size", ROOT_DISK_SIZE, "--base=debian")
        self.run_cli("disk", "create", f"{guest.name}-data", "--size", DATA_DISK_SIZE)
        self.run_cli("vm", "create", guest.name, "--host", self.hosts[0], "--driver=qemu",
                     "--disk", f"{guest.name}-root", f"{guest.name}-data",
                     f"--memory={self.environment.memory_mebibytes}M",
                     f"--network={BRIDGE},{guest.mac_address}",
                     "--kernel", image_directory / "vmlinuz", "--initrd", image_directory / "initrd",
                     "--append", guest.kernel_arguments)

    def drain_guests(self) -> None:
        self.last_drain = self.run_cli("host", "drain", self.hosts[0], "--to", self.hosts[1])
        self.hosts.reverse()

    def get_floor_seconds(self) -> float | None:
        return float(self.last_drain["drain_floor_seconds"]) or None

    def list_phase_times_ms(self, start_time: float) -> dict[str, dict[str, float]]:
        times = {}
        for migration in self.run_cli("migration", "list")["migrations"]:
            if migration["drain_id"] == self.last_drain["id"]:
                durations = migration["phase_durations_ms"]
                offset_ms = 1000 * (datetime.fromisoformat(migration["start_time"]).timestamp() - start_time)
                times[migration["vm"]] = dict(zip([*durations, "end"],
                                                  accumulate(durations.values(), initial=offset_ms)))
        return times

    def finish_drain(self) -> None:
        self.run_cli("host", "uncordon", self.hosts[1])

    def prepare_storm(self, stack: contextlib.ExitStack) -> Callable[[], None]:
        """The storm is a drain of other hosts, whose stand-in guests have dirtied their whole disks."""
        self.storm_count += 1
        names = [f"storm{self.storm_count}-{index}" for index in range(STORM_DISK_COUNT)]
        map_concurrently(lambda index: self.boot_stand_in(names[index], index), range(len(names)))
        stack.callback(self.finish_storm, names)
        destinations = ",".join(f"host-{2 + len(STORM_HOSTS) + index}" for index in range(len(STORM_HOSTS)))

        def start_storm() -> None:
            drain = self.run_cli("host", "drain", *STORM_HOSTS, "--to", destinations, "--no-wait")
            stack.callback(self.run_cli, "drain", "wait", drain["id"])
        return start_storm

    def boot_stand_in(self, name: str, index: int) -> None:
        size = self.environment.storm_disk_size
        self.run_cli("disk", "create", name, "--size", 4 * size)
        self.run_cli("vm", "create", name, "--host", STORM_HOSTS[index // 2 % len(STORM_HOSTS)], "--disk",
                     name,
                     "--driver=workload", f"--workload=initial-dirty={size}", "--workload=flush-interval=0",
                     "--workload=fua-share=0", "--workload=discard-share=0",
                     f"--workload=scatter-initial-dirty={'true' if index % 2 else 'false'}")
        wait_until(lambda: "initial_dirty=done" in self.run_cli("vm", "console", name)["output"],
                   f"the dirty data of {name}")

    def finish_storm(self, names: list[str]) -> None:
        map_concurrently(self.delete_stand_in, names)
        self.run_cli("host", "uncordon", *STORM_HOSTS)
        run_command(self.program_directory / "handoff-checker", self.directory / "history")

    def delete_stand_in(self, name: str) -> None:
        self.run_cli("vm", "stop", name)
        self.run_cli("vm", "delete", name)
        self.run_cli("disk", "delete", name)
