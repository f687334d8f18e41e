"""A leader recognizes `etcdctl snapshot restore` by etcd's Raft index, and takes no restart for one."""

import contextlib
import json
import subprocess

import pytest

from harness.etcd_backup import EtcdBackup
from harness.polling import wait_until

# Their transactions take the Raft index far above that of a new log.
DISK_COUNT = 20


@contextlib.contextmanager
def run_daemon(arguments):
    """`cluster up` would start every node."""
    with subprocess.Popen(arguments, stderr=subprocess.DEVNULL) as process:
        try:
            yield
        finally:
            process.kill()


@pytest.mark.parametrize("is_restored", [True, False])
def test_a_restored_etcd_is_recognized_without_any_node(cluster, scratch_directory, is_restored):
    for index in range(DISK_COUNT):
        cluster.run_json("disk", "create", f"old-{index}", "--size", "1M")
    backup = EtcdBackup(cluster, scratch_directory)
    cluster.run_json("disk", "create", "new", "--size", "1M")
    etcd_arguments, controller_arguments = map(cluster.read_arguments, ["etcd-0", "controller-0"])
    cluster.kill_nodes(*cluster.get_nodes())
    if is_restored:
        backup.replace_etcd_data()

    def show_new_disk():
        response = json.loads(cluster.run_text("--json", "disk", "show", "new", exit_code=None).stdout)
        error = response.get("error", {})
        is_from_leader = error.get("code") != "unavailable" or "read-only" in error["message"]
        return response if is_from_leader else None

    with run_daemon(etcd_arguments), run_daemon(controller_arguments):
        response = wait_until(show_new_disk, "the controller leads")
    if is_restored:
        assert "etcd may lack the latest records" in response["error"]["message"]
    else:
        assert response["name"] == "new"
