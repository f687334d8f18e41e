"""Checks the contents of snapshots against the recorded writes of their disks.

The version of a sector is possible from the start of its write until the acknowledgement of the next write. A
snapshot is right if one instant between the start and the end of its command lies in that interval for every
sector of all its disks.
"""

import dataclasses
import math

from promise_check.model import (BASE_SECTOR_COUNT, BASE_VERSION, ZERO_VERSION, ExportHistory, Request,
                                 find_wrong_reads, get_effect_time)


@dataclasses.dataclass
class Snapshot:
    name: str
    start_time: float
    # When the client learned that the command had succeeded.
    end_time: float
    # The command may have reached the leader only during or after a takeover.
    may_be_delayed: bool = False
    # By disk name: the first contents that were read, as a list of (first sector, versions).
    contents: dict = dataclasses.field(default_factory=dict)


@dataclasses.dataclass(slots=True)
class OrderedWrite:
    request: Request
    # The earliest time at which a crash or a takeover may have discarded it.
    loss_time: float

    def is_certain_for(self, snapshot):
        latest_loss_time = snapshot.end_time if snapshot.may_be_delayed else snapshot.start_time
        return not self.request.error and self.loss_time > latest_loss_time


def list_ordered_writes(histories):
    writes = []
    for history in histories:
        requests = sorted(history.list_owner_requests(), key=get_effect_time)
        served = [request for request in requests if not request.error]
        last_time = max((request.start_time for request in served), default=-math.inf)
        flush_time = max((request.start_time for request in served if request.operation == "flush"),
                         default=-math.inf)
        for request in requests:
            if request.operation == "write":
                is_durable = history.is_released or request.is_fua or request.end_time < flush_time
                writes.append(OrderedWrite(request, math.inf if is_durable else last_time))
    return writes


class SectorIntervals:
    """By sector: a tuple of (version, first instant, last instant)."""

    def __init__(self, intervals=()):
        self.intervals = dict(intervals)

    def get_intervals(self, sector):
        initial_version = BASE_VERSION if sector < BASE_SECTOR_COUNT else ZERO_VERSION
        return self.intervals.get(sector) or ((initial_version, -math.inf, math.inf),)

    def apply_write(self, write, snapshot):
        request = write.request
        end_time = request.end_time if write.is_certain_for(snapshot) else math.inf
        for sector, version in enumerate(request.versions, request.sector):
            earlier = () if end_time < snapshot.start_time else tuple(
                (old_version, first, min(last, end_time))
                for old_version, first, last in self.get_intervals(sector))
            self.intervals[sector] = (*earlier, (version, request.start_time, math.inf))


class DiskTimeline:
    def __init__(self, histories):
        self.writes = list_ordered_writes(histories)
        # The writes before `index` have the same effect on every later snapshot, and are in `settled`.
        self.index = 0
        self.settled = SectorIntervals()

    def compute_intervals(self, snapshot):
        """Precondition: no earlier call had a snapshot with a later start time."""
        for write in self.writes[self.index:]:
            if write.request.end_time >= snapshot.start_time or (
                    snapshot.start_time <= write.loss_time < math.inf):
                break
            self.settled.apply_write(write, snapshot)
            self.index += 1
        intervals = SectorIntervals(self.settled.intervals)
        for write in self.writes[self.index:]:
            if write.request.start_time <= snapshot.end_time:
                intervals.apply_write(write, snapshot)
        return intervals


def find_snapshot_violation(snapshot, timelines):
    earliest, latest = (snapshot.start_time, "the command's start"), (snapshot.end_time, "the command's end")
    for disk_name, contents in snapshot.contents.items():
        sector_intervals = timelines[disk_name].compute_intervals(snapshot)
        for first_sector, versions in contents:
            for sector, version in enumerate(versions, first_sector):
                intervals = sector_intervals.get_intervals(sector)
                matches = [interval for interval in intervals if interval[0] == version]
                if not matches:
                    return "wrong_snapshot", (
                        f"{snapshot.name}/{disk_name}: time={snapshot.start_time:.4f}-{snapshot.end_time:.4f}"
                        f" sector={sector} version={version} expected={intervals}")
                first, last = min(match[1] for match in matches), max(match[2] for match in matches)
                if first > earliest[0]:
                    earliest = first, f"{disk_name} sector={sector} version={version}"
                if last < latest[0]:
                    latest = last, f"{disk_name} sector={sector} version={version}"
    if earliest[0] > latest[0]:
        return "torn_snapshot", f"{snapshot.name}: its instant is after {earliest} and before {latest}"
    return None


def find_snapshot_violations(snapshots, histories_by_disk):
    """Returns (kind, description) pairs."""
    timelines = {name: DiskTimeline(histories) for name, histories in histories_by_disk.items()}
    ordered = sorted(snapshots, key=lambda snapshot: snapshot.start_time)
    return list(filter(None, (find_snapshot_violation(snapshot, timelines) for snapshot in ordered)))


def simulate_power_failure(histories, start_time, end_time):
    """Returns the histories that a failure between the two times could have left."""
    truncated_histories = []
    has_successor = False
    for history in reversed(histories):
        requests = history.list_owner_requests()
        completed = [request for request in requests if request.end_time < start_time]
        interrupted = [dataclasses.replace(request, error="disconnected") for request in requests
                       if request.end_time >= start_time and request.start_time <= end_time]
        truncated_histories.append(dataclasses.replace(
            history, ownership_time=-math.inf, is_released=history.is_released and has_successor,
            requests=completed + interrupted))
        has_successor |= any(not request.error for request in completed)
    return truncated_histories[::-1]


def find_export_violations(export, histories_by_disk):
    """`export` is a Snapshot with the result of `disk export`, which may lack an owner's unflushed writes."""
    [(disk_name, contents)] = export.contents.items()
    reads = [Request("read", sector, versions, export.start_time, export.end_time)
             for sector, versions in contents]
    histories = simulate_power_failure(histories_by_disk[disk_name], export.start_time, export.end_time)
    histories.append(ExportHistory("", f"export of {disk_name}", export.start_time, requests=reads))
    return [("wrong_export", description) for _, description in find_wrong_reads(histories)
            if description.startswith(histories[-1].uri)]


def describe_difference(contents, expected_contents):
    """Returns None if they are equal."""
    for (first_sector, versions), (_, expected_versions) in zip(contents, expected_contents, strict=True):
        for index, (version, expected) in enumerate(zip(versions, expected_versions, strict=True)):
            if version != expected:
                return f"sector={first_sector + index} version={version} expected={expected}"
    return None
