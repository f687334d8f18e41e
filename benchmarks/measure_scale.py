#!/usr/bin/python3
"""Measures what depends on the size of the fleet or on its stored data, and prints one line of JSON."""
import argparse
import contextlib
import ctypes
import json
import os
import tempfile
from pathlib import Path
from typing import Any, Iterator

from data_path.system import REPOSITORY, run_command
from scale.aged_pool import measure_aged_pool
from scale.aged_read import measure_aged_read
from scale.control_plane import OPTIONAL_PHASE_NAMES, PHASE_NAMES, measure_control_plane
from scale.large_pool import measure_large_pool
from scale.missed_write import measure_missed_write
from scale.rebuild import measure_rebuild
from scale.soak import measure_soak
from scale.zone_loss import measure_zone_loss
from storm.run import round_metrics

CLONE_NEWNS = 0x20000


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", type=Path, default=REPOSITORY / "build")
    parser.add_argument("--in-memory", action="store_true",
                        help="keep the data in a private tmpfs instead of TMPDIR; needs root")
    commands = parser.add_subparsers(dest="command", required=True)
    large_pool = commands.add_parser(
        "large-pool", help="waves on synthetic data; implies --in-memory, with 0.6 GiB for each TB and 6 GiB")
    large_pool.add_argument("--terabytes", type=float, default=30, help="on each server")
    large_pool.add_argument("--wave-count", type=int, default=1)
    aged_pool = commands.add_parser("aged-pool", help="a wave on overwritten data; needs three capacities")
    aged_pool.add_argument("--capacity-mib", type=int, default=2048, help="of each server")
    aged_pool.add_argument("--live-share", type=float, default=0.7, help="0 is a fresh pool")
    aged_pool.add_argument("--wave-share", type=float, default=0.04, help="of the capacity")
    aged_pool.add_argument("--write-size", type=int, default=4096)
    aged_read = commands.add_parser("aged-read", help="sequential reads of an overwritten disk")
    aged_read.add_argument("--disk-mib", type=int, default=256)
    aged_read.add_argument("--write-size", type=int, default=4096)
    aged_read.add_argument("--overwrite-ratio", type=float, default=2)
    missed_write = commands.add_parser("missed-write", help="flushes that wait for the catch-up of one write")
    missed_write.add_argument("--extent-count", type=int, default=30_000_000, help="of 1 KiB; up to 32 GiB")
    missed_write.add_argument("--flush-count", type=int, default=10)
    rebuild = commands.add_parser("rebuild", help="the rebuild of a lost server")
    rebuild.add_argument("--server-count", type=int, default=8)
    rebuild.add_argument("--disk-count", type=int, default=240)
    rebuild.add_argument("--min-disk-mib", type=int, default=4, help="disks have 1, 2 and 4 times this size")
    rebuild.add_argument("--device-mib-per-second", type=int, default=30)
    soak = commands.add_parser("soak", help="the servers' memory after each minute of overwrites")
    soak.add_argument("--minutes", type=int, default=25)
    control_plane = commands.add_parser(
        "control-plane", help="controllers with stub nodes; uses the loopback ports 7000 to 7502")
    control_plane.add_argument("--host-count", type=int, default=2000, help="a tenth as many servers")
    control_plane.add_argument("--phases", nargs="+", choices=[*PHASE_NAMES, *OPTIONAL_PHASE_NAMES],
                               default=list(PHASE_NAMES))
    control_plane.add_argument("--aged-witnesses", action="store_true",
                               help="each host has a witness of every storage shard")
    control_plane.add_argument("--program-directory", type=Path, help="of another version to measure")
    zone_loss = commands.add_parser("zone-loss", help="the same nodes lose a zone with the leader")
    zone_loss.add_argument("--host-count", type=int, default=2000)
    zone_loss.add_argument("--host-memory-gib", type=int, default=1060, help="its VMs have 900 GiB")
    return parser.parse_args()


@contextlib.contextmanager
def mount_memory_file_system(directory: Path) -> Iterator[None]:
    """Its size is only a limit, which gives a server with synthetic data the free space that it needs."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS) != 0:
        raise OSError(ctypes.get_errno(), f"unshare failed: {os.strerror(ctypes.get_errno())}")
    run_command("mount", "--make-rprivate", "/")
    run_command("mount", "-t", "tmpfs", "-o", "size=100T,nr_inodes=0,mode=700", "tmpfs", directory)
    try:
        yield
    finally:
        run_command("umount", "--lazy", directory)


def run_benchmark(arguments: argparse.Namespace, directory: Path) -> dict[str, Any]:
    program = arguments.build_directory / "bin/handoff"
    synthesizer = arguments.build_directory / "test-bin/shard_synthesizer"
    if arguments.command == "large-pool":
        return measure_large_pool(program, directory, synthesizer, arguments.terabytes, arguments.wave_count)
    if arguments.command == "aged-pool":
        return measure_aged_pool(program, directory, arguments.capacity_mib, arguments.live_share,
                                 arguments.wave_share, arguments.write_size)
    if arguments.command == "aged-read":
        return measure_aged_read(program, directory, arguments.disk_mib, arguments.write_size,
                                 arguments.overwrite_ratio)
    if arguments.command == "missed-write":
        return measure_missed_write(program, directory, synthesizer, arguments.extent_count,
                                    arguments.flush_count)
    if arguments.command == "rebuild":
        return measure_rebuild(program, directory, arguments.server_count, arguments.disk_count,
                               arguments.min_disk_mib, arguments.device_mib_per_second)
    if arguments.command == "control-plane":
        return measure_control_plane(arguments.program_directory or program.parent,
                                     arguments.build_directory / "test-bin/stub_fleet", directory,
                                     arguments.host_count, arguments.phases, arguments.aged_witnesses)
    if arguments.command == "zone-loss":
        return measure_zone_loss(program.parent, arguments.build_directory / "test-bin/stub_fleet", directory,
                                 arguments.host_count, arguments.host_memory_gib)
    return measure_soak(program, directory, arguments.minutes)


def main() -> None:
    arguments = parse_arguments()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="handoff-scale-")))
        if arguments.in_memory or arguments.command == "large-pool":
            stack.enter_context(mount_memory_file_system(directory))
        print(json.dumps(round_metrics(run_benchmark(arguments, directory)), separators=(",", ":")))


if __name__ == "__main__":
    main()
