"""Sends random requests to one export on several connections, and records them."""

import contextlib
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


def read_zero_sectors(export, byte_count, offset):
    """Returns ZERO_VERSION for each sector that block status reports as zero, and None for the others."""
    versions = []

    def add_extents(_context, _offset, entries, _error):
        for length, flags in zip(entries[::2], entries[1::2]):
            version = ZERO_VERSION if flags & nbd.STATE_ZERO else None
            versions.extend([version] * (min(length, byte_count) // SECTOR_SIZE))
        return 0

    export.block_status(byte_count, offset, add_extents)
    return tuple(versions[:byte_count // SECTOR_SIZE])


class ExportClient:
    """Runs until it is stopped, whoever owns the disk. Like QEMU, it reconnects silently."""

    def __init__(self, disk_name, history, version_counter, seed):
        self.disk_name = disk_name
        self.history = history
        self.version_counter = version_counter
        self.stop_event = threading.Event()
        self.executor = ThreadPoolExecutor(len(REGIONS))
        self.futures = [self.executor.submit(self.run_connection, region, random.Random(f"{seed} {region}"))
                        for region in REGIONS]

    def stop(self):
        self.stop_event.set()
        for future in self.futures:
            future.result(timeout=300)
        self.executor.shutdown()

    def read_all_regions(self):
        """Precondition: the client is stopped."""
        export = connect_to_export({"nbd_uri": self.history.uri})
        for region in REGIONS:
            assert self.send_request(export, "read", region.start, len(region)) == ""

    def run_connection(self, region, generator):
        while not self.stop_event.is_set():
            with contextlib.suppress(nbd.Error):
                self.send_random_requests(connect_to_export({"nbd_uri": self.history.uri}), region, generator)
            self.stop_event.wait(0.1)

    def send_random_requests(self, export, region, generator):
        next_sector = region.start
        while not self.stop_event.wait(generator.expovariate(500)):
            [operation] = generator.choices(list(OPERATION_WEIGHTS), OPERATION_WEIGHTS.values())
            sector_count = generator.choice(SECTOR_COUNTS)
            if generator.random() < 0.3 or next_sector + sector_count > region.stop:
                next_sector = generator.randint(region.start, region.stop - sector_count)
            is_fua = generator.random() < 0.03
            if self.send_request(export, operation, next_sector, sector_count, is_fua) == "disconnected":
                return
            next_sector += sector_count

    def send_request(self, export, operation, sector, sector_count, is_fua=False):
        """Returns Request.error."""
        offset, byte_count = sector * SECTOR_SIZE, sector_count * SECTOR_SIZE
        flags = nbd.CMD_FLAG_FUA if is_fua else 0
        request = Request("read", sector, (), time.monotonic(), is_fua=is_fua)
        try:
            if operation == "read":
                data = export.pread(byte_count, offset)
                request.versions = tuple(decode_versions(self.disk_name, sector, data))
            elif operation == "block_status":
                request.versions = read_zero_sectors(export, byte_count, offset)
            elif operation == "flush":
                request.operation = "flush"
                export.flush()
            elif operation == "write":
                version = next(self.version_counter)
                request.operation, request.versions = "write", (version,) * sector_count
                export.pwrite(b"".join(encode_sector(self.disk_name, sector + index, version)
                                       for index in range(sector_count)), offset, flags)
            else:
                request.operation, request.versions = "write", (ZERO_VERSION,) * sector_count
                getattr(export, operation)(byte_count, offset, flags)
        except nbd.Error as error:
            request.error = error.errno if export.aio_is_ready() else "disconnected"
        request.end_time = time.monotonic()
        self.history.requests.append(request)
        return request.error
