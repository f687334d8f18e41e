#!/usr/bin/python3
"""Times the exports of snapshots and the import of a disk on a local cluster, and checks every file.

It prints one line of JSON for each case, with the seconds of all repetitions.
"""

import argparse
import json
import random
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

import nbd

BLOCK_SIZE = 4096
MIB = 1 << 20


class Benchmark:
    def __init__(self, program: Path, directory: Path, data_size: int, repetition_count: int) -> None:
        self.program = program
        self.directory = directory
        self.data_size = data_size
        self.repetition_count = repetition_count
        self.expected_path = directory / "expected.raw"
        self.export: Any = nbd.NBD()

    def run_command(self, *arguments: object) -> Any:
        command = [self.program, "--json", "--config", self.directory / "cluster/config.toml", *arguments]
        return json.loads(subprocess.run(list(map(str, command)), stdout=subprocess.PIPE, check=True,
                                         stderr=subprocess.DEVNULL).stdout)

    def write_randomly(self, offsets: list[int], length: int) -> None:
        with self.expected_path.open("r+b") as expected:
            for offset in offsets:
                data = random.randbytes(length)
                self.export.pwrite(data, offset)
                expected.seek(offset)
                expected.write(data)

    def write_scattered_blocks(self, block_count: int) -> None:
        indexes = random.sample(range(self.data_size // BLOCK_SIZE), block_count)
        self.write_randomly([index * BLOCK_SIZE for index in indexes], BLOCK_SIZE)

    def time_command(self, *arguments: object) -> float:
        start_time = time.monotonic()
        self.run_command(*arguments)
        return round(time.monotonic() - start_time, 2)

    def check_file(self, path: Path) -> None:
        formats = ["-f", "raw", "-F", path.suffix[1:]]
        subprocess.run(["qemu-img", "compare", "-q", *formats, self.expected_path, path], check=True)

    def measure_export(self, case: str, snapshot: str, image_format: str, since: str = "") -> None:
        path = self.directory / f"{snapshot}.{image_format}"
        options = ["--since", since] if since else []
        seconds = []
        for _ in range(self.repetition_count):
            path.unlink(missing_ok=True)
            seconds.append(self.time_command("snapshot", "export", snapshot, path, *options))
        print(json.dumps({"case": case, "seconds": seconds, "file_bytes": path.stat().st_size}), flush=True)
        if since:
            subprocess.run(["qemu-img", "rebase", "-u", "-b", f"{since}.qcow2", "-F", "qcow2", path],
                           check=True)
        self.check_file(path)

    def measure_changes(self, case: str, snapshot: str, since: str) -> None:
        self.run_command("snapshot", "create", snapshot, "--disk", "data")
        self.measure_export(case, snapshot, "qcow2", since)

    def measure_import(self, path: Path) -> None:
        seconds = []
        copy_path = self.directory / "copy.raw"
        for _ in range(self.repetition_count):
            seconds.append(self.time_command("disk", "import", "copy", path))
            self.run_command("disk", "export", "copy", copy_path)
            self.check_file(copy_path)
            copy_path.unlink()
            self.run_command("disk", "delete", "copy")
        print(json.dumps({"case": "import, qcow2", "seconds": seconds}), flush=True)

    def run_cases(self, disk_size: int) -> None:
        self.run_command("disk", "create", "data", "--size", disk_size)
        self.export.connect_uri(self.run_command("disk", "attach", "data", "--host", "host-0")["nbd_uri"])
        with self.expected_path.open("wb") as expected:
            expected.truncate(disk_size)
        self.write_randomly(list(range(0, self.data_size, MIB)), MIB)
        self.run_command("snapshot", "create", "full", "--disk", "data")
        self.measure_export("whole, raw", "full", "raw")
        (self.directory / "full.raw").unlink()
        self.measure_export("whole, qcow2", "full", "qcow2")
        self.measure_import(self.directory / "full.qcow2")
        self.measure_changes("no changes", "idle", "full")
        self.write_randomly(list(range(0, 64 * MIB, MIB)), MIB)
        self.measure_changes("64 MiB, sequential", "sequential", "idle")
        self.write_scattered_blocks(1000)
        self.measure_changes("1,000 scattered blocks", "sparse", "sequential")
        self.write_scattered_blocks(10_000)
        self.measure_changes("10,000 scattered blocks", "dense", "sparse")
        for index in range(100):
            self.write_scattered_blocks(100)
            self.run_command("snapshot", "create", f"step-{index}", "--disk", "data")
        self.measure_export("100 snapshots of 100 scattered blocks", "step-99", "qcow2", "dense")
        self.measure_export("whole, raw, through 105 layers", "step-99", "raw")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=Path(__file__).parents[1] / "build/bin/handoff")
    parser.add_argument("--disk-gib", type=int, default=100)
    parser.add_argument("--data-mib", type=int, default=1024, help="at least 64")
    parser.add_argument("--repetition-count", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = ["--dir", f"{directory}/cluster"]
        try:
            subprocess.run([options.program, "cluster", "up", *cluster, "--hosts", "1"], check=True,
                           capture_output=True)
            benchmark = Benchmark(options.program, Path(directory), options.data_mib * MIB,
                                  options.repetition_count)
            benchmark.run_cases(options.disk_gib << 30)
        finally:
            subprocess.run([options.program, "cluster", "down", *cluster], capture_output=True)


if __name__ == "__main__":
    main()
