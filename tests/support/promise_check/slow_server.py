"""Makes one storage server slower than the hosts' writeback, and measures how far its replicas lag."""

import collections
import contextlib
import http.client

from promise_check.disk_operator import HOSTS

SLOW_SERVER = "storage-0"
# The seed selects one.
MAX_REPLICA_WAITS = ("2s", "1ms", "50ms")
# Catch-ups in this initial period are caused by the slow device, and not by a fault.
FAULT_FREE_SECONDS = 10
COUNTER_NAMES = {"handoff_storage_appended_bytes_total": "appended_bytes",
                 "handoff_storage_catch_ups_total": "catch_ups",
                 "handoff_storage_catch_up_bytes_total": "catch_up_bytes"}


def create_slow_server_arguments(generator, max_replica_wait):
    """Returns arguments of `cluster up`. The low dirty limit turns most writes into bulk writeback."""
    arguments = ["--node-option", f"{SLOW_SERVER}:device-bandwidth={generator.choice([2, 4, 8])}MiB/s",
                 "--host-option", f"max-replica-wait={max_replica_wait}"]
    for host in HOSTS:
        arguments += ["--node-option", f"{host}:max-dirty-per-disk={generator.choice(['1M', '4M'])}"]
    return arguments


def read_counters(metrics_address):
    with contextlib.closing(http.client.HTTPConnection(metrics_address, timeout=60)) as connection:
        connection.request("GET", "/metrics")
        samples = [line.rsplit(" ", 1) for line in connection.getresponse().read().decode().splitlines()]
    return collections.Counter({COUNTER_NAMES[name]: round(float(value))
                                for name, value in samples if name in COUNTER_NAMES})


class StorageCounters:
    """Sums each server's counters over its processes. What follows a process's last sample is missing."""

    def __init__(self):
        self.samples = collections.defaultdict(dict)

    def sample_nodes(self, nodes):
        for name, node in nodes.items():
            if node["role"] == "storage":
                self.samples[name][node["pid"]] = read_counters(node["metrics_address"])

    def compute_totals(self):
        return {name: sum(samples.values(), collections.Counter()) for name, samples in self.samples.items()}
