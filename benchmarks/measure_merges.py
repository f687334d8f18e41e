#!/usr/bin/python3
"""Times the merge after a snapshot's deletion, and a flattening, on a local cluster, and checks the data.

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
    def __init__(self, program: Path, config_path: Path, data_size: int) -> None:
        self.command = [program, "--json", "--config", config_path]
        self.contents = bytearray(data_size)

    def run_command(self, *arguments: object) -> Any:
        command = list(map(str, [*self.command, *arguments]))
        return json.loads(subprocess.run(command, capture_output=True, check=True).stdout)

    def attach_disk(self, name: str) -> Any:
        export = nbd.NBD()
        export.connect_uri(self.run_command("disk", "attach", name, "--host", "host-0")["nbd_uri"])
        return export

    def write_randomly(self, export: Any, offsets: list[int], length: int) -> None:
        for offset in offsets:
            self.contents[offset:offset + length] = data = random.randbytes(length)
            export.pwrite(data, offset)

    def create_old_snapshot(self) -> Any:
        self.run_command("disk", "create", "data", "--size", "16G")
        export = self.attach_disk("data")
        self.write_randomly(export, list(range(0, len(self.contents), MIB)), MIB)
        self.run_command("snapshot", "create", "old", "--disk", "data")
        return export

    def check_and_delete(self, name: str) -> None:
        export = self.attach_disk(name)
        for offset in range(0, len(self.contents), MIB):
            if export.pread(MIB, offset) != self.contents[offset:offset + MIB]:
                raise RuntimeError(f"disk {name} has wrong data: offset={offset}")
        self.run_command("disk", "detach", name)
        self.run_command("disk", "delete", name)

    def time_merge(self, write_count: int, write_size: int, should_resize: bool = False) -> float:
        export = self.create_old_snapshot()
        if should_resize:
            self.run_command("disk", "resize", "data", "--size", "64G")
        offsets = random.sample(range(0, len(self.contents), write_size), write_count)
        self.write_randomly(export, offsets, write_size)
        self.run_command("snapshot", "create", "new", "--disk", "data")
        start_time = time.monotonic()
        self.run_command("snapshot", "delete", "old")
        while self.run_command("disk", "show", "data")["layer_count"] > 1:
            time.sleep(0.02)
        seconds = time.monotonic() - start_time
        self.check_and_delete("data")
        self.run_command("snapshot", "delete", "new")
        return seconds

    def time_flattening(self) -> float:
        self.create_old_snapshot()
        self.run_command("disk", "create", "clone", "--snapshot", "old")
        start_time = time.monotonic()
        self.run_command("disk", "flatten", "clone")
        seconds = time.monotonic() - start_time
        self.run_command("disk", "detach", "data")
        self.run_command("disk", "delete", "data")
        self.run_command("snapshot", "delete", "old")
        self.check_and_delete("clone")
        return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=Path(__file__).parents[1] / "build/bin/handoff")
    parser.add_argument("--data-mib", type=int, default=512, help="of the deleted snapshot; at least 64")
    parser.add_argument("--repetition-count", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = ["--dir", f"{directory}/cluster"]
        try:
            subprocess.run([options.program, "cluster", "up", *cluster, "--hosts", "1"], check=True,
                           capture_output=True)
            config_path = Path(directory, "cluster/config.toml")
            benchmark = Benchmark(options.program, config_path, options.data_mib * MIB)
            cases = {
                "merge of 32 MiB": lambda: benchmark.time_merge(32, MIB),
                "merge of 8,192 scattered blocks": lambda: benchmark.time_merge(8192, BLOCK_SIZE),
                "merge of 32 MiB after a resize": lambda: benchmark.time_merge(32, MIB, should_resize=True),
                "flattening": benchmark.time_flattening,
            }
            rounds = [{case: run() for case, run in cases.items()} for _ in range(options.repetition_count)]
            for case in cases:
                print(json.dumps({"case": case, "seconds": [round(times[case], 2) for times in rounds]}))
        finally:
            subprocess.run([options.program, "cluster", "down", *cluster], capture_output=True)


if __name__ == "__main__":
    main()
