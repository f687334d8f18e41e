"""The upgrade of the deployment guide under load. HANDOFF_RELEASE_BUILD_DIR is a build of release 0.1.0."""

import os
import signal
from pathlib import Path

import pytest

from harness.cluster import LONG_HANDOFF_LIMITS
from harness.polling import wait_until
from harness.programs import get_program_path
from harness.qemu import QemuGuest, start_qemu_cluster, write_qemu_program
from harness.verified_load import run_verified_load

RELEASE_BUILD_DIRECTORY = os.environ.get("HANDOFF_RELEASE_BUILD_DIR")
pytestmark = pytest.mark.skipif(not RELEASE_BUILD_DIRECTORY, reason="HANDOFF_RELEASE_BUILD_DIR is not set")


def upgrade_node(cluster, name):
    """`cluster up` starts the daemon that is beside the handoff program."""
    cluster.command[0] = get_program_path("handoff")
    cluster.kill_nodes(name, signal_number=signal.SIGTERM)
    cluster.start()
    program = Path(f"/proc/{cluster.get_nodes()[name]['pid']}/exe").resolve()
    assert program.parent == get_program_path("handoff").parent


def move_vms(cluster, names, host):
    for name in names:
        if cluster.run_json("vm", "show", name)["host"] != host:
            cluster.run_json("vm", "migrate", name, "--to", host, *LONG_HANDOFF_LIMITS)
        cluster.wait_for_requests(name)


def wait_for_healthy_replicas(cluster, *keys):
    def is_healthy():
        health = cluster.run_json("cluster", "status").get("replica_health")
        return health and not any(health[key] for key in ["degraded_log_count", *keys])

    wait_until(is_healthy, "every replica is healthy")


@pytest.mark.default_thresholds
@pytest.mark.parametrize("is_adopted", [False, True])
@pytest.mark.parametrize("qemu_version", [7, 10])
def test_guests_run_and_migrate_throughout_an_upgrade(make_cluster, tmp_path, qemu_version, is_adopted):
    cluster = make_cluster()
    cluster.command[0] = Path(RELEASE_BUILD_DIRECTORY) / "bin/handoff"
    program = write_qemu_program(tmp_path / "qemu", qemu_version)
    start_qemu_cluster(cluster, "--controllers", 2, program=program)
    guest = QemuGuest(cluster, options=("--memory", "512M"), rewrite_memory_mib=4)
    boot_identity = guest.find_process("host-0").read_identity()
    with run_verified_load(cluster, ["host-0", "host-1"]) as names:
        for name in ["controller-0", "controller-1", "storage-0", "storage-1", "storage-2"]:
            upgrade_node(cluster, name)
            wait_for_healthy_replicas(cluster)
            for host in ["host-0", "host-1"]:
                move_vms(cluster, names, host)
        wait_for_healthy_replicas(cluster, "unverified_replica_count", "misplaced_log_count")
        cluster.run_json("storage", "verify")

        move_vms(cluster, names, "host-0")
        upgrade_node(cluster, "host-1")
        for host in ["host-1", "host-0", "host-1"]:
            move_vms(cluster, names, host)
        if not is_adopted:
            guest.migrate_to("host-1")
            assert "too old" in str(cluster.run_json("vm", "migrate", "linux", "--to", "host-0", exit_code=1))

        upgrade_node(cluster, "host-0")
        guest.assert_runs_only_on("host-0" if is_adopted else "host-1")
        for host in ["host-1", "host-0"] if is_adopted else ["host-0", "host-1"]:
            move_vms(cluster, names, host)
            guest.migrate_to(host)
            assert guest.find_process(host).read_identity() == boot_identity
    guest.assert_file_system_is_clean()
    vm = cluster.run_json("vm", "start", "linux")
    assert guest.find_process(vm["host"]).read_identity() == (vm["spec"]["qemu"]["uuid"], ["raw", "root"])
    cluster.run_json("vm", "stop", "linux")
    cluster.wait_until_replicas_match()
