"""Moves and reverts a standalone disk or a VM, while a SnapshotOperator works on the same disks."""

import collections
import math
import random
import threading
import time
import types
from concurrent.futures import ThreadPoolExecutor

from harness.polling import wait_until
from promise_check.client import ProbingClient
from promise_check.commands import run_until_outcome
from promise_check.disk_operator import HOSTS, DiskOperator
from promise_check.faults import log_event
from promise_check.model import find_exceeded_limits
from promise_check.site_faults import get_daemon_key
from promise_check.snapshot_operator import SnapshotOperator, make_replacement_history

# The clients offer about four times as many.
WRITE_IOPS_LIMIT = 40
# A command can overtake one that was started this much earlier.
COMMAND_REORDERING_SECONDS = 1
PENDING_TAKEOVER_SECONDS = 60


class RevertibleDisk(DiskOperator):
    """A restart of a host's daemon may close connections, but permits no loss."""

    # A raw export of a larger disk exceeds the maximum file size of ext4.
    sizes = ("33G", "100G")
    client_class = ProbingClient
    # A disk with an incoming export gets no snapshot.
    incoming_share = 0.15

    def __init__(self, *arguments):
        super().__init__(*arguments)
        # The start of each takeover, and the latest time of its effect.
        self.takeover_intervals = []

    def attach_disk(self, host, *arguments):
        interval = [time.monotonic(), math.inf]
        if "--takeover" in arguments:
            self.takeover_intervals.append(interval)
        super().attach_disk(host, *arguments)
        interval[1] = time.monotonic() + PENDING_TAKEOVER_SECONDS * (host in self.pending_takeover_hosts)

    def may_follow_takeover(self, start_time):
        """Returns whether a command may have reached the leader during a takeover, and waited for it."""
        return any(first < start_time + COMMAND_REORDERING_SECONDS and start_time < last
                   for first, last in self.takeover_intervals)

    def had_daemon_restart(self, host, start_time):
        return self.had_fault(get_daemon_key(host), start_time)

    def judge_end_of_ownership(self, next_host):
        self.pending_takeover_hosts.update(host for host, start_time in self.takeover_times.items()
                                           if self.had_daemon_restart(host, start_time))
        super().judge_end_of_ownership(next_host)
        history = self.owner.history
        history.has_host_fault |= self.had_daemon_restart(history.host, history.ownership_time)

    def record_revert(self, name, contents, start_time):
        event = threading.Event()
        history = make_replacement_history(name, contents, start_time)
        self.clients.append(types.SimpleNamespace(history=history, stop_event=event, stop=event.set))


class VmDisk(RevertibleDisk):
    """Drains and restarts move it without a command of this operator."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        # None after the VM's deletion.
        self.vm_name = None
        # That of the VM before the controller named the owner.
        self.restart_count = 0
        # Only a fault of a host since then explains a restart.
        self.previous_ownership_time = time.monotonic()

    def read_restart_count(self):
        return self.cluster.wait_for_success("vm", "show", self.vm_name)["restart_count"]

    def judge_end_of_ownership(self, next_host):
        """next_host is None after a stop."""
        if not self.vm_name:
            return super().judge_end_of_ownership(next_host)
        history = self.owner.history
        is_restarted = self.read_restart_count() != self.restart_count
        has_fault = self.had_fault(history.host, history.ownership_time)
        history.is_released = not (has_fault and (is_restarted or next_host is None))
        history.has_host_fault = has_fault or self.had_daemon_restart(history.host, history.ownership_time)
        history.is_dropped = is_restarted and not any(self.had_fault(host, self.previous_ownership_time)
                                                      for host in HOSTS)
        self.previous_ownership_time = history.ownership_time
        return None

    def follow_vm(self):
        restart_count = self.read_restart_count()
        owner = self.cluster.wait_for_success("disk", "show", self.name)["owner"]
        if owner and owner["nbd_uri"] not in ("", self.owner and self.owner.history.uri):
            log_event(self.cluster, f"{self.name} has the owner {owner}, restart_count={restart_count}")
            if self.owner:
                self.judge_end_of_ownership(owner["host"])
            self.set_owner(self.start_client(owner["host"], owner["nbd_uri"]))
            self.restart_count = restart_count

    def record_stop(self):
        if self.owner:
            self.judge_end_of_ownership(None)
            self.set_owner(None)


class GroupOperator:
    """A subclass has run_step, which moves the disks, and release_disks, which leaves them standalone."""

    def __init__(self, cluster, disks, vm_name, generator):
        self.cluster = cluster
        self.disks = disks
        self.generator = generator
        self.counts = collections.Counter()
        self.snapshots = SnapshotOperator(cluster, disks, vm_name, random.Random(generator.random()),
                                          disks[0].recovery_times, collections.Counter())

    def run_command(self, *arguments):
        return run_until_outcome(self.cluster, self.counts, *arguments)

    def revert_disk(self, disk):
        """The other thread may delete the snapshot meanwhile."""
        if snapshots := self.snapshots.list_exported_snapshots(disk.name):
            record, start_time = self.generator.choice(snapshots).record, time.monotonic()
            if not self.run_command("disk", "revert", disk.name, "--snapshot", f"{record.name}/{disk.name}"):
                disk.record_revert(record.name, record.contents[disk.name], start_time)

    def take_snapshots_until(self, faults_ended):
        while not faults_ended.wait(self.snapshots.generator.uniform(0, 0.3)):
            self.snapshots.run_step()
        self.snapshots.check_and_delete_all()

    def wait_for_merges(self, disk):
        """After a violation, snapshots may remain."""
        wait_until(lambda: self.snapshots.violations
                   or self.cluster.wait_for_success("disk", "show", disk.name)["layer_count"] <= 1,
                   f"the layers of {disk.name} are merged")

    def find_violations(self):
        return self.snapshots.find_violations()

    def run_until(self, faults_ended):
        """Returns the violations, and the counts of commands and served requests."""
        try:
            with ThreadPoolExecutor(1) as executor:
                future = executor.submit(self.take_snapshots_until, faults_ended)
                while not future.done():
                    self.run_step()
                future.result()
            self.release_disks()
            for disk in self.disks:
                wait_until(disk.try_final_transfer, f"{disk.name} completes a transfer")
                self.wait_for_merges(disk)
                disk.check_disk()
        finally:
            for disk in self.disks:
                disk.stop_clients()
        violations = self.find_violations()
        return violations, sum((disk.counts for disk in self.disks), self.counts + self.snapshots.counts)


class StandaloneOperator(GroupOperator):
    def __init__(self, cluster, name, generator, recovery_times, has_bursts=False):
        disk = RevertibleDisk(cluster, name, random.Random(generator.random()), recovery_times, has_bursts)
        super().__init__(cluster, [disk], None, generator)

    def run_step(self):
        [disk] = self.disks
        if disk.owner and self.generator.random() < 0.1 and disk.detach_disk():
            disk.update_owner()
            self.revert_disk(disk)
        disk.run_step()
        # An export that lasts gives the snapshots unflushed writes.
        time.sleep(self.generator.uniform(0, 1))

    def release_disks(self):
        pass


class LimitedDiskOperator(StandaloneOperator):
    """One limit is constant and binding. Another changes, and only its value is checked."""

    def __init__(self, cluster, name, generator, recovery_times):
        super().__init__(cluster, name, generator, recovery_times)
        self.limits = cluster.run_json("disk", "limit", name, "--write-iops", WRITE_IOPS_LIMIT)["limits"]
        self.violations = []

    def read_limits(self):
        return self.cluster.wait_for_success("disk", "show", self.disks[0].name)["limits"]

    def run_step(self):
        super().run_step()
        if self.generator.random() < 0.3:
            read_iops = self.generator.randint(100, 10_000)
            if not self.run_command("disk", "limit", self.disks[0].name, "--read-iops", read_iops):
                self.limits["read_iops"] = read_iops
            if (limits := self.read_limits()) != self.limits:
                self.violations.append(("wrong_answer", f"limits={limits} expected={self.limits}"))

    def find_violations(self):
        histories = self.disks[0].list_complete_histories()
        return [*super().find_violations(), *self.violations,
                *find_exceeded_limits(histories, WRITE_IOPS_LIMIT)]


class VmOperator(GroupOperator):
    """The QEMU guest finds no boot code, so only the recording clients write to its two disks."""

    def __init__(self, cluster, name, generator, recovery_times):
        disks = [VmDisk(cluster, f"{name}-disk-{index}", random.Random(generator.random()), recovery_times)
                 for index in range(2)]
        super().__init__(cluster, disks, name, generator)
        self.name = name
        self.is_started = True
        cluster.run_json("vm", "create", name, "--driver", "qemu", "--memory", "16M",
                         "--disk", *(disk.name for disk in disks))
        for disk in disks:
            disk.vm_name = name

    def stop_vm(self):
        """Returns whether it has stopped."""
        if self.is_started and not self.run_command("vm", "stop", self.name):
            self.is_started = False
            for disk in self.disks:
                disk.record_stop()
        return not self.is_started

    def run_step(self):
        if not self.is_started:
            self.is_started = not self.run_command("vm", "start", self.name)
        for disk in self.disks:
            disk.follow_vm()
        time.sleep(0.2)
        choice = self.generator.random()
        if choice < 0.03 and self.stop_vm():
            for disk in self.generator.sample(self.disks, self.generator.randint(1, len(self.disks))):
                self.revert_disk(disk)
        elif choice > 0.93:
            self.run_command("vm", "migrate", self.name, "--converge-timeout", "5s")

    def release_disks(self):
        self.counts["vm_restart"] = self.disks[0].read_restart_count()
        wait_until(self.stop_vm, f"{self.name} has stopped")
        self.cluster.wait_for_success("vm", "delete", self.name)
        for disk in self.disks:
            disk.vm_name = None
