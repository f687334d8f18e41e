"""Injects random faults into a local cluster."""

import collections
import datetime
import math
import os
import signal
import time

from harness.polling import wait_until

FAULT_SIGNALS = (signal.SIGKILL, signal.SIGKILL, signal.SIGSTOP, signal.SIGSTOP, signal.SIGTERM)
# Below and above the pause deadline, the lease duration and the node timeout.
FAULT_DURATIONS_SECONDS = (0.05, 0.3, 1, 1, 3.5, 7)
# A run on a slow machine continues until it has injected this many faults.
MIN_FAULT_COUNT = 3
QUARANTINE_KEYS = ("untrusted_replica_count", "offline_shards", "damaged_directories")


def log_event(cluster, text):
    """Both clocks are logged: the nodes' logs use the first, and the recorded requests the second."""
    with open(cluster.directory / "logs" / "promise-check.log", "a") as log_file:
        print(f"{datetime.datetime.utcnow().isoformat()}Z {time.monotonic():.4f} {text}", file=log_file)


class FaultInjector:
    def __init__(self, cluster, generator, recovery_times):
        """recovery_times maps a node to the end of its latest fault, or to infinity during a fault."""
        self.cluster = cluster
        self.generator = generator
        self.recovery_times = recovery_times
        self.counts = collections.Counter()
        self.after_round = lambda: None
        self.during_repairs = lambda: None

    def count_faults(self):
        return self.counts["wipe"] + sum(self.counts[number.name] for number in set(FAULT_SIGNALS))

    def run_until(self, end_time, before_round=lambda: None):
        while time.monotonic() < end_time or self.count_faults() < MIN_FAULT_COUNT:
            before_round()
            self.run_round()
            # The time of the additional faults does not shorten the run.
            start_time = time.monotonic()
            self.after_round()
            end_time += time.monotonic() - start_time
            time.sleep(self.generator.uniform(0, 3))

    def get_running_nodes(self):
        nodes = self.cluster.get_nodes()
        assert all(node["pid"] for node in nodes.values()), f"a node exited without a fault: {nodes}"
        return nodes

    def select_targets(self, nodes):
        """Returns disjoint lists of node names. The nodes of one list fail at the same time."""
        hosts, servers = ([name for name in nodes if name.startswith(role)] for role in ("host", "storage"))
        several_nodes = [[name] for name in self.generator.sample(sorted(nodes), 3)]
        one_host, one_server = [self.generator.choice(hosts)], [self.generator.choice(servers)]
        [targets] = self.generator.choices(
            [[one_host], [one_server], [one_server, one_host], several_nodes, [servers], [list(nodes)]],
            [4, 2, 3, 4, 1, 1])
        return targets

    def run_round(self):
        nodes = self.get_running_nodes()
        if self.generator.random() < 0.1:
            self.wipe_server(f"storage-{self.generator.randrange(3)}")
            return
        signals = {}
        for names in self.select_targets(nodes):
            signal_number = self.generator.choice(FAULT_SIGNALS[:-1] if len(names) > 1 else FAULT_SIGNALS)
            log_event(self.cluster, f"fault {signal_number.name} {names}")
            self.counts[signal_number.name] += len(names)
            for name in names:
                signals[name] = signal_number
                self.recovery_times[name] = math.inf
                os.kill(nodes[name]["pid"], signal_number)
            time.sleep(self.generator.choice(FAULT_DURATIONS_SECONDS))
        self.recover_nodes(nodes, signals)

    def recover_nodes(self, nodes, signals):
        ending_pids = {nodes[name]["pid"] for name in signals if signals[name] != signal.SIGSTOP}
        for pid in {nodes[name]["pid"] for name in signals} - ending_pids:
            os.kill(pid, signal.SIGCONT)

        # A host exits after SIGTERM only once the storage servers that it flushes to have been restarted.
        def restart_nodes():
            have_all_exited = not ending_pids & self.cluster.list_pids()
            return all(node["pid"] for node in self.cluster.start().get_nodes().values()) and have_all_exited

        wait_until(restart_nodes, "every node has restarted")
        log_event(self.cluster, f"recovered {list(signals)}")
        self.recovery_times.update(dict.fromkeys(signals, time.monotonic()))

    def are_wiped_replicas_replaced(self):
        self.during_repairs()
        return all(server["replica_count"] == 0 or (
            server["state"] == "up" and not any(server[key] for key in QUARANTINE_KEYS))
                   for server in self.cluster.wait_for_success("storage", "list")["servers"])

    def wait_for_repairs(self):
        """The fault model allows one server without its data at a time."""
        wait_until(self.are_wiped_replicas_replaced,
                   "the replicas of the previously damaged server are replaced")

    def wipe_server(self, name):
        self.wait_for_repairs()
        log_event(self.cluster, f"fault wipe {name}")
        self.counts["wipe"] += 1
        self.cluster.wipe_node(name)
