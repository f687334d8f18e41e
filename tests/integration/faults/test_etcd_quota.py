"""A catalog that reaches the quota of etcd."""

import pytest

from harness.etcd_backup import build_etcdctl_command
from harness.polling import wait_until
from harness.programs import run_program
from harness.timeouts import poll_condition, select_timeout

pytestmark = pytest.mark.default_thresholds

QUOTA_BYTES = 512 << 10


def list_filling_commands():
    for disk_index in range(50):
        disk = f"data-{disk_index}"
        yield "disk", "create", disk, "--size", "256G"
        yield from (("snapshot", "create", f"{disk}-{index}", "--disk", disk) for index in range(20))


@pytest.mark.known_bug("full_etcd_quota_leaves_no_leader", "a snapshot is deleted at the quota")
def test_a_snapshot_can_be_deleted_after_snapshots_have_filled_etcd(make_cluster, request):
    def has_space_alarm():
        return "NOSPACE" in run_program(*etcdctl, "alarm", "list", exit_code=None).stdout

    def try_command(arguments):
        """Returns False if the command fails, or once etcd has raised its alarm."""
        with cluster.start_process(*arguments) as process:
            try:
                wait_until(lambda: poll_condition(lambda: process.poll() is not None, 0.5, 0.005)
                           or has_space_alarm(), "the command ends")
                return process.poll() == 0
            finally:
                process.kill()

    cluster = make_cluster().start("--hosts", 1, f"--etcd-option=quota-backend-bytes={QUOTA_BYTES}")
    etcdctl = build_etcdctl_command(cluster)
    cluster.run_json("disk", "create", "first", "--size", "1G")
    cluster.run_json("snapshot", "create", "first", "--disk", "first")
    for arguments in list_filling_commands():
        if not try_command(arguments) and has_space_alarm():
            break
    with cluster.start_process("snapshot", "delete", "first") as deletion:
        try:
            wait_until(lambda: deletion.poll() == 0, "a snapshot is deleted at the quota",
                       select_timeout(request, 5))
        finally:
            deletion.kill()
