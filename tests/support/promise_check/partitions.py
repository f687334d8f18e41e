"""Cuts daemons off in a private network namespace. Each has its own group ID, by which nftables finds it."""

import contextlib
import ctypes
import itertools
import shutil

from harness.programs import get_program_path, run_program

CLONE_NEWNET = 0x40000000
DAEMON_ROLES = ("controller", "storage", "host")
MAX_NODE_COUNT = 16


def get_group_id(node_name):
    role, index = node_name.split("-")
    return 60000 + MAX_NODE_COUNT * DAEMON_ROLES.index(role) + int(index)


@contextlib.contextmanager
def enter_network_namespace():
    """For the calling thread and its future children. It needs root."""
    libc = ctypes.CDLL(None, use_errno=True)
    with open("/proc/thread-self/ns/net") as previous_namespace:
        assert libc.unshare(CLONE_NEWNET) == 0, f"unshare failed: errno={ctypes.get_errno()}"
        try:
            run_program("ip", "link", "set", "lo", "up")
            yield
        finally:
            assert libc.setns(previous_namespace.fileno(), CLONE_NEWNET) == 0


class Partitioner:
    """Precondition: the cluster has not started, and the thread is in enter_network_namespace."""

    def __init__(self, cluster, program_directory, wrapper_directory):
        self.marks = itertools.count(1)
        # `cluster up` starts the daemons that are beside the real file.
        cluster.command[0] = shutil.copy(get_program_path("handoff", program_directory), wrapper_directory)
        for role in DAEMON_ROLES:
            path = wrapper_directory / f"handoff-{role}"
            path.write_text(
                f'#!/bin/bash\n[[ "$*" =~ --name={role}-([0-9]+) ]]\n'
                f'exec setpriv --keep-groups --regid $(({get_group_id(f"{role}-0")} + BASH_REMATCH[1])) '
                f'{get_program_path(path.name, program_directory)} "$@"\n')
            path.chmod(0o755)

    @contextlib.contextmanager
    def cut_off(self, names):
        """Drops both directions of each TCP connection, from the first packet that one of the nodes sends."""
        mark = next(self.marks)
        group_ids = ", ".join(str(get_group_id(name)) for name in names)
        rules = f"meta l4proto tcp meta skgid {{ {group_ids} }} ct mark set {mark}; ct mark {mark} drop;"
        run_program("nft", f"table ip partition{mark} {{ chain output {{ type filter hook output priority 0; "
                    f"{rules} }}; }}")
        try:
            yield
        finally:
            run_program("nft", f"delete table ip partition{mark}")
