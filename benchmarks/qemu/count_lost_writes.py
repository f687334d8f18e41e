#!/usr/bin/env python3
"""Counts the migrations between two plain QEMU processes, under TCG, after which their RAM differs.

No program of handoff takes part. The guest increments a word in each page of a window that moves through its
RAM. Both processes map their RAM from files, which are compared while neither runs the guest.
QEMU_PROGRAM selects the QEMU. See journal/bugs/qemu/emulated-migration-loses-ram-writes.md.
"""

import argparse
import contextlib
import os
import struct
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from qemu_monitor import Monitor

PAGE_SIZE = 4096
MEMORY_SIZE = 32 << 20
LOAD_ADDRESS = 1 << 20
DATA_START = 2 << 20
DATA_END = 30 << 20


def make_kernel(window_page_count: int, round_count: int) -> bytes:
    """Returns a multiboot kernel that writes each window round_count times."""
    def encode(opcode: str, operand: int) -> bytes:
        return bytes.fromhex(opcode) + struct.pack("<I", operand)

    def repeat(body: bytes, jump_opcode: str) -> bytes:
        return body + bytes.fromhex(jump_opcode) + struct.pack("b", -len(body) - 2)

    # inc dword [eax]; add eax, PAGE_SIZE; dec ecx; jnz
    page_loop = repeat(bytes.fromhex("ff00") + encode("05", PAGE_SIZE) + bytes.fromhex("49"), "75")
    # mov eax, ebx; mov ecx, window_page_count; ...; dec edx; jnz
    round_loop = repeat(bytes.fromhex("89d8") + encode("b9", window_page_count) + page_loop + b"\x4a", "75")
    # mov edx, round_count; ...; mov ebx, eax; cmp ebx, last_window; jb
    last_window = DATA_END - window_page_count * PAGE_SIZE
    window_loop = repeat(
        encode("ba", round_count) + round_loop + bytes.fromhex("89c3") + encode("81fb", last_window), "72")
    # mov ebx, DATA_START; ...; jmp
    code = repeat(encode("bb", DATA_START) + window_loop, "eb")
    magic, flags = 0x1BADB002, 1 << 16
    return struct.pack("<8I", magic, flags, -(magic + flags) % 2**32, LOAD_ADDRESS, LOAD_ADDRESS, 0, 0,
                       LOAD_ADDRESS + 32) + code


@contextlib.contextmanager
def run_qemu(directory: Path, name: str, options: argparse.Namespace, *arguments: str) -> Iterator[Monitor]:
    size = f"{MEMORY_SIZE // 1024 + (8 if options.padding else 0)}K"
    process = subprocess.Popen(
        [os.environ.get("QEMU_PROGRAM", "qemu-system-x86_64"), "-nodefaults", "-display", "none",
         "-accel", "tcg", "-machine", "pc-q35-7.2,memory-backend=ram", "-m", size,
         "-object", f"memory-backend-file,id=ram,size={size},share=on,mem-path={directory}/{name}.ram",
         "-kernel", directory / "kernel", "-qmp", f"unix:{directory}/{name}.qmp,server=on,wait=off",
         *arguments])
    try:
        monitor = Monitor(directory / f"{name}.qmp")
        capabilities = [{"capability": "events", "state": True},
                        {"capability": "multifd", "state": options.multifd}]
        monitor.execute_command("migrate-set-capabilities", {"capabilities": capabilities})
        yield monitor
    finally:
        process.kill()
        process.wait()
        for path in directory.glob(f"{name}.*"):
            path.unlink()


def migrate_guest(directory: Path, source: Monitor, options: argparse.Namespace) -> int:
    """Returns the number of pages that differ, and resumes the guest on the source."""
    with run_qemu(directory, "destination", options, "-S", "-incoming", "defer") as destination:
        uri = {"uri": f"unix:{directory}/destination.stream"}
        destination.execute_command("migrate-incoming", uri)
        limits = {"downtime-limit": 0 if options.passes == 1 else 1, "max-bandwidth": 1 << 40}
        if source.execute_command("query-version")["qemu"]["major"] >= 9:
            # One page per millisecond, so that QEMU does not stop the guest before the last pass.
            limits["avail-switchover-bandwidth"] = PAGE_SIZE * 1000
        source.execute_command("migrate-set-parameters", limits)
        source.execute_command("migrate", uri)
        if options.passes > 1:
            while (status := source.execute_command("query-migrate"))["status"] != "completed":
                if status.get("ram", {}).get("dirty-sync-count", 0) >= options.passes:
                    source.execute_command("migrate-set-parameters", {"downtime-limit": 2_000_000})
                time.sleep(0.005)
        source.wait_for_event("MIGRATION", "completed")
        destination.wait_for_event("MIGRATION", "completed")
        expected, actual = ((directory / f"{name}.ram").read_bytes() for name in ["source", "destination"])
    source.execute_command("cont")
    return sum(expected[offset:offset + PAGE_SIZE] != actual[offset:offset + PAGE_SIZE]
               for offset in range(DATA_START, DATA_END, PAGE_SIZE))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--migrations", type=int, default=100)
    parser.add_argument("--padding", action="store_true", help="add 8 KiB to the RAM")
    parser.add_argument("--multifd", action="store_true")
    parser.add_argument("--window-pages", type=int, default=128)
    parser.add_argument("--window-rounds", type=int, default=10_000)
    parser.add_argument("--passes", type=int, default=20, help="before the stop, unless QEMU converges")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name:
        directory = Path(name)
        (directory / "kernel").write_bytes(make_kernel(options.window_pages, options.window_rounds))
        with run_qemu(directory, "source", options) as source:
            time.sleep(2)
            page_counts = []
            sync_count = 0
            for _ in range(options.migrations):
                page_counts.append(migrate_guest(directory, source, options))
                sync_count += source.execute_command("query-migrate")["ram"]["dirty-sync-count"]
    print(f"migrations={len(page_counts)} corrupted={sum(count > 0 for count in page_counts)} "
          f"wrong_pages={sum(page_counts)} bitmap_syncs={sync_count}")


if __name__ == "__main__":
    main()
