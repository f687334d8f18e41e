#!/usr/bin/python3
"""Prints the CPU time that a host and three storage servers need for a 4 KiB cache miss, without polling.

Each directory of programs gets its own cluster with TLS, and the clusters take turns.
"""

import argparse
import contextlib
import json
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

DISK_SIZE = 128 << 20
BLOCK_SIZE = 4096


def run_program(*arguments: object) -> str:
    return subprocess.run([str(argument) for argument in arguments], check=True, text=True,
                          stdout=subprocess.PIPE).stdout


def read_cpu_seconds(pids: list[int]) -> float:
    # The ID of a process's CPU clock, as clock_getcpuclockid(3) computes it.
    return sum(time.clock_gettime(~pid << 3 | 2) for pid in pids)


class Cluster:
    def __init__(self, program_directory: Path, stack: contextlib.ExitStack) -> None:
        self.program = program_directory / "handoff"
        self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "cluster"
        options = [f"--{role}-option={option}" for role in ("host", "storage")
                   for option in ("shards=1", "busy-poll=0s")]
        run_program(self.program, "cluster", "up", "--dir", self.directory, "--hosts=1", *options)
        stack.callback(run_program, self.program, "cluster", "down", "--dir", self.directory, "--timeout=0s")
        self.run_cli("disk", "create", "disk", "--size", DISK_SIZE)
        self.run_fio("--rw=write", "--bs=1M", "--end_fsync=1")

    def run_cli(self, *arguments: object) -> Any:
        config_path = self.directory / "config.toml"
        return json.loads(run_program(self.program, "--config", config_path, "--json", *arguments))

    def list_pids(self, role: str) -> list[int]:
        return [node.get("daemon_pid") or node["pid"]
                for node in self.run_cli("cluster", "status")["nodes"] if node["role"] == role]

    def run_fio(self, *arguments: str) -> dict[str, float]:
        """Starts with an empty cache, and returns the CPU seconds of each role."""
        uri = self.run_cli("disk", "attach", "disk", "--host", "host-0")["nbd_uri"]
        pids = {role: self.list_pids(role) for role in ("host", "storage")}
        initial_seconds = {role: read_cpu_seconds(pids[role]) for role in pids}
        run_program("fio", "--name=job", "--ioengine=nbd", f"--uri={uri}", f"--size={DISK_SIZE}", *arguments)
        seconds = {role: read_cpu_seconds(pids[role]) - initial_seconds[role] for role in pids}
        self.run_cli("disk", "detach", "disk")
        return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program_directories", type=Path, nargs="+", metavar="BIN_DIR")
    parser.add_argument("--queue-depths", type=int, nargs="+", default=[1, 32])
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        clusters = {directory: Cluster(directory, stack) for directory in options.program_directories}
        for queue_depth in options.queue_depths:
            for _ in range(options.runs):
                for directory, cluster in clusters.items():
                    # fio reads each block once.
                    seconds = cluster.run_fio("--rw=randread", f"--bs={BLOCK_SIZE}", "--randrepeat=0",
                                              f"--iodepth={queue_depth}")
                    seconds["total"] = sum(seconds.values())
                    cells = (f"{name}_us={value * 1e6 * BLOCK_SIZE / DISK_SIZE:.1f}"
                             for name, value in seconds.items())
                    print(f"programs={directory} queue_depth={queue_depth}", *cells, flush=True)


if __name__ == "__main__":
    main()
