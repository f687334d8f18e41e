#!/usr/bin/python3
"""Measures with fio how two disks share emulated devices of 100 MiB/s, and how exactly limits are enforced.

Each directory of programs gets its own cluster, and the clusters take turns. Each run prints one JSON line.
"""

import argparse
import contextlib
import json
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

DISK_SIZE = 256 << 20
MIB = 1 << 20

JOBS = {
    "commits": "--rw=randwrite --bs=8k --fsync=1",
    "small_reads": "--rw=randread --bs=8k",
    "flushing_writer": "--rw=write --bs=1M --fsync=4",
    "writer": "--rw=write --bs=1M --iodepth=16",
    "small_writer": "--rw=write --bs=64k --fsync=4",
    "reader": "--rw=randread --bs=1M --iodepth=32",
    "shallow_reader": "--rw=randread --bs=64k --iodepth=4",
}
# The first job runs on host-0, and the second on the given host.
SHARING_CASES = [
    ("commits", None, None),
    ("commits", "flushing_writer", "host-0"),
    ("commits", "flushing_writer", "host-1"),
    ("commits", "writer", "host-1"),
    ("commits", "reader", "host-0"),
    ("commits", "reader", "host-1"),
    ("small_reads", None, None),
    ("small_reads", "flushing_writer", "host-1"),
    ("small_reads", "reader", "host-0"),
    ("small_reads", "reader", "host-1"),
    ("small_writer", "flushing_writer", "host-0"),
    ("small_writer", "flushing_writer", "host-1"),
    ("shallow_reader", "reader", "host-0"),
    ("shallow_reader", "reader", "host-1"),
]
# The options of `disk limit`, those of fio, and the limited figure with its expected value.
LIMIT_CASES = [
    ("--iops=100", "--rw=randrw --bs=4k", "iops", 100),
    ("--iops=100", "--rw=randwrite --bs=4k --iodepth=32", "iops", 100),
    ("--iops=2000", "--rw=randwrite --bs=4k --size=4M", "iops", 2000),
    ("--iops=20000", "--rw=randwrite --bs=4k --size=4M --iodepth=32", "iops", 20000),
    ("--bandwidth=5M", "--rw=write --bs=512k --iodepth=8", "mib_per_second", 5),
    ("--read-bandwidth=40M", "--rw=read --bs=256k --iodepth=4", "mib_per_second", 40),
    ("--iops=100 --burst-iops=1000 --burst-duration=1h", "--rw=randwrite --bs=4k --iodepth=8", "iops", 1000),
]


def run_program(*arguments: object) -> str:
    return subprocess.run([str(argument) for argument in arguments], check=True, text=True,
                          stdout=subprocess.PIPE).stdout


def run_fio(uri: str, options: str) -> dict[str, float]:
    output = run_program("fio", "--name=job", "--ioengine=nbd", f"--uri={uri}", f"--size={DISK_SIZE}",
                         "--randrepeat=0", "--output-format=json", *options.split())
    # The engine prints messages around the document.
    job = json.JSONDecoder().raw_decode(output, output.index("{"))[0]["jobs"][0]
    latency = job["sync"]["lat_ns"] if "--fsync" in options else job["read"]["clat_ns"]
    return {"iops": round(job["read"]["iops"] + job["write"]["iops"], 1),
            "mib_per_second": round((job["read"]["bw_bytes"] + job["write"]["bw_bytes"]) / MIB, 2),
            "p99_ms": round(latency.get("percentile", {}).get("99.000000", 0) / 1e6, 1)}


class Cluster:
    def __init__(self, program_directory: Path, stack: contextlib.ExitStack) -> None:
        self.program = program_directory / "handoff"
        self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "cluster"
        run_program(self.program, "cluster", "up", "--dir", self.directory, "--hosts=2", "--storage=3",
                    "--host-option=cache-size=32M", "--storage-option=device-bandwidth=100M")
        stack.callback(run_program, self.program, "cluster", "down", "--dir", self.directory, "--timeout=0s")
        for name in ("first", "second"):
            self.run_cli("disk", "create", name, "--size", DISK_SIZE)
            self.run_job(name, "host-0", "--rw=write --bs=1M --end_fsync=1")

    def run_cli(self, *arguments: object) -> Any:
        config_path = self.directory / "config.toml"
        return json.loads(run_program(self.program, "--config", config_path, "--json", *arguments))

    def run_job(self, disk_name: str, host_name: str, options: str) -> dict[str, float]:
        """Starts with an empty cache."""
        result = run_fio(self.run_cli("disk", "attach", disk_name, "--host", host_name)["nbd_uri"], options)
        self.run_cli("disk", "detach", disk_name)
        return result


def measure_sharing(cluster: Cluster, case: tuple[str, str | None, str | None], seconds: int) -> Any:
    first_job, second_job, second_host = case
    with ThreadPoolExecutor() as executor:
        timing = f" --time_based --ramp_time=1 --runtime={seconds}"
        results = [executor.submit(cluster.run_job, "first", "host-0", JOBS[first_job] + timing)]
        if second_job and second_host:
            results.append(executor.submit(cluster.run_job, "second", second_host, JOBS[second_job] + timing))
        return [result.result() for result in results]


def measure_limit(cluster: Cluster, case: tuple[str, str, str, int], seconds: int) -> Any:
    limit_options, fio_options, figure, expected_value = case
    cluster.run_cli("disk", "limit", "first", "--replace", *limit_options.split())
    value = cluster.run_job("first", "host-0", f"{fio_options} --time_based --runtime={seconds}")[figure]
    cluster.run_cli("disk", "limit", "first", "--replace")
    return {figure: value, "error_percent": round(100 * (value / expected_value - 1), 1)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=["sharing", "limits"])
    parser.add_argument("program_directories", type=Path, nargs="+", metavar="BIN_DIR")
    parser.add_argument("--cases", type=int, nargs="+", help="indexes of the cases (default: all)")
    parser.add_argument("--seconds", type=int, default=5)
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    is_sharing = options.measurement == "sharing"
    cases: Any = SHARING_CASES if is_sharing else LIMIT_CASES
    measure_case: Any = measure_sharing if is_sharing else measure_limit
    with contextlib.ExitStack() as stack:
        clusters = {directory: Cluster(directory, stack) for directory in options.program_directories}
        for index in options.cases or range(len(cases)):
            for _ in range(options.runs):
                for directory, cluster in clusters.items():
                    result = measure_case(cluster, cases[index], options.seconds)
                    print(json.dumps({"programs": str(directory), "case": cases[index], "result": result}),
                          flush=True)


if __name__ == "__main__":
    main()
