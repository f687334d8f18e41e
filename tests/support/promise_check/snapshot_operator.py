"""Takes, exports, clones and deletes the snapshots of a group of disks, while another thread moves them."""

import contextlib
import dataclasses
import itertools
import os
import pickle
import shutil
import time

import nbd

from harness.nbd_client import connect_to_export
from harness.polling import wait_until
from harness.programs import run_program
from promise_check.client import (BURST_REGION, COLD_REGION, REGIONS, SECTOR_SIZE, ProbingClient,
                                  decode_versions, wait_for_replies)
from promise_check.commands import run_until_outcome
from promise_check.disk_operator import HOSTS
from promise_check.model import ExportHistory, Request, find_violations
from promise_check.snapshot_model import (Snapshot, describe_difference, find_export_violations,
                                          find_snapshot_violations)

ALL_REGIONS = [*REGIONS, BURST_REGION, COLD_REGION]
MAX_SNAPSHOT_COUNT = 6
MAX_CLONE_COUNT = 2
# Each one needs a replay of its disk's requests.
MAX_DISK_EXPORT_COUNT = 3
# The CLI finds a new leader within this time after the end of a fault.
LEADER_SEARCH_SECONDS = 10


def read_contents(path, disk_name):
    """Returns (first sector, versions) for each region of a raw file."""
    with path.open("rb") as file:
        return [(region.start, tuple(decode_versions(
            disk_name, region.start,
            os.pread(file.fileno(), len(region) * SECTOR_SIZE, region.start * SECTOR_SIZE))))
            for region in ALL_REGIONS]


def make_replacement_history(name, contents, start_time):
    """To the model, a revert or the creation of a clone is an owner that writes every sector."""
    end_time = time.monotonic()
    writes = [Request("write", sector, versions, start_time, end_time) for sector, versions in contents]
    return ExportHistory("", name, start_time, is_released=True, requests=writes)


class Clone:
    """Each visit reads all of it and writes to it. It often stays attached, so merges meet its host."""

    def __init__(self, name, origin, history):
        self.name = name
        # The DiskOperator whose name and versions its sectors have.
        self.origin = origin
        self.histories = [history]

    def visit_export(self, host, uri, seed):
        """Returns whether every sector was read."""
        if self.histories[-1].uri != uri:
            self.histories.append(ExportHistory(host, uri, time.monotonic(), has_host_fault=True))
        client = ProbingClient(self.origin.name, self.histories[-1], self.origin.version_counter, seed, False)
        time.sleep(0.15)
        client.stop()
        with contextlib.suppress(nbd.Error):
            export = connect_to_export({"nbd_uri": uri})
            for region in ALL_REGIONS:
                request = client.start_request(export, "read", region.start, len(region))
                wait_for_replies(export)
            return not request.error
        return False


@dataclasses.dataclass
class ListedSnapshot:
    record: Snapshot
    # By disk name: the DiskOperator whose name its sectors have.
    origins: dict


class SnapshotOperator:
    def __init__(self, cluster, disks, vm_name, generator, recovery_times, counts):
        """`disks` are DiskOperators. vm_name is None for a standalone disk."""
        self.cluster = cluster
        self.disks = disks
        self.vm_name = vm_name
        self.generator = generator
        self.recovery_times = recovery_times
        self.counts = counts
        self.prefix = vm_name or disks[0].name
        self.directory = cluster.directory / "data" / f"exports-{self.prefix}"
        self.directory.mkdir()
        self.name_counter = itertools.count()
        self.records = []
        self.disk_exports = []
        # In the order of creation.
        self.snapshots = []
        self.clones = []
        self.deleted_clones = []
        self.violations = []

    def run_command(self, *arguments):
        return run_until_outcome(self.cluster, self.counts, *arguments)

    def run_on_snapshot(self, *arguments, accepted_code=None):
        """Precondition: all that `arguments` name exists. Returns whether the command has succeeded."""
        code = self.run_command(*arguments)
        if code in {"not_found", "already_exists", "data_loss"} - {accepted_code}:
            self.violations.append(("wrong_answer", f"{arguments} returned {code}"))
        return not code

    def create_snapshot(self):
        if len(self.snapshots) >= MAX_SNAPSHOT_COUNT:
            return self.delete_snapshot()
        disk = self.generator.choice(self.disks)
        origins, source = {disk.name: disk}, ("--disk", disk.name)
        if self.clones and self.generator.random() < 0.15:
            clone = self.generator.choice(self.clones)
            origins, source = {clone.name: clone.origin}, ("--disk", clone.name)
        elif self.vm_name and self.generator.random() < 0.8:
            origins, source = {disk.name: disk for disk in self.disks}, ("--vm", self.vm_name)
        name, start_time = f"{self.prefix}-snapshot-{next(self.name_counter)}", time.monotonic()
        if self.run_on_snapshot("snapshot", "create", name, *source):
            may_be_delayed = any(end_time > start_time - LEADER_SEARCH_SECONDS
                                 for node, end_time in self.recovery_times.items() if "host" not in node)
            may_be_delayed |= disk.may_follow_takeover(start_time)
            self.records.append(Snapshot(name, start_time, time.monotonic(), may_be_delayed))
            self.snapshots.append(ListedSnapshot(self.records[-1], origins))
            for disk_name in origins:
                self.export_snapshot(self.snapshots[-1], disk_name)
        return None

    def get_export_path(self, snapshot, disk_name):
        return self.directory / f"{snapshot.record.name}.{disk_name}.raw"

    def compare_file(self, snapshot, disk_name, path, method):
        """The first contents are judged at the end. All later ones must equal them."""
        contents = read_contents(path, snapshot.origins[disk_name].name)
        expected = snapshot.record.contents.setdefault(disk_name, contents)
        if difference := describe_difference(contents, expected):
            self.violations.append(
                ("changed_snapshot", f"{snapshot.record.name}/{disk_name}: {method}: {difference}"))

    def export_snapshot(self, snapshot, disk_name):
        path = self.get_export_path(snapshot, disk_name)
        is_exported = self.run_on_snapshot("snapshot", "export", f"{snapshot.record.name}/{disk_name}", path,
                                           "--force")
        if is_exported:
            self.compare_file(snapshot, disk_name, path, "export")
        return is_exported

    def list_exported_snapshots(self, disk_name):
        return [snapshot for snapshot in list(self.snapshots) if disk_name in snapshot.record.contents]

    def select_snapshot(self):
        snapshot = self.generator.choice(self.snapshots)
        return snapshot, self.generator.choice(list(snapshot.origins))

    def export_any_snapshot(self):
        self.export_snapshot(*self.select_snapshot())

    def export_changes(self):
        disk_name = self.select_snapshot()[1]
        snapshots = self.list_exported_snapshots(disk_name)
        if len(snapshots) < 2:
            return
        earlier, later = sorted(self.generator.sample(snapshots, 2), key=lambda item: item.record.start_time)
        changes_path, whole_path = self.directory / "changes.qcow2", self.directory / "whole.raw"
        if self.run_on_snapshot("snapshot", "export", f"{later.record.name}/{disk_name}", changes_path,
                                "--force", "--since", f"{earlier.record.name}/{disk_name}"):
            run_program("qemu-img", "rebase", "-u", "-b", self.get_export_path(earlier, disk_name),
                        "-F", "raw", changes_path)
            run_program("qemu-img", "convert", "-O", "raw", changes_path, whole_path)
            self.compare_file(later, disk_name, whole_path, f"export since {earlier.record.name}")

    def export_disk(self):
        """It fails if storage receives a write meanwhile, and with not_found after a revert."""
        name, path = self.generator.choice(self.disks).name, self.directory / "disk.raw"
        start_time = time.monotonic()
        if len(self.disk_exports) < MAX_DISK_EXPORT_COUNT and self.run_on_snapshot(
                "disk", "export", name, path, "--force", accepted_code="not_found"):
            self.disk_exports.append(Snapshot("export", start_time, time.monotonic(),
                                              contents={name: read_contents(path, name)}))

    def delete_snapshot(self):
        snapshot = self.select_snapshot()[0]
        if self.run_on_snapshot("snapshot", "delete", snapshot.record.name):
            self.snapshots.remove(snapshot)
            for disk_name in snapshot.origins:
                self.get_export_path(snapshot, disk_name).unlink(missing_ok=True)

    def create_clone(self):
        snapshot, disk_name = self.select_snapshot()
        if len(self.clones) >= MAX_CLONE_COUNT:
            self.delete_clone(self.generator.choice(self.clones))
        elif contents := snapshot.record.contents.get(disk_name):
            name = f"{self.prefix}-clone-{next(self.name_counter)}"
            source, start_time = f"{snapshot.record.name}/{disk_name}", time.monotonic()
            if self.run_on_snapshot("disk", "create", name, "--snapshot", source):
                history = make_replacement_history(source, contents, start_time)
                self.clones.append(Clone(name, snapshot.origins[disk_name], history))
                self.visit_clone(self.clones[-1])

    def visit_clone(self, clone):
        """Returns whether every sector was read."""
        owner = self.cluster.wait_for_success("disk", "show", clone.name)["owner"]
        if not (owner and owner["nbd_uri"]) or self.generator.random() < 0.2:
            host = self.generator.choice(HOSTS)
            owner = self.cluster.run_json("disk", "attach", clone.name, "--host", host, "--takeover",
                                          exit_code=None) | {"host": host}
        is_read = "error" not in owner and clone.visit_export(owner["host"], owner["nbd_uri"],
                                                              self.generator.random())
        self.counts["clone_read"] += is_read
        if self.generator.random() < 0.3:
            self.detach_clone(clone)
        return is_read

    def detach_clone(self, clone):
        """It does not wait for a pending detachment, which the next visit may have to supersede."""
        document = self.cluster.run_json("disk", "detach", clone.name, "--takeover", exit_code=None)
        return "error" not in document

    def delete_clone(self, clone):
        if self.visit_clone(clone) and self.detach_clone(clone) and self.run_on_snapshot(
                "disk", "delete", clone.name):
            self.clones.remove(clone)
            self.deleted_clones.append(clone)

    def visit_any_clone(self):
        if self.clones:
            self.visit_clone(self.generator.choice(self.clones))

    def flatten_disk(self):
        """A flattening waits for a crashed host's clone, which only this thread attaches again."""
        name = self.generator.choice(self.disks + self.clones * 3).name
        with self.cluster.start_process("--json", "disk", "flatten", name) as process:
            while process.poll() is None:
                self.visit_any_clone()
                time.sleep(0.2)
        self.counts["failed_disk_flatten" if process.returncode else "disk_flatten"] += 1

    def compare_list(self):
        document = self.cluster.run_json("snapshot", "list", exit_code=None)
        if "error" not in document:
            names = {item["name"] for item in document["snapshots"] if item["name"].startswith(self.prefix)}
            if names != (expected := {snapshot.record.name for snapshot in self.snapshots}):
                self.violations.append(("wrong_answer", f"snapshots={names} expected={expected}"))

    def run_step(self):
        weights = {self.create_snapshot: 8, self.export_any_snapshot: 2, self.export_changes: 3,
                   self.delete_snapshot: 2, self.create_clone: 3, self.visit_any_clone: 2,
                   self.flatten_disk: 1, self.compare_list: 1, self.export_disk: 2}
        [step] = self.generator.choices(list(weights), weights.values())
        (step if self.snapshots else self.create_snapshot)()

    def check_and_delete_all(self):
        """After the faults. The clones outlast the snapshots."""
        self.compare_list()
        for snapshot in self.snapshots:
            for disk_name in snapshot.origins:
                wait_until(lambda: self.export_snapshot(snapshot, disk_name) or self.violations,
                           f"{snapshot.record.name}/{disk_name} is exported")
        wait_until(lambda: not self.snapshots or self.delete_snapshot() or self.violations,
                   f"the snapshots of {self.prefix} are deleted")
        wait_until(lambda: not self.clones or self.delete_clone(self.clones[0]) or self.violations,
                   f"the clones of {self.prefix} are deleted")
        self.compare_list()
        shutil.rmtree(self.directory)

    def find_violations(self):
        """Precondition: every client is stopped."""
        histories = {clone.name: clone.histories for clone in self.clones + self.deleted_clones}
        histories |= {disk.name: disk.list_complete_histories() for disk in self.disks}
        violations = self.violations + find_snapshot_violations(self.records, histories)
        for export in self.disk_exports:
            violations += find_export_violations(export, histories)
        for disk_histories in histories.values():
            violations += find_violations(disk_histories)
            self.counts.update(request.operation for history in disk_histories
                               for request in history.list_owner_requests() if not request.error)
        self.counts["judged_snapshot"] = sum(bool(record.contents) for record in self.records)
        if violations:
            path = self.cluster.directory / "logs" / f"{self.prefix}.pickle"
            path.write_bytes(pickle.dumps((self.records, self.disk_exports, histories)))
        return violations
