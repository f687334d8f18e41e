#!/usr/bin/python3
"""Measures drain scheduling on local clusters, each drawn at random from a seed.

RAM is that of Linux guests under QEMU. Stand-in guests beside them write to their disks.

drain: the dry run's estimate and the drain time, against the drain time and its floor.
rollout: the time of a rollout's drains with dirty and with clean caches, and the moves of each VM.
"""

import argparse
import collections
import concurrent.futures
import contextlib
import json
import os
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

MIB = 1 << 20
DIRTY_TIMEOUT_SECONDS = 60
# Boots and initial writes must leave the rates that the hosts report.
SETTLING_SECONDS = 15


class Load(NamedTuple):
    """One Linux guest and one stand-in guest."""
    host: str
    initrd_mib: int
    dirty_mib: int
    requests_per_second: int


class Cluster:
    def __init__(self, program: Path, directory: str) -> None:
        self.command = [str(program), "--config", f"{directory}/config.toml", "--json"]
        self.directory = directory

    def run_command(self, *arguments: object) -> Any:
        result = subprocess.run([*self.command, *map(str, arguments)], capture_output=True, text=True)
        if result.returncode != 0:
            raise RuntimeError(f"{result.args} failed: {result.stderr}")
        return json.loads(result.stdout)

    def create_vm(self, name: str, host: str, *options: object) -> None:
        self.run_command("disk", "create", name, "--size", "1G")
        self.run_command("vm", "create", name, "--disk", name, "--host", host, *options)

    def create_load(self, kernel: Path, index: int, load: Load) -> None:
        # The kernel leaves the random bytes in RAM, and waits for a root device that never appears.
        initrd = Path(self.directory, f"initrd-{index}")
        initrd.write_bytes(os.urandom(load.initrd_mib * MIB))
        self.create_vm(f"linux-{index}", load.host, "--driver", "qemu", "--kernel", kernel, "--initrd",
                       initrd, "--memory", f"{max(512, load.initrd_mib + 312)}M",
                       "--append", "quiet root=/dev/none rootwait")
        self.create_vm(f"writer-{index}", load.host, "--driver", "workload", "--workload=flush-interval=0",
                       "--workload=working-set=256M", f"--workload=initial-dirty={load.dirty_mib}M",
                       f"--workload=requests-per-second={load.requests_per_second}")

    def create_loads(self, kernel: Path, loads: list[Load]) -> None:
        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda index: self.create_load(kernel, index, loads[index]), range(len(loads))))
        expected_bytes = sum(load.dirty_mib for load in loads) * MIB
        deadline = time.monotonic() + DIRTY_TIMEOUT_SECONDS
        while sum(self.run_command("host", "stats", host)["dirty_bytes"]
                  for host in {load.host for load in loads}) < expected_bytes:
            if time.monotonic() > deadline:
                raise RuntimeError(f"the guests did not dirty expected_bytes={expected_bytes}")
            time.sleep(0.2)
        time.sleep(SETTLING_SECONDS)

    def return_vms(self, hosts: list[str]) -> None:
        for host in hosts:
            self.run_command("host", "uncordon", host)
        for migration in self.run_command("migration", "list")["migrations"]:
            if migration["outcome"] == "completed":
                self.run_command("vm", "migrate", migration["vm"], "--to", migration["source_host"])
        time.sleep(SETTLING_SECONDS)


@contextlib.contextmanager
def start_cluster(options: argparse.Namespace, host_count: int, link_mib: int,
                  storage_mib: int) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(prefix="handoff-wave-") as directory:
        cluster = Cluster(options.program, directory)
        host_options = ["cache-size=2G", "max-dirty-age=1h", "vm-memory=0", f"link-bandwidth={link_mib}MiB/s",
                        f"qemu-program={options.qemu}"]
        try:
            cluster.run_command("cluster", "up", "--dir", directory, "--hosts", host_count,
                                *(f"--host-option={option}" for option in host_options),
                                f"--storage-option=link-bandwidth={storage_mib}MiB/s")
            yield cluster
        except RuntimeError:
            for path in sorted(Path(directory).rglob("host-*.log")):
                print(path.name, *path.read_text().splitlines()[-10:], sep="\n", file=sys.stderr)
            raise
        finally:
            cluster.run_command("cluster", "down", "--dir", directory)


def draw_load(generator: random.Random, host: str, max_dirty_mib: int) -> Load:
    return Load(host, generator.randint(8, 200), int(generator.random() * max_dirty_mib),
                generator.choice([10, 20, 100]))


def measure_drain(options: argparse.Namespace, seed: int) -> dict[str, Any]:
    generator = random.Random(seed)
    source_count = generator.randint(1, 2)
    link_mib = generator.choice([0, 120, 200, 300])
    storage_mib = generator.choice([0, 80, 300])
    max_dirty_mib = generator.choice([0, 16, 96])
    loads = [draw_load(generator, f"host-{index}", max_dirty_mib)
             for index in range(source_count) for _ in range(generator.randint(3, 10))]
    if options.large:
        loads = [load._replace(initrd_mib=600 + 3 * load.initrd_mib) for load in loads[::4]]
    limit_mib = generator.choice([0, 0, 100])
    sources = [f"host-{index}" for index in range(source_count)]
    command = ["host", "drain", *sources, *(["--bandwidth", f"{limit_mib}MiB/s"] if limit_mib else [])]
    with start_cluster(options, source_count + 4, link_mib, storage_mib) as cluster:
        cluster.create_loads(options.kernel, loads)
        if options.second:
            cluster.run_command(*command)
            cluster.return_vms(sources)
        plan = cluster.run_command(*command, "--dry-run")
        drain = cluster.run_command(*command, *list_report_arguments(options, f"drain-{seed}"))
    seconds = drain["drain_seconds"]
    return {"vm_count": 2 * len(loads), "link_mib": link_mib, "limit_mib": limit_mib,
            "storage_mib": storage_mib,
            "memory_mib": drain["memory_bytes_at_start"] / MIB, "sent_mib": drain["memory_sent_bytes"] / MIB,
            "dirty_mib": drain["dirty_bytes_at_start"] / MIB, "drain_seconds": seconds,
            "estimate_ratio": plan["estimated_duration_ms"] / 1000 / seconds,
            "floor_ratio": seconds / drain["drain_floor_seconds"] if link_mib or limit_mib else None,
            "pause_p99_ms": drain["pause_ms"]["p99"]}


def measure_rollout(options: argparse.Namespace, seed: int) -> dict[str, Any]:
    host_count, wave_size, link_mib = 6, 2, 300
    result: dict[str, Any] = {}
    for name, max_dirty_mib in ("clean", 0), ("dirty", 128):
        generator = random.Random(seed)
        loads = [draw_load(generator, f"host-{index % host_count}", max_dirty_mib)
                 for index in range(2 * host_count)]
        with start_cluster(options, host_count, link_mib, 150) as cluster:
            cluster.create_loads(options.kernel, loads)
            cluster.run_command("rollout", "--wave-size", wave_size, "--wait-for", "exit", "--soak", "0s",
                                "--exec", "sleep 3", "--log-dir", cluster.directory,
                                *list_report_arguments(options, f"rollout-{seed}-{name}"))
            drains = cluster.run_command("drain", "list")["drains"]
            migrations = cluster.run_command("migration", "list")["migrations"]
        move_counts = collections.Counter(item["vm"] for item in migrations if item["outcome"] == "completed")
        result |= {f"{name}_seconds": sum(drain["drain_seconds"] for drain in drains),
                   f"{name}_first_seconds": drains[0]["drain_seconds"],
                   f"{name}_moves_per_vm": move_counts.total() / (2 * len(loads)),
                   f"{name}_max_moves": max(move_counts.values())}
    return result | {"dirty_ratio": result["dirty_seconds"] / result["clean_seconds"]}


def list_report_arguments(options: argparse.Namespace, name: str) -> list[str]:
    return ["--report", f"{options.report_directory}/{name}.html"] if options.report_directory else []


def main() -> None:
    measurements = {"drain": measure_drain, "rollout": measure_rollout}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("measurement", choices=measurements)
    parser.add_argument("seeds", type=int, nargs="+", help="tune on seeds below 1000, and report others")
    parser.add_argument("--program", type=Path, default=Path(__file__).parents[2] / "build/bin/handoff")
    parser.add_argument("--qemu", required=True, help="the QEMU program")
    parser.add_argument("--kernel", type=Path, required=True, help="the absolute path of a Linux kernel")
    parser.add_argument("--report-directory", help="an existing directory for the HTML reports")
    parser.add_argument("--large", action="store_true", help="drain: fewer guests, of about 1 GiB each")
    parser.add_argument("--second", action="store_true", help="drain: measure the cluster's second drain")
    parser.add_argument("--jobs", type=int, default=1, help="clusters that run at once")
    options = parser.parse_args()
    with concurrent.futures.ThreadPoolExecutor(options.jobs) as pool:
        results = pool.map(lambda seed: measurements[options.measurement](options, seed), options.seeds)
        for seed, result in zip(options.seeds, results):
            rounded = {key: value and round(value, 2) for key, value in result.items()}
            print(json.dumps({"seed": seed} | rounded), flush=True)


if __name__ == "__main__":
    main()
