"""A running cluster of the previous release upgrades under verified load.

HANDOFF_RELEASE_BUILD_DIR names the build directory of that release. docs/upgrading.md has the steps.
"""

import concurrent.futures
import os
import random
import shlex
import signal
import threading
from pathlib import Path

import pytest

from harness.cluster import LONG_HANDOFF_LIMITS
from harness.command_history import CommandHistory
from harness.domain import start_libvirt_cluster
from harness.etcd_backup import EtcdBackup
from harness.nbd_client import connect_to_export, write_flushed_data
from harness.polling import wait_until
from harness.programs import get_program_path, run_program
from harness.qemu import QemuGuest, start_qemu_cluster, write_qemu_program
from harness.rollouts import GatedCommand, start_runner, wait_for_states
from harness.verified_load import run_verified_load

pytestmark = pytest.mark.skipif("HANDOFF_RELEASE_BUILD_DIR" not in os.environ,
                                reason="needs the previous release")

BLOCK_SIZE = 4096
BLOCK_COUNT = 256
MIB = 1 << 20


def write_and_verify(export, should_stop):
    """Returns the expected contents and the number of writes."""
    contents = bytearray(BLOCK_COUNT * BLOCK_SIZE)
    write_count = 0
    while not should_stop.wait(0.005):
        offset = random.randrange(BLOCK_COUNT) * BLOCK_SIZE
        assert export.pread(BLOCK_SIZE, offset) == contents[offset:offset + BLOCK_SIZE]
        contents[offset:offset + BLOCK_SIZE] = block = random.randbytes(BLOCK_SIZE)
        export.pwrite(block, offset)
        export.flush()
        write_count += 1
    return contents, write_count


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


def select_previous_release(cluster):
    cluster.command[0] = Path(os.environ["HANDOFF_RELEASE_BUILD_DIR"]) / "bin/handoff"
    return cluster


def start_previous_release(cluster):
    select_previous_release(cluster)
    cluster.run_json("cluster", "up", "--dir", cluster.directory, "--hosts", 3, "--storage", 4,
                     "--controllers", 2, "--host-option", f"history-dir={cluster.history_directory}")
    return cluster


def test_a_tls_cluster_of_the_previous_release_upgrades_under_load(make_cluster):
    cluster = start_previous_release(make_cluster())
    assert (cluster.directory / "tls").is_dir()
    vm_names = ["web", "mail"]
    for name in vm_names:
        cluster.create_workload_vm(name)
    export = connect_to_export(cluster.attach_new_disk("data", "host-1", BLOCK_COUNT * BLOCK_SIZE))
    cluster.run_json("host", "cordon", "host-2")

    should_stop = threading.Event()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        writer = executor.submit(write_and_verify, export, should_stop)
        try:
            first_name = cluster.find_leader("controller")
            upgrade_node(cluster, first_name)
            second_name = cluster.find_leader("controller")
            assert second_name != first_name
            cluster.run_json("disk", "create", "under-old-leader", "--size", "1M")
            upgrade_node(cluster, second_name)
            cluster.wait_for_success("disk", "create", "on-old-servers", "--size", "1M")
            assert len(cluster.run_json("catalog", "show")["status"]["members"]) == 3

            for index in range(4):
                cluster.wait_for_success("storage", "check-reboot", f"storage-{index}")
                upgrade_node(cluster, f"storage-{index}")
        finally:
            should_stop.set()
        contents, write_count = writer.result()
    assert write_count > 0

    # A restart of its host ends a stand-in guest, so these move from an old host to a new one.
    upgrade_node(cluster, "host-1")
    for name in vm_names:
        assert cluster.run_json("vm", "migrate", name, "--to", "host-1",
                                *LONG_HANDOFF_LIMITS)["outcome"] == "completed"
    for name in ("host-0", "host-2"):
        upgrade_node(cluster, name)

    # The catalog has everything: an empty etcd loses nothing.
    cluster.kill_nodes("controller-0", "controller-1")
    cluster.wipe_node("etcd-0")
    wait_until(lambda: not cluster.run_json("catalog", "show")["status"]["is_read_only"],
               "the catalog is open")
    assert cluster.list_cordoned_hosts() == ["host-2"]
    assert {"under-old-leader", "on-old-servers"} < {
        disk["name"] for disk in cluster.run_json("disk", "list")["disks"]}
    for name in vm_names:
        cluster.wait_for_requests(name)
        assert cluster.run_json("vm", "stop", name)["restart_count"] == 0
    cluster.check_history()
    cluster.run_json("disk", "detach", "data")
    cluster.wait_until_replicas_match()
    cluster.run_json("disk", "export", "data", cluster.directory / "data.raw")
    assert (cluster.directory / "data.raw").read_bytes() == contents


@pytest.mark.default_thresholds
def test_the_documented_steps_keep_a_linux_guest_which_is_then_snapshotted_limited_and_drained(
        make_cluster, scratch_directory):
    cluster = select_previous_release(make_cluster())
    program = write_qemu_program(scratch_directory / "qemu", 10)
    start_qemu_cluster(cluster, "--controllers", 2, program=program, accelerator="tcg", compression=None)
    guest = QemuGuest(cluster, rewrite_memory_mib=4)
    patch_command = GatedCommand(cluster)

    # Step 1. The rollout is interrupted in the command of host-1, which has no guest.
    with start_runner(cluster, "host-1", *patch_command.arguments) as runner:
        patch_command.wait_for_run("host-1")
        wait_for_states(cluster, "executing")
        runner.send_signal(signal.SIGINT)
        runner.communicate()
    EtcdBackup(cluster, scratch_directory)

    # Steps 2 and 3.
    for name in ("controller-0", "controller-1"):
        upgrade_node(cluster, name)
    wait_until(lambda: not cluster.wait_for_success("catalog", "show")["status"]["is_read_only"],
               "the catalog is open")
    guest.wait_for_progress()

    # Step 4.
    handoff = shlex.join(map(str, cluster.command))
    restart = f'{handoff} cluster kill "$HANDOFF_HOST" && {handoff} cluster up --dir {cluster.directory}'
    cluster.run_json("rollout", "--role", "storage", "--wait-for", "restart", "--soak", "200ms",
                     "--log-dir", scratch_directory, "--exec", restart)
    guest.wait_for_progress()

    # Steps 6 and 7. The signal of a reload would end a daemon of the previous release, and its guests.
    run_program(get_program_path("handoff-host"), "reload", cluster.get_nodes()["host-0"]["pid"], exit_code=1)
    for name in ("host-0", "host-1"):
        upgrade_node(cluster, name)
    guest.assert_runs_only_on("host-0")
    patch_command.end_run("host-1")
    assert cluster.run_json("rollout", "resume", *patch_command.log_arguments)["progress"] == "1/1 done"
    # The soak has moved the guest.
    guest.assert_runs_only_on("host-1")
    version = cluster.run_text("--version").stdout.split()[-1]
    assert {node["version"] for node in cluster.get_nodes().values() if node["role"] != "etcd"} == {version}

    cluster.run_json("snapshot", "create", "upgraded", "--vm", "linux")
    cluster.run_json("disk", "limit", "raw", "--iops", 200)
    guest.wait_for_progress()
    drain = cluster.run_json("host", "drain", "host-1", *LONG_HANDOFF_LIMITS)
    assert drain["migrations"]["completed"] == 1
    guest.assert_runs_only_on("host-0")
    assert cluster.run_json("disk", "show", "raw")["limits"]["iops"] == 200

    # The first run of e2fsck replays the journal of the mounted file system.
    path = scratch_directory / "root.raw"
    cluster.run_json("snapshot", "export", "upgraded/root", path)
    run_program("/usr/sbin/e2fsck", "-p", "-E", "journal_only", path)
    run_program("/usr/sbin/e2fsck", "-fn", path)
    cluster.run_json("snapshot", "delete", "upgraded")
    guest.wait_for_progress()
    guest.assert_file_system_is_clean()
    cluster.wait_until_replicas_match()


@pytest.mark.parametrize("upgraded_server_count", [0, 2, 4])
def test_a_disk_with_layers_reaches_no_host_of_the_previous_release(make_cluster, scratch_directory,
                                                                    upgraded_server_count):
    cluster = start_previous_release(make_cluster())
    contents = write_flushed_data(connect_to_export(cluster.attach_new_disk("data")), MIB)
    cluster.create_workload_vm("web")
    for name in ("controller-0", "controller-1"):
        upgrade_node(cluster, name)
    cluster.wait_for_success("disk", "create", "unused", "--size", "1M")
    for index in range(upgraded_server_count):
        cluster.wait_for_success("storage", "check-reboot", f"storage-{index}")
        upgrade_node(cluster, f"storage-{index}")
    upgrade_node(cluster, "host-1")

    def assert_is_refused(*arguments):
        assert "version 0.2" in cluster.expect_error(*arguments)

    assert_is_refused("snapshot", "create", "refused", "--disk", "data")
    assert_is_refused("snapshot", "create", "refused", "--vm", "web")
    assert_is_refused("disk", "limit", "data", "--iops", 100)
    assert cluster.run_json("disk", "top", "--interval", "100ms")["unanswered_hosts"] == ["host-0"]

    export = connect_to_export(cluster.transfer_disk("data", "host-1"))
    cluster.run_json("snapshot", "create", "old", "--disk", "data")
    new_contents = write_flushed_data(export, BLOCK_SIZE) + contents[BLOCK_SIZE:]
    assert_is_refused("disk", "transfer", "data", "--to", "host-0")
    assert_is_refused("disk", "attach", "data", "--host", "host-0", "--incoming")
    assert_is_refused("disk", "attach", "data", "--host", "host-0", "--takeover")
    assert export.pread(MIB, 0) == new_contents
    cluster.run_json("disk", "detach", "data")

    cluster.run_json("disk", "create", "clone", "--snapshot", "old")
    cluster.run_json("snapshot", "export", "old", scratch_directory / "old.raw")
    cluster.run_json("disk", "import", "restored", scratch_directory / "old.raw")
    cluster.run_json("snapshot", "delete", "old")
    for name, expected_contents in [("data", new_contents), ("clone", contents), ("restored", contents)]:
        assert_is_refused("disk", "attach", name, "--host", "host-0")
        assert_is_refused("vm", "create", "refused", "--host=host-0", "--disk", name, "--driver=workload")
        export = connect_to_export(cluster.run_json("disk", "attach", name, "--host", "host-1"))
        assert export.pread(MIB, 0) == expected_contents

    move_vms(cluster, ["web"], "host-1")
    cluster.run_json("snapshot", "create", "running", "--vm", "web")
    cluster.run_json("vm", "stop", "web")
    assert_is_refused("vm", "start", "web", "--host", "host-0")
    assert cluster.run_json("vm", "start", "web")["host"] == "host-1"
    cluster.wait_for_requests("web")
    cluster.run_json("vm", "stop", "web")
    cluster.check_history()
    cluster.wait_until_replicas_match()


@pytest.mark.parametrize("upgraded_server_count", [0, 2, 4])
def test_a_backup_of_the_previous_release_undoes_no_command(make_cluster, scratch_directory,
                                                            upgraded_server_count):
    cluster = start_previous_release(make_cluster())
    history = CommandHistory(cluster, scratch_directory)
    for name in ("controller-0", "controller-1"):
        upgrade_node(cluster, name)
    cluster.wait_for_success("host", "cordon", "host-2")
    for index in range(upgraded_server_count):
        cluster.wait_for_success("storage", "check-reboot", f"storage-{index}")
        upgrade_node(cluster, f"storage-{index}")

    history.backup.restore_snapshot()
    history.assert_nothing_is_undone()


@pytest.mark.default_thresholds
@pytest.mark.parametrize("is_adopted", [False, True])
@pytest.mark.parametrize("qemu_version, vcpu_count", [(7, 1), (10, 1), (10, 2)])
def test_guests_run_and_migrate_throughout_an_upgrade(make_cluster, tmp_path, qemu_version, vcpu_count,
                                                      is_adopted):
    """The previous release boots a guest with one vCPU with device set 2, and others with device set 1."""
    cluster = select_previous_release(make_cluster())
    program = write_qemu_program(tmp_path / "qemu", qemu_version)
    start_qemu_cluster(cluster, "--controllers", 2, program=program, accelerator="tcg", compression=None)
    guest = QemuGuest(cluster, options=("--memory", "512M", "--vcpus", vcpu_count), rewrite_memory_mib=4)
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
            assert "cannot receive RAM" in cluster.expect_error("vm", "migrate", "linux", "--to", "host-0")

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


def test_a_libvirt_guest_of_the_previous_release_survives_an_upgrade_and_migrates(make_libvirtd,
                                                                                  make_cluster):
    libvirtds = [make_libvirtd(f"host-{index}").start() for index in (0, 1)]
    cluster = start_libvirt_cluster(select_previous_release(make_cluster()), libvirtds)
    guest = QemuGuest(cluster, driver="libvirt", rewrite_memory_mib=4)
    for name in ["controller-0", "storage-0", "storage-1", "storage-2", "host-1"]:
        upgrade_node(cluster, name)
        wait_for_healthy_replicas(cluster)
    upgrade_node(cluster, "host-0")
    guest.assert_runs_only_on("host-0")
    for host in ["host-1", "host-0"]:
        guest.migrate_to(host)
    guest.assert_file_system_is_clean()
