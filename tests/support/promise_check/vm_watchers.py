"""Drains the hosts of the VMs, and watches for two running copies of one."""

import collections
import contextlib
import itertools
import json
import re
import socket
from pathlib import Path

from harness.polling import wait_until
from harness.qemu import list_qemu_processes
from promise_check.commands import run_until_outcome
from promise_check.faults import log_event


def is_guest_running(process):
    """A process that is stopped by a signal does not answer."""
    with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(0.3)
        connection.connect(str(process.directory / "observer"))
        connection.sendall(b'{"execute": "qmp_capabilities"}{"execute": "query-status"}')
        for line in connection.makefile("rb"):
            if line.endswith(b"\n") and "running" in (status := json.loads(line).get("return", {})):
                return status["running"]
    return False


class RunningCopyWatcher:
    """Needs the QEMU program harness.qemu.OBSERVED_QEMU."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.counts = collections.Counter()

    def find_violations(self):
        processes_by_disk = collections.defaultdict(list)
        for process in list_qemu_processes(self.cluster):
            with contextlib.suppress(OSError):
                arguments = Path(f"/proc/{process.pid}/cmdline").read_text()
                if match := re.search(r'"export": ?"([^".]+)', arguments):
                    processes_by_disk[match[1]].append(process)
        for disk_name, processes in processes_by_disk.items():
            for first, second in itertools.combinations(processes, 2):
                self.counts["sampled_qemu_pair"] += 1
                # Once the other copy has run, a copy that had stopped must not continue either.
                if all(map(is_guest_running, (first, second, first))):
                    log_event(self.cluster, f"two copies run: {first} {second}")
                    yield "two_running_copies", f"{disk_name}: {first} {second}"

    def run_until(self, faults_ended):
        violations = []
        while not faults_ended.wait(0.2):
            violations += self.find_violations()
        return violations, self.counts


class DrainOperator:
    """Standalone disks block most of these drains, which still move the VMs."""

    def __init__(self, cluster, generator):
        self.cluster = cluster
        self.generator = generator

    def run_until(self, faults_ended):
        counts = collections.Counter()
        while not faults_ended.wait(self.generator.uniform(0.5, 2)):
            vms = self.cluster.wait_for_success("vm", "list")["vms"]
            if host := self.generator.choice([vm["host"] for vm in vms] or [""]):
                log_event(self.cluster, f"host drain {host}")
                drain = self.cluster.run_json("host", "drain", host, "--timeout", "4s", exit_code=None)
                log_event(self.cluster, f"host drain {host} returned {drain.get('error')}")
                counts.update(drain=1, drained_vm=drain.get("moved_vm_count", 0))
                wait_until(lambda: not run_until_outcome(self.cluster, counts, "host", "uncordon", host),
                           f"{host} is uncordoned")
        return [], counts
