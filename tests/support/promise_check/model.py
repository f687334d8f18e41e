"""Checks the recorded requests of one disk against P1-P4."""

import dataclasses
import math

# Versions of a sector. A write has a positive version, unique within its disk.
ZERO_VERSION = 0
BASE_VERSION = -1
CORRUPT_VERSION = -2
BASE_SECTOR_COUNT = 3001


@dataclasses.dataclass(slots=True)
class Request:
    operation: str  # "read", "write" or "flush". A discard is a write of ZERO_VERSION.
    sector: int
    versions: tuple  # One for each sector. None in a read that says nothing about that sector.
    start_time: float
    end_time: float = math.inf
    error: str = ""  # Empty, an errno name, or "disconnected".
    is_fua: bool = False

    def __str__(self):
        return (f"{self.operation} sector={self.sector} sector_count={len(self.versions)} "
                f"time={self.start_time:.4f}-{self.end_time:.4f}")


@dataclasses.dataclass
class ExportHistory:
    """The requests to one export. Requests that overlap in time do not overlap in sectors."""

    host: str
    uri: str
    # Reads that started earlier may have been served by the incoming export.
    ownership_time: float = math.inf
    # Neither a takeover nor a host failure ended the ownership, so no acknowledged write may be lost.
    is_released: bool = False
    requests: list = dataclasses.field(default_factory=list)
    # Its own host was killed, frozen or restarted during the ownership.
    has_host_fault: bool = False
    # The ownership ended without a command or a fault that can end it.
    is_dropped: bool = False

    def compute_ownership_time(self):
        """An acknowledged write shows the ownership before the controller does."""
        return min([self.ownership_time] + [request.end_time for request in self.requests
                                            if request.operation == "write" and not request.error])

    def list_owner_requests(self):
        """Returns the writes that may have taken effect, and the other requests served as the owner."""
        ownership_time = self.compute_ownership_time()
        return [request for request in self.requests if request.start_time >= ownership_time
                or (request.operation == "write" and request.error != "EPERM")]


class DiskModel:
    def __init__(self):
        # By sector: the versions that a read may return.
        self.readable = {}
        # By sector: the other versions that a read may return after the unflushed writes are lost.
        self.recoverable = {}

    def get_readable(self, sector):
        return self.readable.get(sector) or {BASE_VERSION if sector < BASE_SECTOR_COUNT else ZERO_VERSION}

    def apply_write(self, request):
        for sector, version in enumerate(request.versions, request.sector):
            previous = self.get_readable(sector)
            self.readable[sector] = previous | {version} if request.error else {version}
            if request.is_fua and not request.error:
                self.recoverable.pop(sector, None)
            else:
                self.recoverable.setdefault(sector, set()).update(previous)

    def apply_read(self, request):
        """Returns a description of the first wrong sector, or None."""
        violation = None
        for sector, version in enumerate(request.versions, request.sector):
            if version is None:
                continue
            if version not in (expected := self.get_readable(sector)):
                violation = violation or f"sector={sector} version={version} expected={sorted(expected)}"
            self.readable[sector] = {version}
        return violation

    def end_ownership(self, is_released):
        if not is_released:
            for sector, versions in self.recoverable.items():
                self.readable[sector] = self.readable[sector] | versions
        self.recoverable.clear()


def get_effect_time(request):
    """A flush covers the writes that completed before it started, on any connection."""
    return request.start_time if request.operation == "flush" else request.end_time


def find_wrong_reads(histories):
    model = DiskModel()
    for history in histories:
        for request in sorted(history.list_owner_requests(), key=get_effect_time):
            if request.operation == "write":
                model.apply_write(request)
            elif request.error:
                continue
            elif request.operation == "flush":
                model.recoverable.clear()
            elif violation := model.apply_read(request):
                yield "wrong_read", f"{history.uri}: {request}: {violation}"
        model.end_ownership(history.is_released)


def find_concurrent_owners(histories):
    successor_time = math.inf
    for history in reversed(histories):
        served = [request for request in history.list_owner_requests() if not request.error]
        for request in served:
            if request.start_time > successor_time:
                yield "two_owners", f"{history.uri}: {request}: successor_time={successor_time:.4f}"
        successor_time = min([successor_time] + [request.end_time for request in served])


def find_invalid_responses(histories):
    for history in histories:
        ownership_time = history.compute_ownership_time()
        for request in history.requests:
            is_incoming_write = request.operation == "write" and request.start_time < ownership_time
            if request.error not in ("", "disconnected") + ("EPERM",) * is_incoming_write:
                yield "io_error", f"{history.uri}: {request}: {request.error}"
            elif request.operation == "read" and CORRUPT_VERSION in request.versions:
                yield "corrupt_read", f"{history.uri}: {request}"


def find_disconnections(histories):
    """An owner closes a connection only when its ownership or its process ends."""
    for history in histories:
        if history.is_dropped:
            yield "disconnection", f"{history.uri}: the export ended without a cause"
        if history.has_host_fault:
            continue
        ownership_time = history.compute_ownership_time()
        last_time = max((request.start_time for request in history.requests if not request.error), default=0)
        for request in history.requests:
            if request.error == "disconnected" and ownership_time <= request.start_time and (
                    request.end_time < last_time):
                yield "disconnection", f"{history.uri}: {request}: a later request was served"


def find_violations(histories):
    """Returns (kind, description) pairs. `histories` is in the order in which the exports could be owners."""
    return [*find_wrong_reads(histories), *find_concurrent_owners(histories),
            *find_invalid_responses(histories), *find_disconnections(histories)]


def find_exceeded_limits(histories, write_iops):
    """Each pause and each snapshot releases the delayed replies, so the bound is 1.5 times the limit."""
    for history in histories:
        writes = [request for request in history.requests
                  if request.operation == "write" and not request.error]
        if writes:
            seconds = max(write.end_time for write in writes) - min(write.start_time for write in writes)
            if len(writes) > 1.5 * write_iops * seconds + 25:
                yield "exceeded_limit", f"{history.uri}: write_count={len(writes)} seconds={seconds:.2f}"
