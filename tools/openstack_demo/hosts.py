"""The machines of a handoff cluster: the control node, and hosts in namespaces of their own."""

import contextlib
import json
import os
import shutil
import signal
from pathlib import Path
from typing import Any

from processes import CONTROL_ADDRESS, Daemon, run_program
from services import Services, make_module_command

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(os.environ["HANDOFF_BUILD_DIR"])
HOST_ADDRESSES = {f"host-{index}": f"192.168.78.{10 + index}" for index in range(3)}
STORAGE_NAMES = [f"storage-{index}" for index in range(3)]


def list_child_pids(pid: int) -> list[int]:
    return [int(word) for word in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]


class Cluster:
    """etcd, a controller and the storage servers, on the control node and with TLS."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.config_path = directory / "client.toml"

    def run_command(self, *arguments: object) -> Any:
        return json.loads(run_program("handoff", "--config", self.config_path, "--json", *arguments))

    def list_daemon_options(self, role: str, name: str, address: str) -> list[str]:
        stem = self.directory / "tls" / role / name
        return [f"--name={name}", f"--listen={address}", f"--data-dir={self.directory}/data/{name}",
                f"--tls-ca={self.directory}/tls/ca.crt", f"--tls-cert={stem}.crt", f"--tls-key={stem}.key",
                *([] if role == "controller" else
                  [f"--controller={CONTROL_ADDRESS}:7401", "--platform=physical", "--shards=1"])]

    def start(self) -> None:
        run_program("handoff", "cert", "init", "--dir", self.directory / "tls", "--operator=openstack",
                    f"--etcd=etcd-0={CONTROL_ADDRESS}", f"--controller=controller-0={CONTROL_ADDRESS}",
                    *(f"--storage={name}={CONTROL_ADDRESS}" for name in STORAGE_NAMES),
                    *(f"--host={name}={address}" for name, address in HOST_ADDRESSES.items()))
        self.config_path.write_text(
            f'controllers = ["{CONTROL_ADDRESS}:7400"]\ntls_ca = "tls/ca.crt"\nfailover_timeout = "5m"\n'
            'tls_cert = "tls/operator/openstack.crt"\ntls_key = "tls/operator/openstack.key"\n')
        url = f"https://{CONTROL_ADDRESS}:2379"
        Daemon(self.directory, "etcd", "etcd", "--data-dir=/run/etcd", f"--listen-client-urls={url}",
               f"--advertise-client-urls={url}", "--client-cert-auth", "--enable-grpc-gateway=false",
               "--trusted-ca-file=tls/ca.crt", "--cert-file=tls/etcd/etcd-0.crt",
               "--key-file=tls/etcd/etcd-0.key").wait_for_port(2379)
        for index, name in enumerate(STORAGE_NAMES):
            Daemon(self.directory, name, "handoff-storage", f"--failure-domain={name}",
                   *self.list_daemon_options("storage", name, f"{CONTROL_ADDRESS}:{7410 + index}"))
        controller = Daemon(
            self.directory, "controller-0", "handoff-controller", f"--api-listen={CONTROL_ADDRESS}:7400",
            f"--etcd-endpoints={CONTROL_ADDRESS}:2379",
            *self.list_daemon_options("controller", "controller-0", f"{CONTROL_ADDRESS}:7401"))
        # Cinder would otherwise keep a capacity of 0 for a minute.
        controller.wait_until_ready(lambda: "the catalog is writable" in controller.read_log())


class Host:
    """libvirtd, handoff-host and nova-compute, with their own network stack, PIDs, /run and /var."""

    def __init__(self, name: str, cluster: Cluster, services: Services, pause_deadline_ms: int) -> None:
        self.name = name
        self.address = HOST_ADDRESSES[name]
        self.directory = cluster.directory / name
        self._cluster = cluster
        self._services = services
        self._nova_config_path = services.write_config(name, ["nova", "nova-compute"],
                                                       host_address=self.address,
                                                       pause_deadline_ms=str(pause_deadline_ms))
        self._init_pid: int | None = None
        hook_directory = self.directory / "etc/libvirt/hooks/qemu.d"
        hook_directory.mkdir(parents=True)
        hook = (SOURCE_DIRECTORY / "packaging/libvirt/hook").read_text()
        (hook_directory / "handoff").write_text(hook.replace("exec ", f"exec {BUILD_DIRECTORY}/bin/"))
        (hook_directory / "handoff").chmod(0o755)
        (self.directory / "lock-driver").symlink_to(BUILD_DIRECTORY / "lock-driver")
        (self.directory / "var/lib/nova/instances").mkdir(parents=True)
        run_program("ip", "netns", "add", name)
        run_program("ip", "link", "add", name, "up", "master", "br0", "type", "veth", "peer", "eth0",
                    "netns", name)
        run_program("ip", "-n", name, "address", "add", f"{self.address}/24", "dev", "eth0")
        for device in ("lo", "eth0"):
            run_program("ip", "-n", name, "link", "set", device, "up")

    def boot(self) -> None:
        """Starts everything except nova-compute."""
        shutil.rmtree(self.directory / "run", ignore_errors=True)
        self._machine = Daemon(
            self._cluster.directory, f"{self.name}-libvirtd", "ip", "netns", "exec", self.name, "unshare",
            "--pid", "--kill-child", "--mount-proc", SOURCE_DIRECTORY / "scripts/run-libvirtd.sh",
            self.directory, self.name, "libvirt-qemu")
        self._machine.wait_until_ready((self.directory / "run/libvirt/libvirt-sock").exists)
        [self._init_pid] = list_child_pids(self._machine.process.pid)
        with open(f"/proc/{self._init_pid}/root/etc/hosts", "a") as file:
            file.writelines(f"{address} {name}\n" for name, address in HOST_ADDRESSES.items())
        self._relay = self._start_daemon("relay", "socat", "TCP-LISTEN:16509,fork,reuseaddr,nodelay",
                                         "UNIX-CONNECT:/run/libvirt/libvirt-sock")
        (self.directory / "run/sshd").mkdir()
        self._start_daemon("sshd", "/usr/sbin/sshd", "-De", "-f/dev/null", "-h/etc/root/.ssh/id_ed25519",
                           "-oSubsystem=sftp internal-sftp", "-oPasswordAuthentication=no")
        self._start_daemon("handoff", "handoff-host", "--socket-dir=/run/handoff", "--cache-size=256MiB",
                           "--libvirt-uri=qemu:///system", "--qemu-user=libvirt-qemu", "--hang-timeout=60s",
                           *self._cluster.list_daemon_options("host", self.name, f"{self.address}:7403"))

    def start_nova(self) -> None:
        self.nova = self._start_daemon("nova", *make_module_command("nova.cmd.compute"), "--config-file",
                                       self._nova_config_path)

    def start_network_agent(self, bridge: str) -> None:
        """Connects eth1, the uplink of the guests' bridges, to a bridge of the control node."""
        run_program("ip", "link", "add", f"{self.name}-guests", "up", "master", bridge, "type", "veth",
                    "peer", "eth1", "netns", self.name)
        run_program("ip", "-n", self.name, "link", "set", "eth1", "up")
        command = make_module_command("neutron.cmd.eventlet.plugins.linuxbridge_neutron_agent")
        config_path = self._services.write_config(self.name, ["neutron", "neutron-agent"])
        self._start_daemon("neutron", *command, "--config-file", config_path).wait_until_ready(
            lambda: self._services.call_api("network", "GET", f"/v2.0/agents?host={self.name}")["agents"])

    def crash(self) -> None:
        """Kills every process of the host."""
        assert self._init_pid is not None
        os.kill(self._init_pid, signal.SIGKILL)
        self._machine.process.wait()
        self._init_pid = None

    def set_connected(self, is_connected: bool) -> None:
        """A disconnected host keeps its carrier, and loses every packet."""
        run_program("ip", "link", "set", self.name, *(["master", "br0"] if is_connected else ["nomaster"]))

    def close_libvirt_connections(self) -> None:
        """Ends the connections from other machines to this libvirtd."""
        [listener_pid] = list_child_pids(self._relay.process.pid)
        for pid in list_child_pids(listener_pid):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)

    def limit_memory_copy(self, is_limited: bool) -> None:
        """Slows what the host sends to libvirt's migration ports, so that no copy of a guest completes."""
        self.run_program("nft", "flush ruleset" if not is_limited else
                         "table ip handoff { chain output { type filter hook output priority 0; "
                         "tcp dport 49152-49215 limit rate over 128 kbytes/second drop; }; }")

    def run_program(self, *arguments: object) -> str:
        return run_program(*self._make_entry_command(), *arguments)

    def run_virsh(self, *arguments: object) -> str:
        return self.run_program("virsh", "--quiet", "--connect", "qemu:///system", *arguments)

    def count_qemu_processes(self, domain_name: str) -> int:
        """Does not depend on any daemon."""
        count = 0
        for name in os.listdir(f"/proc/{self._init_pid}/root/proc") if self._init_pid else []:
            with contextlib.suppress(OSError):
                arguments = Path(f"/proc/{self._init_pid}/root/proc/{name}/cmdline").read_bytes()
                count += f"\0guest={domain_name},".encode() in arguments
        return count

    def _start_daemon(self, name: str, *arguments: object) -> Daemon:
        return Daemon(self._cluster.directory, f"{self.name}-{name}", *self._make_entry_command(), *arguments)

    def _make_entry_command(self) -> list[str]:
        return ["nsenter", f"--target={self._init_pid}", "--mount", "--uts", "--net", "--pid"]
