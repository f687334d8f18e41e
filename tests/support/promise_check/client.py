"""Sends random requests to one export on several connections, and records them."""

import contextlib
import errno
import functools
import random
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import nbd

from harness.nbd_client import connect_to_export
from promise_check.model import BASE_SECTOR_COUNT, BASE_VERSION, CORRUPT_VERSION, ZERO_VERSION, Request

SECTOR_SIZE = 512
SECTOR_IDENTITY = struct.Struct("<16sqq")
SEGMENT_SECTOR_COUNT = (32 << 30) // SECTOR_SIZE
# One for each connection. The first two share a cache block, the second contains the end of the base image,
# and the third spans two logs.
REGIONS = [range(0, 2003), range(2003, 4003), range(SEGMENT_SECTOR_COUNT - 1001, SEGMENT_SECTOR_COUNT + 999)]
OPERATION_WEIGHTS = {"read": 45, "write": 40, "trim": 3, "zero": 3, "block_status": 4, "flush": 0.5}
SECTOR_COUNTS = (1, 1, 2, 7, 8, 8, 8, 9, 16, 32, 128, 300)
# An optional connection sends bursts of concurrent requests of up to 2 MiB to this region.
BURST_REGION = range(4003, 4003 + 16384)
BURST_QUEUE_DEPTHS = (4, 16, 64)
BURST_INTERVALS_SECONDS = (0, 0, 0.02, 0.5)
# The other regions are overwritten within a second. This one gets only small writes, so its extents live long
# enough to reach the lowest level of the index and to be relocated by garbage collection.
COLD_REGION = range(32768, 32768 + 16384)
COLD_WRITE_SECTOR_COUNTS = (1, 1, 2, 8)
# Nothing writes it, so reads of it are cache hits.
PROBE_SECTOR = 65536


def encode_sector(disk_name, sector, version):
    identity = SECTOR_IDENTITY.pack(b"" if version == BASE_VERSION else disk_name.encode(), sector, version)
    return bytes(SECTOR_SIZE) if version == ZERO_VERSION else identity * (SECTOR_SIZE // len(identity))


def decode_versions(disk_name, first_sector, data):
    for sector, offset in enumerate(range(0, len(data), SECTOR_SIZE), first_sector):
        version = SECTOR_IDENTITY.unpack_from(data, offset)[2]
        is_intact = data[offset:offset + SECTOR_SIZE] == encode_sector(disk_name, sector, version)
        yield version if is_intact else CORRUPT_VERSION


def generate_base_image():
    return b"".join(encode_sector("", sector, BASE_VERSION) for sector in range(BASE_SECTOR_COUNT))


def select_operation(generator):
    return generator.choices(list(OPERATION_WEIGHTS), OPERATION_WEIGHTS.values())[0]


def add_zero_sectors(request, sector_count, _context, _offset, entries, _error):
    """Adds ZERO_VERSION for each sector that block status reports as zero, and None for the others."""
    versions = list(request.versions)
    for length, flags in zip(entries[::2], entries[1::2]):
        version = ZERO_VERSION if flags & nbd.STATE_ZERO else None
        versions.extend([version] * min(length // SECTOR_SIZE, sector_count))
    request.versions = tuple(versions[:sector_count])
    return 0


def wait_for_replies(export):
    while export.aio_in_flight():
        export.poll(-1)


class ExportClient:
    """Runs until it is stopped, whoever owns the disk. Like QEMU, it reconnects silently."""

    # Of each connection.
    requests_per_second = 500

    def __init__(self, disk_name, history, version_counter, seed, has_bursts):
        self.disk_name = disk_name
        self.history = history
        self.version_counter = version_counter
        self.regions = REGIONS + [COLD_REGION] + [BURST_REGION] * has_bursts
        self.stop_event = threading.Event()
        self.executor = ThreadPoolExecutor(len(self.regions) + 1)
        self.futures = [self.executor.submit(self.run_connection, region, random.Random(f"{seed} {region}"))
                        for region in self.regions]

    def stop(self):
        self.stop_event.set()
        for future in self.futures:
            future.result(timeout=300)
        self.executor.shutdown()

    def read_all_regions(self):
        """Precondition: the client is stopped."""
        export = connect_to_export({"nbd_uri": self.history.uri})
        for region in self.regions:
            request = self.start_request(export, "read", region.start, len(region))
            wait_for_replies(export)
            assert request.error == "" and len(request.versions) == len(region)

    def run_connection(self, region, generator):
        send_requests = self.send_random_bursts if region is BURST_REGION else self.send_random_requests
        while not self.stop_event.is_set():
            with contextlib.suppress(nbd.Error):
                send_requests(connect_to_export({"nbd_uri": self.history.uri}), region, generator)
            self.stop_event.wait(0.1)

    def send_random_requests(self, export, region, generator):
        next_sector = region.start
        while not self.stop_event.wait(generator.expovariate(self.requests_per_second)):
            if not export.aio_is_ready():
                return
            operation = select_operation(generator)
            is_cold_write = region is COLD_REGION and operation not in ("read", "block_status")
            sector_count = generator.choice(COLD_WRITE_SECTOR_COUNTS if is_cold_write else SECTOR_COUNTS)
            is_random = generator.random() < (0.9 if region is COLD_REGION else 0.3)
            if is_random or next_sector + sector_count > region.stop:
                next_sector = generator.randint(region.start, region.stop - sector_count)
            self.start_request(export, operation, next_sector, sector_count, is_fua=generator.random() < 0.03)
            wait_for_replies(export)
            next_sector += sector_count

    def send_random_bursts(self, export, region, generator):
        """Each request of a burst has its own slice of `region`, so concurrent requests do not overlap."""
        while not self.stop_event.wait(generator.choice(BURST_INTERVALS_SECONDS)) and export.aio_is_ready():
            slice_length = len(region) // generator.choice(BURST_QUEUE_DEPTHS)
            is_write_only = generator.random() < 0.3
            for slice_start in region[::slice_length]:
                operation = "write" if is_write_only else select_operation(generator)
                sector_count = generator.choice([8, slice_length // 8, slice_length // 2, slice_length])
                sector = slice_start + generator.randint(0, slice_length - sector_count)
                self.start_request(export, operation, sector, sector_count, is_fua=generator.random() < 0.03)
            wait_for_replies(export)

    def start_request(self, export, operation, sector, sector_count, is_fua=False):
        """Records and returns a Request, whose error is "disconnected" until its reply arrives."""
        offset, byte_count = sector * SECTOR_SIZE, sector_count * SECTOR_SIZE
        flags = nbd.CMD_FLAG_FUA if is_fua else 0
        read_buffer = bytearray(byte_count if operation == "read" else 0)
        start_time = time.monotonic()
        request = Request("read", sector, (), start_time, start_time, "disconnected", is_fua)
        self.history.requests.append(request)

        def complete_request(error):
            request.end_time = time.monotonic()
            if not error.value:
                request.versions += tuple(decode_versions(self.disk_name, sector, read_buffer))
                request.error = ""
            elif error.value != errno.ENOTCONN:
                request.error = errno.errorcode[error.value]
            return 1  # Retires the command.

        if operation == "read":
            export.aio_pread(read_buffer, offset, complete_request)
        elif operation == "block_status":
            add_extents = functools.partial(add_zero_sectors, request, sector_count)
            export.aio_block_status(byte_count, offset, add_extents, complete_request)
        elif operation == "flush":
            request.operation = "flush"
            export.aio_flush(complete_request)
        elif operation == "write":
            version = next(self.version_counter)
            request.operation, request.versions = "write", (version,) * sector_count
            data = b"".join(encode_sector(self.disk_name, sector + index, version)
                            for index in range(sector_count))
            export.aio_pwrite(data, offset, complete_request, flags)
        else:
            request.operation, request.versions = "write", (ZERO_VERSION,) * sector_count
            getattr(export, f"aio_{operation}")(byte_count, offset, complete_request, flags)
        return request


class ProbingClient(ExportClient):
    """On a host without storage, each random connection soon waits for a flush or a miss. The additional one
    only has cache hits, so it shows whether that host still serves after a takeover."""

    requests_per_second = 100

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.futures.append(self.executor.submit(self.send_probes))

    def send_probes(self):
        while not self.stop_event.is_set():
            with contextlib.suppress(nbd.Error):
                export = connect_to_export({"nbd_uri": self.history.uri})
                while not self.stop_event.wait(0.02) and export.aio_is_ready():
                    self.start_request(export, "read", PROBE_SECTOR, 8)
                    wait_for_replies(export)
            self.stop_event.wait(0.1)
