"""Adds partitions, losses of a zone, and crashes and reloads of the hosts' daemons to the faults."""

import collections
import contextlib
import math
import os
import re
import signal
import time

from harness.programs import get_program_path, run_program
from promise_check.disk_operator import HOSTS
from promise_check.faults import FaultInjector, log_event

ZONE_COUNT = 3
# The last one outlasts the restart of a host's VMs elsewhere.
OUTAGE_DURATIONS_SECONDS = (0.3, 1, 3.5, 7, 7, 25)
DECLARE_LOST_DELAY_SECONDS = 30


def get_daemon_key(host):
    """Returns the key in recovery_times for the restarts of a host's daemon."""
    return f"{host}/daemon"


class SiteFaultInjector(FaultInjector):
    def __init__(self, cluster, generator, recovery_times, partitioner, has_zones):
        super().__init__(cluster, generator, recovery_times)
        self.partitioner = partitioner
        self.kinds = [self.cut_off_nodes, super().run_round, super().run_round] + [self.lose_zone] * has_zones
        generator.shuffle(self.kinds)

    def run_round(self):
        self.kinds.append(self.kinds.pop(0))
        self.kinds[-1]()

    def wait_for_repairs(self):
        """A log with one quarantined and one unconfirmed replica may wait for `storage declare-lost`.

        The servers' reports can be too old to show the second before the next rollback causes the first.
        """
        deadline = time.monotonic() + DECLARE_LOST_DELAY_SECONDS

        def follow_status():
            if time.monotonic() > deadline:
                status = self.cluster.run_text("cluster", "status", exit_code=None).stdout
                for name in set(re.findall(r"declare-lost (\S+) --accept-data-loss'", status)):
                    log_event(self.cluster, f"declare-lost {name} after {status}")
                    self.counts["declare_lost"] += 1
                    self.cluster.run_json("storage", "declare-lost", name, "--accept-data-loss",
                                          exit_code=None)

        self.during_repairs = follow_status
        super().wait_for_repairs()

    def start_outage(self, kind, names):
        """Returns its duration."""
        seconds = self.generator.choice(OUTAGE_DURATIONS_SECONDS)
        log_event(self.cluster, f"fault {kind} {names} seconds={seconds}")
        self.counts[kind] += 1
        self.recovery_times.update(dict.fromkeys(names, math.inf))
        return seconds

    def cut_off_nodes(self):
        nodes = {name: node for name, node in self.get_running_nodes().items() if node["role"] != "etcd"}
        names = sum(self.select_targets(nodes), [])
        seconds = self.start_outage("partition", names)
        with self.partitioner.cut_off(names):
            time.sleep(seconds)
        log_event(self.cluster, f"recovered {names}")
        # TCP retransmits after up to the length of the outage.
        self.recovery_times.update(dict.fromkeys(names, time.monotonic() + seconds))

    def lose_zone(self):
        nodes = self.get_running_nodes()
        zone = self.generator.randrange(ZONE_COUNT)
        names = [name for name in nodes if int(name.split("-")[1]) % ZONE_COUNT == zone]
        signal_number = self.generator.choice([signal.SIGKILL, signal.SIGSTOP])
        seconds = self.start_outage("zone_loss", names)
        for name in names:
            os.kill(nodes[name]["pid"], signal_number)
        time.sleep(seconds)
        self.recover_nodes(nodes, dict.fromkeys(names, signal_number))


class DaemonRestarter:
    """Runs beside the other faults, so a restart also meets outages of storage and of the controllers."""

    def __init__(self, cluster, generator, recovery_times):
        self.cluster = cluster
        self.generator = generator
        self.recovery_times = recovery_times
        cluster.expected_crash_signals.add(signal.SIGKILL)

    def restart_daemon(self, node, is_reload):
        """The node may have exited since `cluster status`."""
        pid = node["pid"] if is_reload else node.get("daemon_pid")
        if pid not in self.cluster.list_pids():
            return False
        if is_reload:
            return not run_program(get_program_path("handoff-host"), "reload", pid, exit_code=None).returncode
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
        return True

    def run_until(self, faults_ended):
        counts = collections.Counter()
        while not faults_ended.wait(self.generator.uniform(0.5, 6)):
            host = self.generator.choice(HOSTS)
            kind = self.generator.choice(["daemon_crash", "daemon_reload"])
            node = self.cluster.get_nodes()[host]
            log_event(self.cluster, f"fault {kind} {host}")
            self.recovery_times[get_daemon_key(host)] = math.inf
            counts[kind] += self.restart_daemon(node, kind == "daemon_reload")
            self.recovery_times[get_daemon_key(host)] = time.monotonic()
        return [], counts
