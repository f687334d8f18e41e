"""What an operator can do to the data directories and names of a local cluster's nodes."""

import os
import re
import shutil
import signal
from pathlib import Path

from harness.programs import run_program


def get_data_directory(cluster, name):
    return cluster.directory / "data" / name


def copy_data_directory(cluster, name, copy_path, while_frozen=lambda: None):
    """The copy is crash-consistent, because the node is frozen meanwhile."""
    shutil.rmtree(copy_path, ignore_errors=True)
    [pid] = cluster.signal_nodes(signal.SIGSTOP, name)
    try:
        run_program("cp", "-a", "--sparse=always", get_data_directory(cluster, name), copy_path)
        while_frozen()
    finally:
        os.kill(pid, signal.SIGCONT)
    return copy_path


def replace_data_directory(cluster, name, source_path):
    """Precondition: the node is down."""
    shutil.rmtree(get_data_directory(cluster, name))
    shutil.move(source_path, get_data_directory(cluster, name))


def list_shard_directories(cluster, name):
    return sorted(get_data_directory(cluster, name).glob("*/shard-[0-9]"))


def run_second_daemon(cluster, name, data_directory):
    """Runs a daemon with the options of a running node at another port. Returns the refusal in its log."""
    arguments = Path(f"/proc/{cluster.get_nodes()[name]['pid']}/cmdline").read_text().split("\0")[:-1]
    arguments = [argument for argument in arguments
                 if not re.match("--(data-dir|socket-dir|listen|metrics-listen)=", argument)]
    return run_program(*arguments, f"--data-dir={data_directory}", "--listen=127.0.0.1:0", exit_code=1).stderr


def list_boot_records(cluster, name="*"):
    return [path for server_directory in (cluster.directory / "data").glob(f"{name}/{'[0-9a-f]' * 16}")
            for path in Path("/dev/shm").glob(f"handoff-storage-{server_directory.name}-*")]


def remove_boot_records(cluster, name="*"):
    """Does to /dev/shm what a reboot would. Precondition: the servers are down."""
    for path in list_boot_records(cluster, name):
        path.unlink(missing_ok=True)


def cut_power(cluster, *names):
    """Kills the nodes as if their machines had lost power, except that their unsynced writes survive."""
    cluster.kill_nodes(*names)
    for name in names:
        remove_boot_records(cluster, name)
