#!/usr/bin/python3
"""Drains a host of Debian guests under pgbench while a client pings them, and then checks their data.

scripts/demo.sh --debian runs it in a network namespace with the bridge br0 at 192.168.77.1/24.
"""

import argparse
import json
import os
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from debian_guest import DebianGuest, DemoError, run_program, wait_until
from ping_client import PingClient

MAX_GAP_MS = 300
# By how much a gap may exceed the reported pause and the longest gap before the drain together.
MAX_UNREPORTED_MS = 100
BASELINE_SECONDS = 10
# An emulated guest is slow until the destination has translated its code again.
SETTLING_SECONDS = 3


class Cluster:
    def __init__(self, program: Path, directory: Path) -> None:
        self._program = program
        self.directory = directory

    def run_command(self, *arguments: object) -> Any:
        config = ["--config", self.directory / "config.toml"]
        return json.loads(run_program(self._program, *config, "--json", *arguments).stdout)


def report_step(text: str) -> None:
    print(text, file=sys.stderr, flush=True)


def boot_guest(cluster: Cluster, options: argparse.Namespace, name: str, index: int,
               host: str) -> DebianGuest:
    """The VM has the disk of its name."""
    guest = DebianGuest(name, f"192.168.77.{10 + index}", options.guest / "id_ed25519")
    cluster.run_command(
        "vm", "create", guest.name, "--host", host, "--disk", guest.name, "--driver", "qemu",
        "--vcpus", 2, "--memory", options.memory, "--network", "br0",
        "--kernel", options.guest / "vmlinuz", "--initrd", options.guest / "initrd",
        "--append", f"root=/dev/vda console=ttyS0 net.ifnames=0 no_timer_check address={guest.address}/24")
    return guest


def create_guest(cluster: Cluster, options: argparse.Namespace, index: int) -> DebianGuest:
    name = f"debian-{index}"
    cluster.run_command("disk", "create", name, "--size", "3G", "--base", "debian")
    guest = boot_guest(cluster, options, name, index, "host-0")
    guest.start_load(fill_mebibytes=768)
    return guest


def drain_host(cluster: Cluster, guests: list[DebianGuest]) -> dict[str, Any]:
    with PingClient([guest.address for guest in guests]) as client:
        baseline_time = time.monotonic()
        time.sleep(BASELINE_SECONDS)
        start_time = time.monotonic()
        cluster.run_command("host", "drain", "host-0", "--timeout", "10m")
        drain_seconds = time.monotonic() - start_time
        time.sleep(SETTLING_SECONDS)
        end_time = time.monotonic()
    migrations = cluster.run_command("migration", "list")["migrations"]
    rows = []
    for guest in guests:
        attempts = [migration for migration in migrations if migration["vm"] == guest.name]
        rows.append({
            "name": guest.name, "host": cluster.run_command("vm", "show", guest.name)["host"],
            "attempts": len(attempts),
            "pause_ms": round(max(attempt["pause_ms"] or 0 for attempt in attempts)),
            "gap_ms": round(client.get_longest_gap_ms(guest.address, start_time, end_time)),
            "gap_before_ms": round(client.get_longest_gap_ms(guest.address, baseline_time, start_time))})
    return {"drain_seconds": round(drain_seconds, 1), "guests": rows}


def check_guest(cluster: Cluster, guest: DebianGuest) -> int:
    """Returns the number of verified transactions."""
    transaction_count = guest.stop_load()
    guest.check_memory_and_database()
    cluster.run_command("vm", "shutdown", guest.name)
    wait_until(lambda: str(cluster.run_command("vm", "show", guest.name)["state"]) == "stopped",
               f"{guest.name} has powered off")
    path = cluster.directory / f"{guest.name}.raw"
    cluster.run_command("disk", "export", guest.name, path)
    findings = run_program("/usr/sbin/e2fsck", "-fn", path).stdout
    path.unlink()
    if "? no" in findings:
        raise DemoError(f"the file system of {guest.name} is damaged:\n{findings}")
    return transaction_count


def start_cluster(cluster: Cluster, options: argparse.Namespace) -> None:
    report_step("Starting a cluster with TLS, and importing the image")
    cluster.run_command("cluster", "up", "--dir", cluster.directory, "--hosts", 3,
                        "--host-option", f"qemu-program={options.qemu}", "--host-option", "qemu-cpu=Westmere",
                        "--host-option", f"qemu-accelerator={options.accelerator}")
    cluster.run_command("image", "import", "debian", options.guest / "root.qcow2")


def run_demo(cluster: Cluster, options: argparse.Namespace) -> dict[str, Any]:
    start_cluster(cluster, options)
    with ThreadPoolExecutor(options.guests) as pool:
        accelerator = "KVM" if options.accelerator == "kvm" else "software emulation"
        report_step(f"Booting {options.guests} guests under {accelerator}, and starting pgbench")
        guests = list(pool.map(lambda index: create_guest(cluster, options, index), range(options.guests)))
        report_step("Draining host-0")
        result = drain_host(cluster, guests)
        report_step("Checking the guests' memory, databases and file systems")
        for row, count in zip(result["guests"], pool.map(lambda guest: check_guest(cluster, guest), guests)):
            row["transactions"] = count
    return result


def print_result(result: dict[str, Any]) -> None:
    columns = {"name": "VM", "host": "HOST", "attempts": "ATTEMPTS", "pause_ms": "REPORTED PAUSE ms",
               "gap_ms": "LONGEST PING GAP ms", "gap_before_ms": "GAP BEFORE THE DRAIN ms",
               "transactions": "TRANSACTIONS"}
    for row in [columns, *result["guests"]]:
        print("  ".join(str(row[key]).ljust(max(len(title), 9)) for key, title in columns.items()).rstrip())
    print(f"The drain took {result['drain_seconds']} s. Memory, databases and file systems are intact.")


def parse_options(mode: str, docstring: str) -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog=f"scripts/demo.sh {mode}", description=docstring.split("\n")[0])
    for name in ("--handoff", "--guest"):
        parser.add_argument(name, type=Path, required=True, help=argparse.SUPPRESS)
    parser.add_argument("--qemu", required=True, help="QEMU program (default: QEMU 10 from backports)")
    parser.add_argument("--accelerator", choices=["kvm", "tcg"], default="tcg",
                        help="(default of scripts/demo.sh: kvm if a guest boots with it)")
    parser.add_argument("--guests", type=int, choices=range(1, 65), metavar="COUNT",
                        default=min(max(len(os.sched_getaffinity(0)) // 4, 1), 4),
                        help="number of guests (default: one for every 4 cores, at most 4)")
    parser.add_argument("--memory", default="2G", help="RAM of each guest, at least 2G (default: 2G)")
    parser.add_argument("--json", action="store_true", help="print the result as JSON")
    return parser.parse_args()


def run_in_cluster(run: Callable[[Cluster, argparse.Namespace], dict[str, Any]],
                   options: argparse.Namespace) -> dict[str, Any] | None:
    """Stops the cluster that `run` has started. Returns None after a failure, which it reports."""
    with tempfile.TemporaryDirectory(prefix="handoff-debian-") as directory:
        try:
            return run(Cluster(options.handoff, Path(directory)), options)
        except DemoError as error:
            report_step(f"FAILED: {error}")
            return None
        finally:
            run_program(options.handoff, "cluster", "down", "--dir", directory, "--timeout", 0,
                        allows_failure=True)


def main() -> int:
    options = parse_options("--debian", __doc__ or "")
    result = run_in_cluster(run_demo, options)
    if result is None:
        return 1
    if options.json:
        print(json.dumps(result))
    else:
        print_result(result)
    failed_rows = [row for row in result["guests"] if row["gap_ms"] >= MAX_GAP_MS
                   or row["gap_ms"] > row["pause_ms"] + row["gap_before_ms"] + MAX_UNREPORTED_MS]
    for row in failed_rows:
        report_step(f"FAILED: the gap of {row['name']} reaches {MAX_GAP_MS} ms, or is far above its pause")
    return 1 if failed_rows else 0


if __name__ == "__main__":
    sys.exit(main())
