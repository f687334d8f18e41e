"""Every listener serves again after its process has run out of file descriptors."""

import contextlib
import os
import resource
import socket
import time
from pathlib import Path

import pytest

from harness.cluster import LONG_HANDOFF_LIMITS
from harness.polling import wait_until


def list_listening_ports(pid):
    sockets = set()
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            sockets.add(os.readlink(path))
    rows = [line.split() for line in Path(f"/proc/{pid}/net/tcp").read_text().splitlines()]
    return {int(row[1][-4:], 16) for row in rows if row[3] == "0A" and f"socket:[{row[9]}]" in sockets}


@contextlib.contextmanager
def limit_descriptors(pid, limit):
    previous = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (limit, previous[1]))
    yield
    resource.prlimit(pid, resource.RLIMIT_NOFILE, previous)


def wait_for_log(cluster, name, text):
    wait_until(lambda: text in (cluster.directory / f"logs/{name}.log").read_text(), f"{name} logs {text!r}")


@pytest.mark.parametrize("options", [["--no-tls"], []], ids=["plain", "tls"])
def test_all_daemons_accept_again(make_cluster, options):
    cluster = make_cluster().start("--hosts", 2, *options)
    cluster.create_workload_vm("vm")
    pids = {name: cluster.get_daemon_pid(name) for name in cluster.get_nodes() if not name.startswith("etcd")}
    ports = {name: list_listening_ports(pid) for name, pid in pids.items()}
    with contextlib.ExitStack() as stack:
        for name, pid in pids.items():
            stack.enter_context(limit_descriptors(pid, 3))
            for port in ports[name]:
                stack.enter_context(socket.create_connection(("127.0.0.1", port)))
            wait_for_log(cluster, name, "Too many open files")
        # Includes a periodic reload of the TLS files.
        time.sleep(3)
    cluster.run_json("vm", "migrate", "vm", *LONG_HANDOFF_LIMITS)
    cluster.wait_for_requests("vm")
    assert {name: list_listening_ports(pid) for name, pid in pids.items()} == ports


def test_api_connections_leave_descriptors_to_the_nodes(make_cluster):
    cluster = make_cluster().start("--hosts", 1)
    pid = cluster.get_nodes()["controller-0"]["pid"]
    api_port, = (port for port in list_listening_ports(pid) if f':{port}"' in cluster.config_path.read_text())
    with limit_descriptors(pid, 256):
        with contextlib.ExitStack() as stack:
            for _ in range(256):
                connection = stack.enter_context(socket.create_connection(("127.0.0.1", api_port), 30))
            assert connection.recv(1) == b""
            assert len(os.listdir(f"/proc/{pid}/fd")) < 240
            wait_for_log(cluster, "controller-0", "refusing API connections")
        assert cluster.get_nodes()["controller-0"]["pid"] == pid


def test_the_supervisor_sleeps_while_it_cannot_accept(make_cluster):
    def read_cpu_seconds():
        return sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")

    def find_supervisor():
        pids = [pid for pid in cluster.list_pids() if os.path.realpath(f"/proc/{pid}/exe").endswith("visor")]
        return len(pids) == 1 and len(os.listdir(f"/proc/{pids[0]}/fd")) >= 7 and pids[0]

    cluster = make_cluster().start("--hosts", 1)
    cluster.run_json("disk", "create", "root", "--size", "1M")
    cluster.run_json("vm", "create", "vm", "--disk", "root", "--driver=qemu", "--memory=32M")
    pid = wait_until(find_supervisor, "the supervisor has registered the guest")
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as connection:
        with limit_descriptors(pid, 4):
            connection.connect(Path(f"/proc/{pid}/cmdline").read_text().split("\0")[2])
            start_seconds = read_cpu_seconds()
            time.sleep(1)
            assert read_cpu_seconds() - start_seconds < 0.2
        # The supervisor closes an accepted connection whose registration is invalid.
        connection.settimeout(30)
        connection.send(b"0")
        assert connection.recv(1) == b""
