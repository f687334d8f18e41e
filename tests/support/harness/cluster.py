"""A local cluster that is driven through the handoff program."""

import contextlib
import http.client
import json
import os
import re
import shutil
import signal
from pathlib import Path

from harness.polling import wait_until
from harness.programs import Cli, get_program_path, run_program
from harness.storage_mistakes import remove_boot_records

LOG_TAIL_LINE_COUNT = 25
# With these limits, an overloaded machine delays a handoff but does not abort or refuse it.
LONG_HANDOFF_LIMITS = ("--pause-deadline", "60s", "--converge-timeout", "2m")


def is_process_stopped(pid):
    try:
        return all("State:\tT" in path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/status"))
    except (FileNotFoundError, ProcessLookupError):
        # A thread exited during the scan.
        return False


class Cluster(Cli):
    def __init__(self, directory, program_directory="bin"):
        self.directory = Path(directory)
        self.config_path = self.directory / "config.toml"
        self.state_path = self.directory / "cluster.state"
        self.history_directory = self.directory / "history"
        # The signals with which the test ends daemons of hosts, and the exit codes that it provokes.
        self.expected_crash_signals = set()
        self.expected_crash_exit_codes = set()
        super().__init__(self.config_path, program_directory)

    def start(self, *arguments, **run_options):
        """Runs `cluster up`, which also restarts the nodes that are down. They inherit `environment`."""
        self.run_json("cluster", "up", "--dir", self.directory,
                      "--host-option", f"history-dir={self.history_directory}", *arguments, **run_options)
        return self

    def stop(self, *arguments):
        return self.run_json("cluster", "down", "--dir", self.directory, *arguments)

    def destroy(self):
        """Kills every process, and deletes everything except the logs."""
        if self.state_path.exists():
            self.stop("--timeout", 0)
            self.state_path.unlink()
            remove_boot_records(self)
            shutil.rmtree(self.directory / "data", ignore_errors=True)
            shutil.rmtree(self.history_directory, ignore_errors=True)

    def read_arguments(self, name):
        return Path(f"/proc/{self.get_nodes()[name]['pid']}/cmdline").read_text().split("\0")[:-1]

    def find_socket_directory(self, host):
        options = dict(argument.partition("=")[::2] for argument in self.read_arguments(host))
        return Path(options["--socket-dir"])

    def get_nodes(self):
        """Returns the nodes of `cluster status` by name."""
        return {node["name"]: node for node in self.run_json("cluster", "status")["nodes"]}

    def find_leader(self, role):
        def list_leaders():
            nodes = self.get_nodes().values()
            return [node["name"] for node in nodes if node["role"] == role and node["is_leader"]]

        return wait_until(list_leaders, f"role {role} has a leader")[0]

    def signal_nodes(self, signal_number, *names):
        """Returns the PIDs. After SIGSTOP, it waits until every thread has stopped.

        SIGSTOP also goes to a host's daemon, which would follow its launcher only after a delay.
        """
        nodes = self.get_nodes()
        pids = {nodes[name]["pid"] for name in names}
        for pid in pids:
            os.kill(pid, signal_number)
        if signal_number == signal.SIGSTOP:
            daemon_pids = {nodes[name].get("daemon_pid") for name in names} - {None}
            for pid in daemon_pids:
                os.kill(pid, signal_number)
            wait_until(lambda: all(map(is_process_stopped, pids | daemon_pids)), f"{names} have stopped")
        return pids

    def kill_nodes(self, *names, signal_number=signal.SIGKILL):
        pids = {node.get("daemon_pid") for name, node in self.get_nodes().items() if name in names}
        pids |= self.signal_nodes(signal_number, *names)
        wait_until(lambda: not pids & self.list_pids(), f"{names} have exited")

    def get_daemon_pid(self, name):
        """Returns the PID of the process that does a node's work, which for a host is not its launcher."""
        node = self.get_nodes()[name]
        return node.get("daemon_pid") or node["pid"]

    def crash_daemon(self, host, signal_number=signal.SIGKILL):
        """Signals a host's daemon, and waits until the controller has heard from the next one."""
        self.expected_crash_signals.add(signal_number)
        incarnation = self.run_json("host", "show", host)["incarnation"]
        os.kill(self.get_daemon_pid(host), signal_number)
        wait_until(lambda: self.run_json("host", "show", host)["incarnation"] != incarnation,
                   f"{host} has a new daemon")

    def assert_no_unexpected_crash(self):
        """The launcher would hide a failed check in a host's daemon from most tests."""
        expected_causes = {f"was ended by signal {int(number)}" for number in self.expected_crash_signals}
        expected_causes |= {f"exited with code {code}" for code in self.expected_crash_exit_codes}
        for path in self.directory.glob("logs/host-*.log"):
            log = path.read_text(errors="replace")
            causes = re.findall(r'restarting the daemon: cause="the daemon ([^"(]*[^"( ])', log)
            assert set(causes) <= expected_causes, f"{path} has the crashes {causes}"

    def wipe_node(self, name):
        """Kills a node, deletes its data directory, and starts every node that is down."""
        self.kill_nodes(name)
        remove_boot_records(self, name)
        shutil.rmtree(self.directory / "data" / name)
        self.start()

    def list_pids(self):
        """Returns the PIDs of the nodes and of their descendants."""
        cluster_id = re.search(r'cluster_id: "(\w+)"', self.state_path.read_text())[1]
        pids = set()
        for path in Path("/proc").iterdir():
            with contextlib.suppress(OSError):
                if f"HANDOFF_LOCAL_CLUSTER={cluster_id}".encode() in (path / "environ").read_bytes():
                    pids.add(int(path.name))
        return pids

    def list_cordoned_hosts(self):
        return [host["name"] for host in self.run_json("host", "list")["hosts"] if host["is_cordoned"]]

    def attach_new_disk(self, name, host="host-0", size="64M", base=None):
        self.run_json("disk", "create", name, "--size", size, *(["--base", base] if base else []))
        return self.run_json("disk", "attach", name, "--host", host)

    def attach_incoming(self, name, host):
        """An incoming disk may read any replica, so this first waits until all have the flushed writes."""
        self.wait_until_replicas_match()
        return self.run_json("disk", "attach", name, "--host", host, "--incoming")

    def transfer_disk(self, name, host):
        return self.run_json("disk", "transfer", name, "--to", host, *LONG_HANDOFF_LIMITS)

    def import_image(self, name, contents):
        path = self.directory / "import.raw"
        path.write_bytes(contents)
        self.run_json("image", "import", name, path, "--format", "raw")
        path.unlink()

    def read_metrics(self, name):
        address = self.get_nodes()[name]["metrics_address"]
        with contextlib.closing(http.client.HTTPConnection(address, timeout=60)) as connection:
            connection.request("GET", "/metrics")
            return connection.getresponse().read().decode()

    def get_host_stats(self, name):
        return self.run_json("host", "stats", name)

    def sum_storage_field(self, key):
        """Returns the sum of a field of `storage list`, from the servers' periodic reports."""
        return sum(server[key] for server in self.run_json("storage", "list")["servers"])

    def wait_until_replicas_match(self):
        """Waits until every log has three current replicas with the same bytes. Stop the writers first."""
        def is_healthy():
            health = self.run_json("cluster", "status").get("replica_health")
            return health and not any(count for key, count in health.items() if key != "log_count")

        wait_until(is_healthy, "every replica is healthy")
        assert self.wait_for_success("storage", "verify")["log_count"] > 0

    def create_workload_vm(self, name, host="host-0", disk_count=1, **settings):
        """Also creates the disks <name>-0 and so on. `settings` are those of --workload."""
        disks = [f"{name}-{index}" for index in range(disk_count)]
        for disk in disks:
            self.run_json("disk", "create", disk, "--size", "1G")
        return self.run_json("vm", "create", name, "--host", host, "--disk", *disks, "--driver", "workload",
                             *(f"--workload={key}={value}" for key, value in settings.items()))

    def read_workload_status(self, name):
        return dict(re.findall(r"(\w+)=(\S+)", self.run_json("vm", "console", name)["output"]))

    def wait_for_requests(self, name, request_count=20):
        """Waits until a workload VM has made request_count more requests."""
        expected_count = int(self.read_workload_status(name)["requests"]) + request_count
        wait_until(lambda: int(self.read_workload_status(name)["requests"]) >= expected_count,
                   f"{name} has made {expected_count} requests")

    def check_history(self, *arguments):
        """Asserts that handoff-checker finds no violation, and returns its report. Stop the VMs first."""
        checker = get_program_path("handoff-checker")
        return json.loads(run_program(checker, "--json", self.history_directory, *arguments).stdout)

    def format_log_tails(self):
        lines = []
        for path in sorted(self.directory.glob("logs/*.log")):
            lines.append(f"--- {path.name}")
            lines += path.read_text(errors="replace").splitlines()[-LOG_TAIL_LINE_COUNT:]
        return "\n".join(lines)
