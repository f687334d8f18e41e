"""The fio workloads. Every write is durable on a quorum of replicas before its measurement ends."""
import dataclasses
import math
from pathlib import Path

from .fio import FioResult, make_nbd_target, run_fio
from .system import (DISK_COUNT, GIB, KIB, MIB, REPLICA_COUNT, Metrics, Settings, System, Target,
                     measure_seconds, run_server, wait_until)

SEQUENTIAL = {"bs": MIB, "iodepth": 16}
SCATTERED = {"bs": 4 * KIB, "iodepth": 32}
CACHED_DISK_COUNT = 64
CACHED_DISK_SIZE = 8 * MIB
# The size of a Ceph object, so that each write to the clone is the first to its object.
CLONE_WRITE_STRIDE = 4 * MIB
# Each 4 KiB block has a header with its offset and checksum.
VERIFIED = {"verify": "crc32c", "verify_interval": 4 * KIB, "verify_state_save": 0}
MAX_READ_PASS_COUNT = 4
USE_HUGE_PAGES = "GLIBC_TUNABLES=glibc.malloc.hugetlb=1"
FLUSH_LABEL = "4 KiB write + flush, depth 1, mean ms"


def describe_disks(disk_count: int) -> str:
    return "1 disk" if disk_count == 1 else f"{disk_count} disks"


def measure_cache_hits(targets: list[Target], settings: Settings) -> Metrics:
    run_fio(targets, rw="write", size=CACHED_DISK_SIZE, end_fsync=1, **SEQUENTIAL)
    variants = {"1 disk": targets[:1], "1 disk, 4 connections": targets[:1] * 4,
                describe_disks(len(targets)): targets}
    return {f"Cache hit, {label}, IOPS":
            run_fio(selected_targets, rw="randread", size=CACHED_DISK_SIZE, time_based=1, ramp_time=1,
                    runtime=settings.duration_seconds, **SCATTERED).get_iops()
            for label, selected_targets in variants.items()}


def measure_nbdkit(directory: Path, settings: Settings) -> Metrics:
    socket_path = directory / "nbdkit.sock"
    with run_server("nbdkit", "-f", "-U", socket_path, "memory", CACHED_DISK_COUNT * CACHED_DISK_SIZE):
        wait_until(socket_path.exists, "the nbdkit socket")
        target = make_nbd_target(f"nbd+unix:///?socket={socket_path}")
        return measure_cache_hits([target] * CACHED_DISK_COUNT, settings)


def measure_device(directory: Path, settings: Settings, rows: list[str]) -> Metrics:
    """Measure the limits of the device, which holds all replicas. Huge pages raise them."""
    def run_job(**options: object) -> FioResult:
        return run_fio([[f"--filename={directory}/device"]], USE_HUGE_PAGES, direct=1,
                       size=4 * settings.disk_size,
                       **{"ioengine": "io_uring", "time_based": 1, "runtime": 3, **options})

    run_job(rw="write", time_based=0, runtime=0, **SEQUENTIAL)
    disks = describe_disks(DISK_COUNT)
    metrics = {}
    if "sequential" in rows or "scattered" in rows:
        write_rate = run_job(rw="write", end_fsync=1, **SEQUENTIAL).get_mib_per_second() / REPLICA_COUNT
        metrics[f"Sequential writeback, {disks}, MiB/s"] = write_rate
        metrics[f"Scattered writeback, {disks}, IOPS"] = write_rate * MIB / SCATTERED["bs"]
    for count in settings.disk_counts if "read" in rows else []:
        metrics[f"Cold sequential read, {describe_disks(count)}, MiB/s"] = run_job(
            rw="read", numjobs=count, **SEQUENTIAL).get_mib_per_second()
        metrics[f"Cold random read, {describe_disks(count)}, IOPS"] = run_job(
            rw="randread", numjobs=count, **SCATTERED).get_iops()
    if "flush" in rows:
        metrics[FLUSH_LABEL] = run_job(rw="randwrite", bs=4 * KIB, sync="dsync",
                                       ioengine="psync").get_mean_ms()
    return metrics


class Workloads:
    """The workloads of one system. They share DISK_COUNT disks, which are filled on first use."""

    def __init__(self, system: System) -> None:
        self.system = system
        self.settings = system.settings
        self.disk_names: list[str] = []
        self.is_capacity_written = not system.is_log_structured
        self.is_fragmented = False

    def open_disks(self, disk_count: int) -> list[Target]:
        if names := [f"data-{index}" for index in range(len(self.disk_names), disk_count)]:
            self.system.create_disks(names, self.settings.disk_size)
            self.overwrite_disks([self.system.open_disk(name) for name in names], pass_count=1)
            self.disk_names += names
        return [self.system.open_disk(name) for name in self.disk_names[:disk_count]]

    def open_cold_disks(self, disk_count: int) -> list[Target]:
        targets = self.open_disks(disk_count)
        self.system.drop_server_caches()
        return targets

    def overwrite_disks(self, targets: list[Target], pass_count: int) -> None:
        run_fio(targets, rw="write", size=self.settings.disk_size, loops=pass_count, end_fsync=1,
                **SEQUENTIAL)

    def write_whole_capacity(self) -> None:
        """Make later writes depend on garbage collection."""
        if not self.is_capacity_written:
            self.overwrite_disks(self.open_disks(DISK_COUNT), math.ceil(1 / self.settings.live_fraction) - 1)
            self.is_capacity_written = True

    def fragment_disks(self) -> None:
        """Write the free space 1.5 times at random, which brings garbage collection near its steady state."""
        if self.is_fragmented:
            return
        self.write_whole_capacity()
        free_size = self.settings.get_server_capacity() // DISK_COUNT - self.settings.disk_size
        run_fio(self.open_disks(DISK_COUNT), rw="randwrite", size=self.settings.disk_size, end_fsync=1,
                norandommap=1, io_size=free_size * 3 // 2,
                runtime=0 if self.system.is_log_structured else self.settings.duration_seconds, **SCATTERED)
        self.is_fragmented = True

    def run_writes(self, targets: list[Target], **options: object) -> FioResult:
        """Write for the configured duration. Writes that the cache absorbs are not counted."""
        initial_bytes = self.system.get_replicated_bytes()
        result = run_fio(targets, size=self.settings.disk_size, time_based=1, end_fsync=1,
                         runtime=self.settings.duration_seconds, **options)
        final_bytes = self.system.get_replicated_bytes()
        if initial_bytes is None or final_bytes is None:
            return result
        share = min(1, (final_bytes - initial_bytes) / result.byte_count)
        return dataclasses.replace(result, request_count=result.request_count * share,
                                   byte_count=result.byte_count * share)

    def measure_writeback(self, label: str, **options: object) -> Metrics:
        self.write_whole_capacity()
        metrics = {}
        for disk_count in self.settings.disk_counts:
            targets = self.open_disks(disk_count)
            initial_cpu_seconds = self.system.get_storage_cpu_seconds()
            initial_device_bytes = self.system.get_device_bytes()
            result = self.run_writes(targets, **options)
            unit, rate = (("MiB/s", result.get_mib_per_second()) if options["bs"] == MIB
                          else ("IOPS", result.get_iops()))
            metrics[f"{label}, {describe_disks(disk_count)}, {unit}"] = rate
            if disk_count == max(self.settings.disk_counts):
                cpu_seconds = self.system.get_storage_cpu_seconds() - initial_cpu_seconds
                metrics[f"{label}, storage CPU, s/GiB"] = cpu_seconds * GIB / result.byte_count
                device_bytes = self.system.get_device_bytes() - initial_device_bytes
                metrics[f"{label}, write amplification"] = device_bytes / REPLICA_COUNT / result.byte_count
        return metrics

    def measure_sequential_writes(self) -> Metrics:
        return self.measure_writeback("Sequential writeback", rw="write", **SEQUENTIAL)

    def measure_scattered_writes(self) -> Metrics:
        self.fragment_disks()
        return self.measure_writeback("Scattered writeback", rw="randwrite", norandommap=1, **SCATTERED)

    def run_cold_reads(self, disk_count: int, **options: object) -> FioResult:
        """Read each block at most once after emptying the caches. Repeat that if it is very short."""
        results: list[FioResult] = []
        while len(results) < MAX_READ_PASS_COUNT and sum(result.seconds for result in results) < 1:
            results.append(run_fio(self.open_cold_disks(disk_count), size=self.settings.disk_size,
                                   runtime=self.settings.duration_seconds, **options))
        return FioResult(sum(result.request_count for result in results),
                         sum(result.byte_count for result in results),
                         sum(result.seconds for result in results), flush_p99_ms=0)

    def measure_cold_reads(self) -> Metrics:
        state = "Fragmented" if self.is_fragmented else "Cold"
        metrics = {}
        for count in self.settings.disk_counts:
            metrics[f"{state} sequential read, {describe_disks(count)}, MiB/s"] = self.run_cold_reads(
                count, rw="read", **SEQUENTIAL).get_mib_per_second()
            metrics[f"{state} random read, {describe_disks(count)}, IOPS"] = self.run_cold_reads(
                count, rw="randread", **SCATTERED).get_iops()
        return metrics

    def measure_fragmented_reads(self) -> Metrics:
        self.fragment_disks()
        return self.measure_cold_reads()

    def verify_data(self) -> Metrics:
        """Overwrite each disk, 1/16 of it at random, and check every block through empty caches.

        No other workload writes block headers, so fio also fails on a block that was not replaced.
        """
        disk_count = max(self.settings.disk_counts)
        size = self.settings.disk_size
        scattered_size = size // 16 // MIB * MIB
        targets = self.open_disks(disk_count)
        run_fio(targets, rw="write", offset=scattered_size, size=size - scattered_size, do_verify=0,
                end_fsync=1, **VERIFIED, **SEQUENTIAL)
        run_fio(targets, rw="randwrite", size=scattered_size, do_verify=0, end_fsync=1, **VERIFIED,
                **SCATTERED)
        result = run_fio(self.open_cold_disks(disk_count), rw="read", size=size, **VERIFIED, **SEQUENTIAL)
        return {"Data verified, MiB": result.byte_count / MIB}

    def measure_flushes(self) -> Metrics:
        result = self.run_writes(self.open_disks(1), rw="randwrite", bs=4 * KIB, fsync=1)
        return {FLUSH_LABEL: result.get_mean_ms()}

    def run_first_writes(self, target: Target) -> FioResult:
        size = self.settings.disk_size
        return run_fio([target], rw=f"write:{CLONE_WRITE_STRIDE - 4 * KIB}", bs=4 * KIB, size=size,
                       io_size=size // CLONE_WRITE_STRIDE * 4 * KIB, fsync=1)

    def measure_clone(self) -> Metrics:
        size = self.settings.disk_size
        path = self.system.directory / "image.raw"
        run_fio([[f"--filename={path}"]], rw="write", size=size, bs=MIB, refill_buffers=1, end_fsync=1)
        import_seconds = measure_seconds(lambda: self.system.import_image("image", path))
        path.unlink()
        self.system.create_clone("clone", "image", size)
        result = self.run_first_writes(self.system.open_disk("clone"))
        return {"First write to a clone + flush, mean ms": result.get_mean_ms(),
                "Image import, MiB/s": size / MIB / import_seconds}

    def measure_snapshot(self) -> Metrics:
        """Each read has a snapshot of new data, because a host keeps the blocks of a clone that it closes."""
        size = self.settings.disk_size
        self.system.create_disk("origin", size)
        target = self.system.open_disk("origin")

        def read_clone(name: str, **options: object) -> FioResult:
            self.overwrite_disks([target], pass_count=1)
            self.system.create_snapshot(name, "origin")
            self.system.clone_snapshot(name, name, "origin")
            self.system.drop_server_caches()
            return run_fio([self.system.open_disk(name)], size=size, runtime=self.settings.duration_seconds,
                           **options)

        sequential_reads = read_clone("sequential", rw="read", **SEQUENTIAL)
        random_reads = read_clone("random", rw="randread", **SCATTERED)
        self.overwrite_disks([target], pass_count=1)
        creation_seconds = measure_seconds(lambda: self.system.create_snapshot("last", "origin"))
        return {"Snapshot creation, ms": 1e3 * creation_seconds,
                "First write after a snapshot + flush, mean ms": self.run_first_writes(target).get_mean_ms(),
                "Cold sequential read of a clone, MiB/s": sequential_reads.get_mib_per_second(),
                "Cold random read of a clone, IOPS": random_reads.get_iops()}

    def measure_cache_hits(self) -> Metrics:
        names = [f"cached-{index}" for index in range(CACHED_DISK_COUNT)]
        self.system.create_disks(names, CACHED_DISK_SIZE)
        return measure_cache_hits([self.system.open_disk(name, needs_cache=True) for name in names],
                                  self.settings)
