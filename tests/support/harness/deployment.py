"""The cluster of the deployment guide. A machine is a loopback address, and a unit is a child process."""

import os
import shutil
import socket
import subprocess
import tempfile

from harness.cluster import Cluster
from harness.guides import read_shell_blocks
from harness.polling import wait_until
from harness.programs import make_environment, run_program

PORTS = [2379, 2380, 7400, 7401, 7402, 7403, 7411, 7412, 7413]
MACHINE_COUNTS = {"CONTROL": 3, "STORAGE": 3, "HOSTS": 2}


def get_role(node_name):
    return node_name.partition("-")[0]


class Deployment(Cluster):
    """`prefix` is an installed tree. `home` receives the guide's working directory."""

    def __init__(self, prefix, home):
        super().__init__(home / "handoff-cluster")
        self.prefix = prefix
        self.config_path = self.directory / "admin.conf"
        self.command = [prefix / "bin/handoff", "--config", self.config_path]
        self.environment = {"HOME": home, "PATH": f"{prefix}/bin:{os.environ['PATH']}"}
        self.processes = {}
        # By node name: a command that runs the node's program.
        self.command_prefixes = {}
        # `home` can be too long for the path of a Unix socket.
        self.socket_directory = tempfile.TemporaryDirectory(prefix="handoff-", dir="/tmp")
        # Concurrent pytest workers have nearby PIDs, and therefore different networks.
        network = f"127.{1 + os.getpid() // 256 % 254}.{os.getpid() % 256}"
        self.addresses = {group: [f"{network}.{10 * group_index + index + 1}" for index in range(count)]
                          for group_index, (group, count) in enumerate(MACHINE_COUNTS.items())}
        # Fails if another program listens there, which the daemons must not contact.
        for address in sum(self.addresses.values(), []):
            for port in PORTS:
                socket.create_server((address, port)).close()

    def read_shell_blocks(self, page, heading):
        return read_shell_blocks(self.prefix / "share/doc/handoff" / page, heading)

    def run_shell(self, *blocks):
        lists = [f"{group}=({' '.join(addresses)})" for group, addresses in self.addresses.items()]
        script = "\n".join([*lists, *blocks]).replace("/usr/share", f"{self.prefix}/share")
        run_program("bash", "-ec", script, environment=self.environment)

    def create_configs(self):
        blocks = [self.read_shell_blocks("guides/deployment.md", "1. Describe the machines")[1],
                  *self.read_shell_blocks("guides/deployment.md", "3. Create certificates and config files")]
        # etcd compares a peer's certificate with its source address, which here is always 127.0.0.1.
        self.run_shell(*(block.replace("$2=$3", "$2=$3,127.0.0.1") for block in blocks))
        (self.directory / "logs").mkdir()
        for name in self.list_node_names():
            path = self.directory / f"{name}.conf"
            path.write_text(path.read_text()
                            .replace("/var/lib/handoff/host/history", str(self.history_directory))
                            .replace("/var/lib", f"{self.directory}/data/{name}")
                            .replace("/etc/etcd", str(self.directory)))

    def list_node_names(self, role="*"):
        return sorted(path.stem for path in self.directory.glob(f"{role}-*.conf"))

    def start_node(self, name):
        config_path = self.directory / f"{name}.conf"
        arguments = [self.prefix / f"bin/handoff-{get_role(name)}", "--config", config_path]
        if get_role(name) == "etcd":
            arguments = ["sh", "-ac", '. "$0"; exec etcd', config_path]
        elif get_role(name) == "host":
            arguments += ["--socket-dir", f"{self.socket_directory.name}/{name}"]
        arguments[:0] = self.command_prefixes.get(name, [])
        with open(self.directory / f"logs/{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(arguments, stdout=log, stderr=log, env=make_environment())

    def start(self):
        """Starts the nodes that are not running, and waits until all are up."""
        def list_states():
            status = self.run_json("cluster", "status", exit_code=None)
            return [node["state"] for node in status.get("nodes", [])]

        for name in self.list_node_names():
            if name not in self.processes:
                self.start_node(name)
        wait_until(lambda: list_states() == ["up"] * len(self.processes), "every node is up")

    def stop_nodes(self, *names):
        for name in names:
            self.processes[name].terminate()
        for name in names:
            self.processes.pop(name).wait()

    def destroy(self):
        for process in self.processes.values():
            process.kill()
            process.wait()
        self.socket_directory.cleanup()
        shutil.rmtree(self.directory / "data", ignore_errors=True)
        shutil.rmtree(self.history_directory, ignore_errors=True)
