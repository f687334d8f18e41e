#!/usr/bin/python3
"""Compares a guest's pause and RAM throughput under handoff with the same QEMU on an uncached shared file.

Every pause runs from the source's STOP event to the destination's RESUME event. The variants alternate.
The throughput is the populated RAM divided by the time from QEMU's migrate command to RESUME.
The CPU time is that of each handoff-host during a whole migration, for each GiB that it relays.
The environment variable QEMU_PROGRAM selects another QEMU than the system's.
"""

import argparse
import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any, NamedTuple, Protocol

from qemu_credentials import create_credentials
from qemu_monitor import TIMEOUT_SECONDS, Monitor

sys.path.insert(1, str(Path(__file__).resolve().parents[1]))

from percentile import get_percentile  # noqa: E402

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
# The values with which handoff's driver starts.
MIGRATION_PARAMETERS = {"downtime-limit": 2, "max-bandwidth": 1 << 40}
MULTIFD_PARAMETERS = {"multifd-channels": 4, "zero-page-detection": "multifd"}
VARIANTS = [f"{sequence}_{transport}{suffix}" for sequence in ("autostart", "controlled")
            for transport in ("unix", "tcp", "tls") for suffix in ("", "_multifd", "_multifd_zstd")]


class EventTimes(NamedTuple):
    """Of one migration, in seconds since the epoch."""

    setup: float
    stop: float
    resume: float


class Guest(Protocol):
    def read_console(self) -> str:
        """Returns the recent console output."""

    def migrate_once(self) -> EventTimes:
        """Returns once the guest runs on the destination."""


def run_program(*arguments: object) -> str:
    result = subprocess.run([str(argument) for argument in arguments], capture_output=True, text=True)
    if result.returncode != 0:
        raise RuntimeError(f"{result.args} failed: {result.stderr}")
    return result.stdout.strip()


def read_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    # utime and stime
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


class HandoffGuest:
    """A VM in a local cluster with TLS."""

    def __init__(self, program: Path, guest_directory: Path, directory: Path, cleanup: contextlib.ExitStack,
                 memory_mib: int, populated_mib: int, accelerator: str) -> None:
        self._command = [program, "--json", "--config", directory / "config.toml"]
        self._run_command("cluster", "up", "--dir", directory, "--hosts", 2, "--storage", 3,
                          "--host-option", f"qemu-program={SCRIPT_DIRECTORY / 'observed-qemu.sh'}",
                          "--host-option", f"qemu-accelerator={accelerator}")
        cleanup.callback(self._run_command, "cluster", "down", "--dir", directory)
        nodes = self._run_command("cluster", "status")["nodes"]
        # A baseline may be a build without a launcher.
        self._host_pids = {node["name"]: node.get("daemon_pid", node["pid"])
                           for node in nodes if node["role"] == "host"}
        self.cpu_seconds_per_gib: dict[str, list[float]] = {"source": [], "destination": []}
        self._run_command("image", "import", "base", guest_directory / "root.img")
        self._run_command("disk", "create", "root", "--size", "128M", "--base", "base")
        self._run_command("vm", "create", "guest", "--disk", "root", "--driver", "qemu",
                          "--memory", f"{memory_mib}M",
                          "--kernel", guest_directory / "vmlinuz", "--initrd", guest_directory / "initrd",
                          "--append",
                          f"console=ttyS0 quiet no_timer_check populated_memory_mib={populated_mib}")
        self._pid = ""
        self._monitor = self._connect_to_new_qemu()

    def get_qemu_arguments(self) -> list[str]:
        return Path(f"/proc/{self._pid}/cmdline").read_text().split("\0")[:-1]

    def read_console(self) -> str:
        return str(self._run_command("vm", "console", "guest")["output"])

    def migrate_once(self) -> EventTimes:
        initial_seconds = {name: read_cpu_seconds(pid) for name, pid in self._host_pids.items()}
        # The hold lets this program connect to the destination before its RESUME event.
        migration = self._run_command("vm", "migrate", "guest", "--no-wait",
                                      "--hold-phase", "converge", "--hold-duration", "200ms")
        source, self._monitor = self._monitor, self._connect_to_new_qemu()
        times = EventTimes(source.wait_for_event("MIGRATION", "setup"), source.wait_for_event("STOP"),
                           self._monitor.wait_for_event("RESUME"))
        seconds = {name: read_cpu_seconds(pid) - initial_seconds[name]
                   for name, pid in self._host_pids.items()}
        while (migration := self._run_command("migration", "show", migration["id"]))["outcome"] == "pending":
            time.sleep(0.01)
        for side, values in self.cpu_seconds_per_gib.items():
            values.append(seconds[migration[f"{side}_host"]] * 2**30 / migration["memory"]["sent_bytes"])
        return times

    def _run_command(self, *arguments: object) -> Any:
        return json.loads(run_program(*self._command, *arguments))

    def _connect_to_new_qemu(self) -> Monitor:
        previous_pid = self._pid
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            paths = [path for pid in self._host_pids.values()
                     for path in Path(f"/proc/{pid}").glob("task/*/children")]
            for self._pid in {pid for path in paths for pid in path.read_text().split()} - {previous_pid}:
                try:
                    arguments = self.get_qemu_arguments()
                except (FileNotFoundError, ProcessLookupError):
                    # The source of the previous migration has just exited.
                    continue
                if "-qmp" in arguments:
                    return Monitor(get_instance_directory(arguments) / "observer")
            time.sleep(0.01)
        raise TimeoutError("no host started a QEMU process")


def get_instance_directory(qemu_arguments: list[str]) -> Path:
    return Path(qemu_arguments[qemu_arguments.index("-pidfile") + 1]).parent


class SharedFileGuest:
    """QEMU with `arguments`, except that its disk is a file opened with O_DIRECT.

    `variant` is one of VARIANTS. "controlled" is libvirt's sequence, which can abort until the destination is
    started. With "autostart" the destination starts by itself.
    """

    def __init__(self, arguments: list[str], image: Path, directory: Path, cleanup: contextlib.ExitStack,
                 variant: str) -> None:
        sequence, transport, *self._features = variant.split("_")
        directory.mkdir()
        shutil.copy(image, directory / "root.img")
        self._arguments = arguments.copy()
        # The trace file is an inherited descriptor.
        self._arguments[arguments.index("-D") + 1] = "/dev/null"
        self._arguments[arguments.index("-blockdev") + 1] = json.dumps(
            {"driver": "file", "node-name": "disk0", "filename": str(directory / "root.img"),
             "cache": {"direct": True}, "aio": "native"})
        if transport == "tls":
            create_credentials(directory, "rsa:2048")
            for role in ("client", "server"):
                self._arguments += ["-object", json.dumps(
                    {"qom-type": "tls-creds-x509", "id": role, "endpoint": role, "dir": str(directory)})]
        self._directory = directory
        self._cleanup = cleanup
        self._is_controlled = sequence == "controlled"
        self._transport = transport
        self._process, self._monitor = self._start_qemu([])

    def read_console(self) -> str:
        return str(self._monitor.execute_command("ringbuf-read", {"device": "console", "size": 65536}))

    def migrate_once(self) -> EventTimes:
        source_process, source = self._process, self._monitor
        self._process, destination = self._start_qemu(["-incoming", "defer"] + ["-S"] * self._is_controlled)
        self._monitor = destination
        self._configure_migration(source, "client", ["return-path", "pause-before-switchover"])
        self._configure_migration(destination, "server", ["return-path", "late-block-activate"])
        source.execute_command("migrate", {"uri": self._listen_for_migration(destination)})
        setup_time = source.wait_for_event("MIGRATION", "setup")
        stop_time = source.wait_for_event("STOP")
        if self._is_controlled:
            source.wait_for_event("MIGRATION", "pre-switchover")
            source.execute_command("migrate-continue", {"state": "pre-switchover"})
            source.wait_for_event("MIGRATION", "completed")
            destination.execute_command("cont")
        resume_time = destination.wait_for_event("RESUME")
        source_process.kill()
        source_process.wait()
        return EventTimes(setup_time, stop_time, resume_time)

    def _listen_for_migration(self, destination: Monitor) -> str:
        uri = f"unix:{self._directory}/memory" if self._transport == "unix" else "tcp:127.0.0.1:0"
        destination.execute_command("migrate-incoming", {"uri": uri})
        port = destination.execute_command("query-migrate")["socket-address"][0].get("port")
        return f"tcp:127.0.0.1:{port}" if port else uri

    def _start_qemu(self, extra_arguments: list[str]) -> tuple["subprocess.Popen[bytes]", Monitor]:
        directory = tempfile.mkdtemp(dir=self._directory)
        original_directory = str(get_instance_directory(self._arguments))
        arguments = [text.replace(original_directory, directory) for text in self._arguments if text != "-S"]
        process = self._cleanup.enter_context(subprocess.Popen(arguments + extra_arguments))
        self._cleanup.callback(process.kill)
        return process, Monitor(Path(directory) / "observer")

    def _configure_migration(self, monitor: Monitor, role: str, controlled_capabilities: list[str]) -> None:
        names = ["events"] + controlled_capabilities * self._is_controlled
        if "multifd" in self._features:
            names.append("multifd")
            compression = "zstd" if "zstd" in self._features else "none"
            monitor.execute_command("migrate-set-parameters",
                                    {**MULTIFD_PARAMETERS, "multifd-compression": compression})
        monitor.execute_command("migrate-set-capabilities",
                                {"capabilities": [{"capability": name, "state": True} for name in names]})
        credentials = role if self._transport == "tls" else ""
        monitor.execute_command("migrate-set-parameters", {**MIGRATION_PARAMETERS, "tls-creds": credentials})
        # Like handoff-host: in several passes, an older QEMU loses writes to an emulated guest's RAM.
        if monitor.execute_command("query-version")["qemu"]["major"] < 9:
            monitor.execute_command("migrate-set-parameters", {"downtime-limit": 0})


def wait_until_verified(name: str, guest: Guest) -> None:
    """Waits for a new status line without errors."""
    known_lines = set(guest.read_console().splitlines())
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        time.sleep(0.5)
        if any(line.endswith(" errors=0") for line in set(guest.read_console().splitlines()) - known_lines):
            return
    raise RuntimeError(f"guest {name} has errors or makes no progress: {guest.read_console()[-1000:]}")


def measure_migrations(guests: dict[str, Guest], round_count: int) -> dict[str, list[EventTimes]]:
    samples: dict[str, list[EventTimes]] = {name: [] for name in guests}
    for name, guest in guests.items():
        wait_until_verified(name, guest)
    for round_index in range(round_count):
        for name, guest in guests.items():
            samples[name].append(times := guest.migrate_once())
            print(f"round={round_index + 1} variant={name} copy_s={times.resume - times.setup:.3f}",
                  f"pause_ms={(times.resume - times.stop) * 1000:.1f}", file=sys.stderr)
    for name, guest in guests.items():
        wait_until_verified(name, guest)
    return samples


def compute_quantiles(values: list[float], digit_count: int = 1) -> dict[str, float]:
    return {name: round(get_percentile(values, percent), digit_count)
            for name, percent in (("min", 0), ("p50", 50), ("p90", 90), ("p99", 99), ("max", 100))}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=100, help="migrations of each variant (default: 100)")
    parser.add_argument("--memory-mib", type=int, default=256, help="the guest's RAM (default: 256)")
    parser.add_argument("--populated-mib", type=int, default=0, help="RAM that the guest fills (default: 0)")
    parser.add_argument("--variants", nargs="*", choices=VARIANTS, help="multifd needs QEMU 9.0 or later",
                        default=["autostart_unix", "controlled_unix", "controlled_tcp", "controlled_tls"])
    parser.add_argument("--bin-dir", type=Path, default=SCRIPT_DIRECTORY.parents[1] / "build/bin")
    parser.add_argument("--baseline-bin-dirs", type=Path, nargs="*", default=[], metavar="DIRECTORY",
                        help="adds other builds as variants")
    options = parser.parse_args()
    if options.rounds < 1:
        parser.error(f"--rounds must be positive: {options.rounds}")
    if not 0 <= options.populated_mib < options.memory_mib:
        parser.error(f"--populated-mib must be at least 0 and below --memory-mib: {options.populated_mib}")
    guest_directory = Path(run_program(options.bin_dir / "handoff-build-guest"))
    accelerator = run_program(options.bin_dir / "handoff-select-accelerator")
    with contextlib.ExitStack() as cleanup:
        # /tmp is often a tmpfs, on which a flush costs nothing.
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir="/var/tmp")))
        builds = {"handoff": options.bin_dir, **{str(path): path for path in options.baseline_bin_dirs}}
        clusters = {name: HandoffGuest(path / "handoff", guest_directory, directory / f"cluster-{index}",
                                       cleanup, options.memory_mib, options.populated_mib, accelerator)
                    for index, (name, path) in enumerate(builds.items())}
        handoff = clusters["handoff"]
        guests: dict[str, Guest] = {**clusters}
        for name in options.variants:
            guests[name] = SharedFileGuest(
                handoff.get_qemu_arguments(), guest_directory / "root.img", directory / name, cleanup, name)
        samples = measure_migrations(guests, options.rounds)
    result: dict[str, Any] = {
        "accelerator": accelerator,
        "pause_ms": {name: compute_quantiles([(times.resume - times.stop) * 1000 for times in values])
                     for name, values in samples.items()}}
    if gigabits := options.populated_mib * 2**23 / 1e9:
        result["gigabits_per_second"] = {
            name: compute_quantiles([gigabits / (times.resume - times.setup) for times in values])
            for name, values in samples.items()}
        result["host_cpu_seconds_per_gib"] = {
            name: {side: compute_quantiles(values, 2) for side, values in guest.cpu_seconds_per_gib.items()}
            for name, guest in clusters.items()}
    print(json.dumps(result))


if __name__ == "__main__":
    main()
