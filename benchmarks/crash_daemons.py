#!/usr/bin/python3
"""Kills the daemons of a local cluster's hosts at random times, under verifying guests and continuous drains.

It fails if a guest reboots, or if handoff-checker finds a stale read, a lost write or two running copies.
docs/performance.md has the results.
"""
import argparse
import collections
import concurrent.futures
import contextlib
import datetime
import itertools
import json
import math
import os
import random
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from typing import Any

# A kill this soon after the start of a daemon interrupts its recovery.
MAX_RECOVERY_SECONDS = 0.08
# Above the time within which the launcher counts a crash as part of a loop, and then delays its restarts.
MIN_STABLE_SECONDS = 1.1
RESTART_TIMEOUT_SECONDS = 60


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--bin", type=Path, default=Path(__file__).parents[1] / "build/bin", help="programs")
    parser.add_argument("--dir", type=Path, help="keeps the cluster's logs and histories here")
    parser.add_argument("--kills", type=int, default=1000, help="number of kills")
    parser.add_argument("--hosts", type=int, default=4, help="number of hosts")
    parser.add_argument("--vms", type=int, default=16, help="number of stand-in guests")
    parser.add_argument("--dirty", default="4M", help="unflushed data that each guest writes first")
    parser.add_argument("--cache-size", default="1G", help="cache of each host")
    parser.add_argument("--recovery-share", type=float, default=0.3, help="share of kills during a recovery")
    parser.add_argument("--reload-share", type=float, default=0.05, help="share of reloads between the kills")
    parser.add_argument("--stalls", action="store_true",
                        help="measure the I/O stall: no drains, reloads, flushes or kills during a recovery")
    parser.add_argument("--warmup", type=float, default=0, help="seconds of load before the first kill")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 32), help="of the kill times")
    options = parser.parse_args()
    if options.stalls:
        options.recovery_share = options.reload_share = 0
    return options


class Campaign:
    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self.options = options
        self.directory = directory
        self.vm_names = [f"vm-{index}" for index in range(options.vms)]
        self.counts: collections.Counter[str] = collections.Counter()
        self.kill_times: dict[str, list[float]] = collections.defaultdict(list)
        self.lock = threading.Lock()
        self.should_stop = threading.Event()

    def run_command(self, *arguments: object, check: bool = True) -> Any:
        config = [] if arguments[:2] == ("cluster", "up") else ["--config", self.directory / "config.toml"]
        command = [self.options.bin / "handoff", "--json", *config, *arguments]
        process = subprocess.run(list(map(str, command)), capture_output=True, text=True)
        if check and process.returncode != 0:
            raise RuntimeError(f"{arguments} failed: {process.stderr}")
        return json.loads(process.stdout)

    def start_guests(self) -> dict[str, int]:
        """Returns the PID of each host's launcher."""
        options = self.options
        self.run_command("cluster", "up", "--dir", self.directory, "--hosts", options.hosts, "--storage", 3,
                         f"--host-option=history-dir={self.directory}/history", "--host-option=vm-memory=0",
                         f"--host-option=cache-size={options.cache_size}", "--host-option=max-dirty-age=1h")
        for index, name in enumerate(self.vm_names):
            self.run_command("disk", "create", name, "--size", "4G")
            settings = [f"initial_dirty={options.dirty}", "working_set=4M", "requests_per_second=200",
                        f"flush_interval={'never' if index % 2 or options.stalls else '300ms'}"]
            self.run_command("vm", "create", name, "--host", f"host-{index % options.hosts}", "--disk", name,
                             "--driver", "workload", *(f"--workload={setting}" for setting in settings))
        for name in self.vm_names:
            while "initial_dirty=done" not in self.run_command("vm", "console", name)["output"]:
                time.sleep(0.1)
        nodes = self.run_command("cluster", "status")["nodes"]
        return {node["name"]: node["pid"] for node in nodes if node["role"] == "host"}

    def drain_hosts(self, hosts: list[str]) -> None:
        generator = random.Random(self.options.seed)
        while not self.options.stalls and not self.should_stop.is_set():
            host = generator.choice(hosts)
            self.run_command("host", "drain", host, "--timeout", "5s", check=False)
            self.run_command("host", "uncordon", host, check=False)
            self.counts["drain_count"] += 1

    def count_kill(self, is_in_recovery: bool) -> bool:
        """Returns False once the campaign is complete."""
        with self.lock:
            if self.counts["kill_count"] == self.options.kills:
                return False
            self.counts["kill_count"] += 1
            self.counts["recovery_kill_count"] += is_in_recovery
            return True

    def kill_daemons(self, host: str, launcher_pid: int) -> None:
        generator = random.Random(f"{self.options.seed} {host}")
        daemon_pid = wait_for_daemon(launcher_pid, 0)
        is_in_recovery = False
        while True:
            time.sleep(generator.uniform(0, MAX_RECOVERY_SECONDS) if is_in_recovery
                       else MIN_STABLE_SECONDS + generator.expovariate(2))
            if not is_in_recovery and generator.random() < self.options.reload_share:
                subprocess.run([self.options.bin / "handoff-host", "reload", str(launcher_pid)], check=True)
                self.counts["reload_count"] += 1
            elif self.count_kill(is_in_recovery):
                self.kill_times[host].append(time.time())
                os.kill(daemon_pid, signal.SIGKILL)
            else:
                return
            daemon_pid = wait_for_daemon(launcher_pid, daemon_pid)
            is_in_recovery = generator.random() < self.options.recovery_share

    def list_stalls_ms(self) -> list[int]:
        """Returns the time from each kill until the host's last group was served again, in rising order."""
        stalls = []
        for host, kill_times in self.kill_times.items():
            log = (self.directory / f"logs/{host}.log").read_text()
            serve_times = [datetime.datetime.fromisoformat(text).timestamp()
                           for text in re.findall(r"^(\S+) info group owned", log, re.MULTILINE)]
            for start, end in itertools.pairwise([*kill_times, math.inf]):
                stalls.append(round(1000 * (max(value for value in serve_times if value < end) - start)))
        return sorted(stalls)

    def check_guests(self) -> dict[str, Any]:
        for name in self.vm_names:
            deadline = time.monotonic() + RESTART_TIMEOUT_SECONDS
            while "output" not in self.run_command("vm", "console", name, check=False):
                if time.monotonic() > deadline:
                    raise RuntimeError(f"{name} does not run: {self.run_command('vm', 'show', name)}")
                time.sleep(0.1)
        restart_count = sum(vm["restart_count"] for vm in self.run_command("vm", "list")["vms"])
        # A stop of the guests would write all their dirty data to three replicas.
        self.run_command("cluster", "down", "--dir", self.directory, "--timeout", 0)
        checker = subprocess.run([self.options.bin / "handoff-checker", "--json", self.directory / "history"],
                                 stdout=subprocess.PIPE)
        logs = "".join(path.read_text() for path in self.directory.glob("logs/host-*.log"))
        causes = collections.Counter(re.findall(r'restarting the daemon: cause="([^"]*)', logs))
        outcomes = re.findall(r"migration ended: .* outcome=(\w+)", logs)
        report = json.loads(checker.stdout)
        return {"has_passed": (checker.returncode == 0 and restart_count == 0
                               and report["boot_count"] == len(self.vm_names)
                               and all("SIGKILL" in cause for cause in causes)),
                "restart_count": restart_count, "crash_causes": causes,
                "migration_outcomes": collections.Counter(outcomes),
                "interrupted_migration_count": logs.count("the source's daemon has restarted"),
                "checker": report}

    def run_campaign(self) -> dict[str, Any]:
        launchers = self.start_guests()
        time.sleep(self.options.warmup)
        dirty_bytes = [self.run_command("host", "stats", host)["dirty_bytes"] for host in launchers]
        with concurrent.futures.ThreadPoolExecutor(len(launchers) + 1) as executor:
            drains = executor.submit(self.drain_hosts, list(launchers))
            try:
                list(executor.map(self.kill_daemons, launchers, launchers.values()))
            finally:
                self.should_stop.set()
            drains.result()
        return {"seed": self.options.seed, "mean_host_dirty_bytes_at_start": statistics.mean(dirty_bytes),
                **self.counts, **self.check_guests(),
                **({"stalls_ms": self.list_stalls_ms()} if self.options.stalls else {})}


def wait_for_daemon(launcher_pid: int, previous_pid: int) -> int:
    deadline = time.monotonic() + RESTART_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        pid = int(Path(f"/proc/{launcher_pid}/task/{launcher_pid}/children").read_text() or previous_pid)
        if pid != previous_pid:
            return pid
        time.sleep(0.002)
    raise RuntimeError(f"the launcher with pid={launcher_pid} has started no daemon")


def main() -> int:
    options = parse_arguments()
    with contextlib.ExitStack() as cleanup:
        directory = options.dir or Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        campaign = Campaign(options, directory)
        cleanup.callback(campaign.run_command, "cluster", "down", "--dir", directory, "--timeout", 0,
                         check=False)
        result = campaign.run_campaign()
    print(json.dumps(result, indent=2))
    return 0 if result["has_passed"] else 1


if __name__ == "__main__":
    sys.exit(main())
