"""Seeded rollouts with bad patches, other operators' commands and node failures."""

import collections
import contextlib
import http.client
import random
import re
import signal
import subprocess
import threading
import time

import pytest

from harness.polling import wait_until
from harness.rollouts import GatedCommand, start_runner
from harness.seeds import list_seeds

HOSTS = [f"host-{index}" for index in range(6)]
# The first three show before the host returns to service.
EFFECTS = ["command_fails", "does_not_boot", "health_command_fails", "crashes_under_a_vm", "crashes_later"]
# A host that an operator has cordoned soaks without a VM, so cordons are rare.
OPERATOR_COMMAND_WEIGHTS = {
    "host uncordon {host}": 20, "host cordon {host}": 1, "host drain {host} --timeout 1s": 1,
    "host delete {host}": 2, "vm migrate {vm} --to {host}": 8, "vm stop {vm}": 4,
    "vm start {vm} --host {host}": 12, "disk attach data --host {host}": 2, "disk detach data": 12,
}
FAULTS = ["controller", "storage", "host", "runner", "pause", "second_runner"]


def read_host_metrics(address):
    """Asks the host's daemon, so that the result does not depend on the controller."""
    with contextlib.closing(http.client.HTTPConnection(address, timeout=60)) as connection:
        connection.request("GET", "/metrics")
        return dict(re.findall(r"^handoff_host_(\w+) (\S+)$", connection.getresponse().read().decode(), re.M))


class PatchNight:
    """Plays the machines: it reboots a host while its command runs, and applies the patch's effect."""

    def __init__(self, cluster, seed, cleanup):
        self.cluster, self.cleanup = cluster, cleanup
        self.generator = random.Random(seed)
        self.wave_size = self.generator.choice([1, 2, 3, 4])
        bad_host_count = [0, self.generator.randint(1, 3), len(HOSTS)][seed % 3]
        self.effects = {host: self.generator.choice(EFFECTS)
                        for host in self.generator.sample(HOSTS, bad_host_count)}
        # Only this test cordons it, and no operator uncordons it.
        self.reserved_host = self.generator.choice(HOSTS)
        self.is_reserved = False
        self.gate = GatedCommand(cluster, wait_for="restart", soak="1s")
        self.runners = []
        self.run_counts = collections.Counter()
        # For each broken host, the revision of the rollout's record just after the host broke.
        self.break_revisions = {}
        self.frozen_hosts = set()
        self.crashed_nodes = set()
        self.fault_counts = collections.Counter()

    def start_runner(self, *arguments):
        runner = self.cleanup.enter_context(start_runner(self.cluster, *arguments, stderr=subprocess.DEVNULL))
        self.runners.append(runner)

    def start_rollout(self):
        self.start_runner("--wave-size", self.wave_size, *self.gate.arguments, "--health-timeout", "10s",
                          "--health-exec", f'test ! -e {self.gate.directory}/unhealthy-"$HANDOFF_HOST"')

    def get_status(self):
        return self.cluster.wait_for_success("rollout", "status", "rollout-1")

    def break_host(self, host, is_frozen=True):
        """A frozen host stays down, because `cluster up` does not restart it."""
        if is_frozen:
            self.cluster.signal_nodes(signal.SIGSTOP, host)
            self.frozen_hosts.add(host)
        self.break_revisions[host] = self.get_status()["revision"]

    def reboot_host(self, host):
        """Returns the command's exit code."""
        metrics = read_host_metrics(self.cluster.get_nodes()[host]["metrics_address"])
        assert float(metrics["groups"]) == float(metrics["dirty_bytes"]) == 0, f"{host} reboots with a disk"
        for other in self.run_counts:
            if self.effects.get(other) == "crashes_later" and other not in self.break_revisions:
                if self.get_status()["hosts"][HOSTS.index(other)]["state"] == "done":
                    self.break_host(other)
        effect = self.effects.get(host)
        if effect in EFFECTS[:3]:
            (self.gate.directory / f"unhealthy-{host}").touch()
            self.break_host(host, is_frozen=effect == "does_not_boot")
        if effect not in EFFECTS[:2]:
            self.cluster.kill_nodes(host)
            self.cluster.start()
        return 1 if effect == "command_fails" else 0

    def serve_commands(self, before_reboot):
        for host in collections.Counter(self.gate.list_hosts()) - self.run_counts:
            self.run_counts[host] += 1
            before_reboot(host)
            self.gate.end_run(host, self.reboot_host(host))

    def crash_loaded_hosts(self):
        for host in self.cluster.wait_for_success("host", "list")["hosts"]:
            name = host["name"]
            if (self.effects.get(name) == "crashes_under_a_vm" and name in self.run_counts
                    and name not in self.break_revisions and host["vm_count"] > 0):
                self.break_host(name)

    def inject_fault(self):
        fault = self.generator.choice(FAULTS)
        self.fault_counts[fault] += 1
        if fault == "runner":
            for runner in self.runners:
                runner.kill()
        elif fault == "pause":
            self.cluster.run_json("rollout", "pause", exit_code=None)
        if fault in ["runner", "pause", "second_runner"]:
            self.start_runner("resume", "rollout-1", *self.gate.log_arguments)
            return
        names = [name for name in self.cluster.get_nodes() if name.startswith(fault)]
        name = self.generator.choice(sorted(set(names) - self.frozen_hosts))
        self.crashed_nodes.add(name)
        self.cluster.kill_nodes(name)
        self.cluster.start()

    def disturb_command(self, host):
        if not self.is_reserved and self.generator.random() < 0.3:
            result = self.cluster.run_json("host", "cordon", self.reserved_host, exit_code=None)
            self.is_reserved = "error" not in result
            # An operator may have deleted the host.
            assert self.is_reserved or result["error"]["code"] == "not_found"
        if self.generator.random() < 0.5:
            self.cluster.run_json("host", "uncordon", host, exit_code=None)
            self.cluster.run_json("vm", "migrate", "vm-0", "--to", host, "--no-wait", exit_code=None)
        time.sleep(self.generator.uniform(0, 1))
        if self.generator.random() < 0.5:
            self.inject_fault()

    def run_until_end(self, has_faults):
        def has_ended():
            self.serve_commands(self.disturb_command if has_faults else lambda host: None)
            self.crash_loaded_hosts()
            if has_faults and self.fault_counts.total() < 6 and self.generator.random() < 0.02:
                self.inject_fault()
            return all(runner.poll() is not None for runner in self.runners)

        wait_until(has_ended, "every runner has exited", timeout_seconds=600)
        return self.get_status()

    def retry_failed_hosts(self):
        names = {host["name"] for host in self.get_status()["hosts"] if host["state"] == "failed"}
        self.start_runner("resume", *self.gate.log_arguments, *(f"--retry={name}" for name in names))
        self.run_until_end(has_faults=False)
        return names

    def run_operator(self, generator, should_stop):
        while not should_stop.wait(generator.uniform(0, 0.3)):
            [command] = generator.choices(*zip(*OPERATOR_COMMAND_WEIGHTS.items()))
            hosts = [host for host in HOSTS if host != self.reserved_host or "uncordon" not in command]
            command = command.format(host=generator.choice(hosts), vm=f"vm-{generator.randrange(1, 6)}")
            # A command for a frozen host can take minutes.
            with self.cluster.start_process(*command.split()) as process:
                with contextlib.suppress(subprocess.TimeoutExpired):
                    process.communicate(timeout=3)
                process.kill()

    @contextlib.contextmanager
    def run_operators(self):
        should_stop = threading.Event()
        threads = [threading.Thread(target=self.run_operator, args=(random.Random(seed), should_stop))
                   for seed in [self.generator.random() for _ in range(2)]]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            should_stop.set()
            for thread in threads:
                thread.join()

    def check_result(self, rollout):
        hosts = {host["name"]: host for host in rollout["hosts"]}
        assert set(self.run_counts.values()) <= {1} and self.run_counts.total() == len(self.gate.list_hosts())
        early_hosts = [name for name in self.break_revisions
                       if self.effects[name] in EFFECTS[:3] or not hosts[name]["has_soaked"]]
        passed_hosts = [name for name in set(self.run_counts) - set(early_hosts)
                        if hosts[name]["has_soaked"] and not hosts[name]["is_untested"]]
        assert len(early_hosts) <= min(self.wave_size, len(passed_hosts) + 1)
        # The runner's last check may have preceded a host's failure just before the last revision.
        broken_hosts = [name for name, revision in self.break_revisions.items()
                        if rollout["revision"] > revision + 1]
        assert {hosts[name]["state"] for name in broken_hosts} <= {"failed"}
        if any(runner.returncode == 0 for runner in self.runners):
            assert not broken_hosts and set(self.run_counts) == set(HOSTS) and rollout["state"] == "completed"
        if self.is_reserved:
            listed_hosts = {host["name"]: host for host in self.cluster.run_json("host", "list")["hosts"]}
            if self.reserved_host in listed_hosts:
                assert "operator" in listed_hosts[self.reserved_host]["cordon_owners"]
            else:
                print(f"an operator has deleted {self.reserved_host}")
                assert self.reserved_host in self.frozen_hosts


@pytest.mark.parametrize("seed", list_seeds(3))
def test_no_host_reboots_with_a_disk_a_bad_patch_stops_and_the_exit_code_is_true(make_cluster, seed):
    cluster = make_cluster().start("--hosts", len(HOSTS), "--controller-option", "node-timeout=3s")
    cluster.run_json("disk", "create", "data", "--size", "1M")
    for index, host in enumerate(HOSTS):
        cluster.create_workload_vm(f"vm-{index}", host, requests_per_second=20, working_set="1M")
    with contextlib.ExitStack() as cleanup:
        night = PatchNight(cluster, seed, cleanup)
        night.start_rollout()
        night.get_status()
        with night.run_operators():
            rollout = night.run_until_end(has_faults=True)
        print(f"seed={seed} wave_size={night.wave_size} effects={night.effects}",
              f"faults={dict(night.fault_counts)} broken={sorted(night.break_revisions)}",
              f"exit_codes={[runner.returncode for runner in night.runners]}",
              *(f"\n  {host['name']} {host['state']} {host['reason']}" for host in rollout["hosts"]))
        night.check_result(rollout)
        if night.effects or rollout["state"] == "completed":
            return

        # Without a bad patch, the rollout completes once the disturbances have ended.
        cluster.wait_for_success("disk", "detach", "data")
        for host in cluster.run_json("host", "list")["hosts"]:
            if host["cordon_owners"] == ["operator"]:
                cluster.wait_for_success("host", "uncordon", host["name"])
        retried_hosts = night.retry_failed_hosts()
        # A host that crashed after the last runner had exited fails only now.
        late_hosts = night.retry_failed_hosts()
        assert late_hosts <= night.crashed_nodes - retried_hosts
        assert night.get_status()["state"] == "completed" and night.runners[-1].returncode == 0
        assert all(1 <= night.run_counts[name] <= 1 + (name in retried_hosts | late_hosts) for name in HOSTS)
