"""Moves one disk between hosts with random commands, and keeps a client on each of its exports."""

import collections
import itertools
import math
import pickle
import time

from harness.cluster import LONG_HANDOFF_LIMITS
from harness.polling import wait_until
from promise_check.client import ExportClient
from promise_check.faults import log_event
from promise_check.model import ExportHistory, find_violations

HOSTS = ("host-0", "host-1", "host-2")
# The clients of this many former owners keep sending requests.
MAX_STALE_CLIENT_COUNT = 2
# The controller may still name an export for this long after its host has restarted.
STALE_OWNER_SECONDS = 5


class DiskOperator:
    sizes = ("33G", "16T")
    client_class = ExportClient
    incoming_share = 0.6

    def __init__(self, cluster, name, generator, recovery_times, has_bursts=False):
        self.cluster = cluster
        self.name = name
        self.generator = generator
        self.recovery_times = recovery_times
        self.has_bursts = has_bursts
        self.version_counter = itertools.count(1)
        self.clients = []
        self.owner = None
        self.stale_clients = collections.deque()
        # By host: when a takeover was sent that has succeeded, or that may do so although its command failed.
        self.takeover_times = {}
        # The hosts whose takeover was reported as pending, and may have ended the owner without an export.
        self.pending_takeover_hosts = set()
        # The destinations of the current owner's transfers.
        self.transfer_hosts = set()
        self.is_detach_requested = False
        self.counts = collections.Counter()
        cluster.run_json("disk", "create", name, "--size", generator.choice(self.sizes), "--base", "base")

    def run_command(self, verb, *arguments):
        """Returns the JSON document, or None after a failure."""
        log_event(self.cluster, f"{self.name} {verb} {arguments}")
        document = self.cluster.run_json("disk", verb, self.name, *arguments, exit_code=None)
        result = {key: document[key] for key in ("error", "nbd_uri", "epoch") if document.get(key)}
        log_event(self.cluster, f"{self.name} {verb} returned {result}")
        kind = next((mode for mode in ("takeover", "incoming") if f"--{mode}" in arguments), verb)
        self.counts[f"failed_{kind}" if "error" in document else kind] += 1
        if kind == "takeover" and document.get("error", {}).get("code") == "pending":
            self.pending_takeover_hosts.add(arguments[arguments.index("--host") + 1])
        return None if "error" in document else document

    def start_client(self, host, uri):
        self.clients.append(self.client_class(self.name, ExportHistory(host, uri), self.version_counter,
                                              self.generator.random(), self.has_bursts))
        return self.clients[-1]

    def set_owner(self, client):
        if self.owner:
            self.stale_clients.append(self.owner)
        self.owner = client
        self.transfer_hosts.clear()
        self.is_detach_requested = False
        if client:
            client.history.ownership_time = time.monotonic()
            self.takeover_times.pop(client.history.host, None)
            self.pending_takeover_hosts.discard(client.history.host)
        while len(self.stale_clients) > MAX_STALE_CLIENT_COUNT:
            self.stale_clients.popleft().stop()

    def had_fault(self, host, start_time):
        return self.recovery_times.get(host, 0) > start_time - STALE_OWNER_SECONDS

    def judge_end_of_ownership(self, next_host):
        """next_host is None if no export has followed the current owner's."""
        history = self.owner.history
        history.has_host_fault = self.had_fault(history.host, history.ownership_time)
        # A takeover or a transfer has no export if its host has failed since.
        if next_host is None:
            is_taken_over = any(self.had_fault(*takeover) for takeover in self.takeover_times.items())
            is_handed_off = any(self.had_fault(host, history.ownership_time) for host in self.transfer_hosts)
        else:
            is_taken_over = next_host in self.takeover_times
            is_handed_off = next_host in self.transfer_hosts
        # A pending takeover may complete unobserved, and its host may then be the source of a transfer.
        is_taken_over |= bool(self.pending_takeover_hosts)
        is_lost = history.has_host_fault and not (next_host and is_handed_off)
        history.is_released |= not is_taken_over and not is_lost
        history.is_dropped = not (is_taken_over or is_handed_off or is_lost or self.is_detach_requested)

    def update_owner(self, incoming=None):
        """Adopts the owner that the controller names. Stops the client `incoming` unless it is that owner."""
        owner = self.cluster.wait_for_success("disk", "show", self.name)["owner"]
        uri = owner["nbd_uri"] if owner else ""
        if uri != (self.owner.history.uri if self.owner else ""):
            log_event(self.cluster, f"{self.name} has the owner {owner}")
            if self.owner:
                self.judge_end_of_ownership(owner["host"] if uri else None)
            if incoming and uri == incoming.history.uri:
                self.set_owner(incoming)
            else:
                self.set_owner(self.start_client(owner["host"], uri) if uri else None)
        if incoming and incoming is not self.owner:
            incoming.stop()

    def attach_disk(self, host, *arguments):
        if "--takeover" in arguments:
            self.takeover_times[host] = time.monotonic()
        self.run_command("attach", "--host", host, *arguments)

    def detach_disk(self):
        self.is_detach_requested = True
        return self.run_command("detach")

    def transfer_disk(self, host, *arguments):
        self.transfer_hosts.add(host)
        if migration := self.run_command("transfer", "--to", host, *arguments):
            self.owner.history.is_released |= migration["source_host"] == self.owner.history.host
        return migration

    def select_other_host(self):
        owner_host = self.owner and self.owner.history.host
        return self.generator.choice([host for host in HOSTS if host != owner_host])

    def run_step(self):
        host = self.select_other_host()
        incoming = None
        if self.generator.random() < self.incoming_share:
            if attachment := self.run_command("attach", "--host", host, "--incoming"):
                incoming = self.start_client(host, attachment["nbd_uri"])
        time.sleep(self.generator.uniform(0, 0.4))
        has_fault = self.owner and self.recovery_times.get(self.owner.history.host) == math.inf
        if self.generator.random() < (0.6 if has_fault else 0.04):
            self.attach_disk(host, "--takeover")
        elif not self.owner:
            self.attach_disk(host)
        elif self.generator.random() < 0.08:
            self.detach_disk()
        else:
            deadline = self.generator.choice(["30ms", "250ms", "250ms", "5s"])
            # Paced writeback leaves more dirty data for the final flush.
            pacing = self.generator.choice([[], ["--bandwidth", "3MiB/s"]])
            self.transfer_disk(host, "--pause-deadline", deadline, "--converge-timeout", "1s", *pacing)
        self.update_owner(incoming)

    def try_final_transfer(self):
        self.update_owner()
        if self.owner:
            return self.transfer_disk(self.select_other_host(), *LONG_HANDOFF_LIMITS)
        return self.attach_disk(self.select_other_host())

    def stop_clients(self):
        for client in self.clients:
            client.stop()

    def list_complete_histories(self):
        stopped_clients = itertools.takewhile(lambda client: client.stop_event.is_set(), self.clients)
        return [client.history for client in stopped_clients]

    def check_disk(self):
        """After the faults: hands the disk off without a takeover, reads it, and returns all violations."""
        wait_until(self.try_final_transfer, f"{self.name} completes a transfer")
        self.update_owner()
        self.stop_clients()
        self.owner.read_all_regions()
        # A new attachment has an empty cache, so it reads what storage holds.
        assert self.detach_disk(), f"{self.name} cannot be detached after the faults"
        self.owner.history.is_released = True
        self.attach_disk(self.select_other_host())
        self.update_owner()
        self.stop_clients()
        self.owner.read_all_regions()
        return find_violations(self.list_complete_histories())

    def run_until(self, faults_ended):
        """Returns the violations, and the counts of commands and served requests."""
        while not faults_ended.is_set():
            transfer_count = self.counts["transfer"]
            self.run_step()
            if self.recovery_times:
                self.counts["transfer_during_faults"] += self.counts["transfer"] - transfer_count
        if violations := self.check_disk():
            history_path = self.cluster.directory / "logs" / f"{self.name}.pickle"
            history_path.write_bytes(pickle.dumps(self.list_complete_histories()))
        self.counts.update(request.operation for history in self.list_complete_histories()
                           for request in history.list_owner_requests() if not request.error)
        return violations, self.counts
