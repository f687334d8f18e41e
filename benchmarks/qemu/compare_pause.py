#!/usr/bin/python3
"""Compares the pause of a guest under handoff with that of the same QEMU on an uncached shared file.

Every pause runs from the source's STOP event to the destination's RESUME event. The variants alternate.
"""

import argparse
import contextlib
import json
import math
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any, Protocol

from qemu_monitor import TIMEOUT_SECONDS, Monitor

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
# The values with which handoff's driver starts.
MIGRATION_PARAMETERS = {"downtime-limit": 10, "max-bandwidth": 1 << 40}


class Guest(Protocol):
    def read_console(self) -> str:
        """Returns the recent console output."""

    def migrate_once(self) -> float:
        """Returns the pause in seconds."""


def run_program(*arguments: object) -> str:
    result = subprocess.run([str(argument) for argument in arguments], capture_output=True, text=True)
    if result.returncode != 0:
        raise RuntimeError(f"{result.args} failed: {result.stderr}")
    return result.stdout.strip()


class HandoffGuest:
    """A VM in a local cluster with TLS."""

    def __init__(self, program: Path, guest_directory: Path, directory: Path,
                 cleanup: contextlib.ExitStack) -> None:
        self._command = [program, "--json", "--config", directory / "config.toml"]
        self._run_command("cluster", "up", "--dir", directory, "--hosts", 2, "--storage", 3,
                          "--host-option", f"qemu-program={SCRIPT_DIRECTORY / 'observed-qemu.sh'}")
        cleanup.callback(self._run_command, "cluster", "down", "--dir", directory)
        nodes = self._run_command("cluster", "status")["nodes"]
        self._host_pids = [node["pid"] for node in nodes if node["role"] == "host"]
        self._run_command("image", "import", "base", guest_directory / "root.img")
        self._run_command("disk", "create", "root", "--size", "128M", "--base", "base")
        self._run_command("vm", "create", "guest", "--disk", "root", "--driver", "qemu", "--memory", "256M",
                          "--kernel", guest_directory / "vmlinuz", "--initrd", guest_directory / "initrd",
                          "--append", "console=ttyS0 quiet no_timer_check")
        self._pid = ""
        self._monitor = self._connect_to_new_qemu()

    def get_qemu_arguments(self) -> list[str]:
        return Path(f"/proc/{self._pid}/cmdline").read_text().split("\0")[:-1]

    def read_console(self) -> str:
        return str(self._run_command("vm", "console", "guest")["output"])

    def migrate_once(self) -> float:
        # The hold lets this program connect to the destination before its RESUME event.
        migration = self._run_command("vm", "migrate", "guest", "--no-wait",
                                      "--hold-phase", "converge", "--hold-duration", "200ms")
        source, self._monitor = self._monitor, self._connect_to_new_qemu()
        pause = self._monitor.wait_for_event("RESUME") - source.wait_for_event("STOP")
        while self._run_command("migration", "show", migration["id"])["outcome"] == "pending":
            time.sleep(0.01)
        return pause

    def _run_command(self, *arguments: object) -> Any:
        return json.loads(run_program(*self._command, *arguments))

    def _connect_to_new_qemu(self) -> Monitor:
        previous_pid = self._pid
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            paths = [path for pid in self._host_pids for path in Path(f"/proc/{pid}").glob("task/*/children")]
            for self._pid in {pid for path in paths for pid in path.read_text().split()} - {previous_pid}:
                if "-qmp" in (arguments := self.get_qemu_arguments()):
                    return Monitor(get_instance_directory(arguments) / "observer")
            time.sleep(0.01)
        raise TimeoutError("no host started a QEMU process")


def get_instance_directory(qemu_arguments: list[str]) -> Path:
    return Path(qemu_arguments[qemu_arguments.index("-pidfile") + 1]).parent


def create_credentials(directory: Path) -> None:
    """Creates the files that QEMU's tls-creds-x509 expects."""
    request = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-noenc"]
    run_program(*request, "-subj", "/CN=ca", "-keyout", directory / "ca-key.pem",
                "-out", directory / "ca-cert.pem")
    for role in ("client", "server"):
        run_program(*request, "-subj", f"/CN={role}", "-addext", "subjectAltName=IP:127.0.0.1",
                    "-addext", "basicConstraints=CA:FALSE",
                    "-CA", directory / "ca-cert.pem", "-CAkey", directory / "ca-key.pem",
                    "-keyout", directory / f"{role}-key.pem", "-out", directory / f"{role}-cert.pem")


class SharedFileGuest:
    """QEMU with `arguments`, except that its disk is a file opened with O_DIRECT.

    If is_controlled, it uses libvirt's sequence, which can abort until the destination is started. Otherwise
    the destination starts by itself. `transport` is "unix", "tcp" or "tls".
    """

    def __init__(self, arguments: list[str], image: Path, directory: Path, cleanup: contextlib.ExitStack,
                 is_controlled: bool, transport: str) -> None:
        directory.mkdir()
        shutil.copy(image, directory / "root.img")
        self._arguments = arguments.copy()
        self._arguments[arguments.index("-blockdev") + 1] = json.dumps(
            {"driver": "file", "node-name": "disk0", "filename": str(directory / "root.img"),
             "cache": {"direct": True}, "aio": "native"})
        if transport == "tls":
            create_credentials(directory)
            for role in ("client", "server"):
                self._arguments += ["-object", json.dumps(
                    {"qom-type": "tls-creds-x509", "id": role, "endpoint": role, "dir": str(directory)})]
        self._directory = directory
        self._cleanup = cleanup
        self._is_controlled = is_controlled
        self._transport = transport
        self._process, self._monitor = self._start_qemu([])

    def read_console(self) -> str:
        return str(self._monitor.execute_command("ringbuf-read", {"device": "console", "size": 65536}))

    def migrate_once(self) -> float:
        source_process, source = self._process, self._monitor
        self._process, destination = self._start_qemu(["-incoming", "defer"] + ["-S"] * self._is_controlled)
        self._monitor = destination
        self._configure_migration(source, "client", ["return-path", "pause-before-switchover"])
        self._configure_migration(destination, "server", ["return-path", "late-block-activate"])
        source.execute_command("migrate", {"uri": self._listen_for_migration(destination)})
        stop_time = source.wait_for_event("STOP")
        if self._is_controlled:
            source.wait_for_event("MIGRATION", "pre-switchover")
            source.execute_command("migrate-continue", {"state": "pre-switchover"})
            source.wait_for_event("MIGRATION", "completed")
            destination.execute_command("cont")
        resume_time = destination.wait_for_event("RESUME")
        source_process.kill()
        source_process.wait()
        return resume_time - stop_time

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
        monitor.execute_command("migrate-set-capabilities",
                                {"capabilities": [{"capability": name, "state": True} for name in names]})
        credentials = role if self._transport == "tls" else ""
        monitor.execute_command("migrate-set-parameters", {**MIGRATION_PARAMETERS, "tls-creds": credentials})


def wait_until_verified(name: str, guest: Guest) -> None:
    """Waits for a new status line without errors."""
    known_lines = set(guest.read_console().splitlines())
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        time.sleep(0.5)
        if any(line.endswith(" errors=0") for line in set(guest.read_console().splitlines()) - known_lines):
            return
    raise RuntimeError(f"guest {name} has errors or makes no progress: {guest.read_console()[-1000:]}")


def measure_pauses(guests: dict[str, Guest], round_count: int) -> dict[str, list[float]]:
    pauses: dict[str, list[float]] = {name: [] for name in guests}
    for name, guest in guests.items():
        wait_until_verified(name, guest)
    for round_index in range(round_count):
        for name, guest in guests.items():
            pauses[name].append(guest.migrate_once() * 1000)
        print(f"round {round_index + 1}:", *(f"{name}={values[-1]:.1f}ms" for name, values in pauses.items()),
              file=sys.stderr)
    for name, guest in guests.items():
        wait_until_verified(name, guest)
    return pauses


def summarize_pauses(values: list[float]) -> dict[str, float]:
    """Returns nearest-rank quantiles."""
    return {name: round(sorted(values)[math.ceil(quantile * len(values)) - 1], 1)
            for name, quantile in (("p50", 0.5), ("p90", 0.9), ("p99", 0.99), ("max", 1))}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=100, help="migrations of each variant (default: 100)")
    parser.add_argument("--bin-dir", type=Path, default=SCRIPT_DIRECTORY.parents[1] / "build/bin")
    options = parser.parse_args()
    if options.rounds < 1:
        parser.error(f"--rounds must be positive: {options.rounds}")
    guest_directory = Path(run_program(options.bin_dir / "handoff-build-guest"))
    with contextlib.ExitStack() as cleanup:
        # /tmp is often a tmpfs, on which a flush costs nothing.
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir="/var/tmp")))
        handoff = HandoffGuest(options.bin_dir / "handoff", guest_directory, directory / "cluster", cleanup)
        guests: dict[str, Guest] = {"handoff": handoff}
        for name in ("autostart_unix", "controlled_unix", "controlled_tcp", "controlled_tls"):
            guests[name] = SharedFileGuest(
                handoff.get_qemu_arguments(), guest_directory / "root.img", directory / name, cleanup,
                is_controlled="controlled" in name, transport=name.split("_")[1])
        pauses = measure_pauses(guests, options.rounds)
    print(json.dumps({"pause_ms": {name: summarize_pauses(values) for name, values in pauses.items()}}))


if __name__ == "__main__":
    main()
