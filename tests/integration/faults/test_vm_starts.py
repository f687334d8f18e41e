"""Starts and restarts of VMs that overlap with an outage, a crash, a power-off or another command."""

import contextlib
import json
import os
import signal
from pathlib import Path

import pytest

from harness.nbd_client import connect_to_export
from harness.network_namespace import network_namespace  # noqa: F401
from harness.polling import wait_until
from harness.programs import run_program
from harness.qemu import OBSERVED_QEMU, TICKING_BOOT_SECTOR, boot_sector, list_qemu_processes, wait_for_state
from harness.timeouts import poll_condition
from promise_check.partitions import Partitioner

pytestmark = pytest.mark.default_thresholds

# Enables the ACPI power button, prints "R\n" on the serial port, polls for the button, and enters S5.
POWER_OFF_BOOT_SECTOR = bytes.fromhex("fa ba0206b80001ef baf803b052eeb00aee ba0006eda9000174fa ba0406b80020ef"
                                      "f4ebfd").ljust(510, b"\0") + b"\x55\xaa"


def create_idle_vm(cluster, name, *options):
    cluster.run_json("disk", "create", name, "--size", "16M")
    cluster.run_json("vm", "create", name, "--disk", name, "--driver", "workload",
                     "--workload", "requests-per-second=5", *options)


def get_vm(cluster, name):
    return cluster.run_json("vm", "show", name)


def wait_until_host_is_down(cluster, name):
    wait_until(lambda: any((host["name"], host["state"]) == (name, "down")
                           for host in cluster.run_json("host", "list")["hosts"]), f"{name} is down")


@pytest.mark.known_bug("start_in_outage_kills_live_guest", "the start has replaced the live guest")
@pytest.mark.usefixtures("network_namespace")
def test_a_start_in_a_wide_outage_keeps_the_guest_of_a_vm_that_should_run(scratch_directory, make_cluster):
    def start_and_check_host():
        cluster.run_json("vm", "start", "vm", exit_code=None)
        return get_vm(cluster, "vm")["host"] == "host-2"

    cluster = make_cluster()
    partitioner = Partitioner(cluster, "bin", scratch_directory)
    cluster.start("--hosts", 3, "--host-option=max-dirty-age=10m",
                  "--controller-option=takeover-grace-period=10m")
    boot_sector(cluster, TICKING_BOOT_SECTOR)
    create_idle_vm(cluster, "other", "--host", "host-1")
    processes = list_qemu_processes(cluster)
    connect_to_export(cluster.run_json("disk", "show", "root")["owner"]).pwrite(b"a" * 4096, 65536)
    with partitioner.cut_off(["host-0", "host-1"]):
        for name in ("host-0", "host-1"):
            wait_until_host_is_down(cluster, name)
        assert not poll_condition(start_and_check_host, 30, 0.5), "the start has replaced the live guest"
    cluster.start()
    wait_for_state(cluster, "vm", "running")
    assert list_qemu_processes(cluster) == processes
    export = connect_to_export(cluster.run_json("disk", "show", "root")["owner"])
    assert export.pread(4096, 65536) == b"a" * 4096


@pytest.mark.known_bug("rejected_start_boots_powered_off_vm", "the VM boots after the rejected start")
@pytest.mark.usefixtures("network_namespace")
def test_a_rejected_start_does_not_boot_a_vm_that_has_just_powered_itself_off(make_cluster):
    cluster = make_cluster().start("--host-option", f"qemu-program={OBSERVED_QEMU}",
                                   "--controller-option", "node-timeout=1m")
    boot_sector(cluster, POWER_OFF_BOOT_SECTOR)
    cluster.run_json("host", "cordon", "host-1")
    wait_until(lambda: "R\n" in cluster.run_json("vm", "console", "vm")["output"].replace("\r", ""),
               "the guest has booted")
    [process] = list_qemu_processes(cluster)
    monitor = process.connect_monitor()

    # The controller can still call the host, but receives no report.
    port = cluster.get_nodes()["controller-0"]["listen_address"].rpartition(":")[2]
    run_program("nft", "table ip reports { chain output { type filter hook output priority 0; "
                f"tcp dport {port} drop; }}; }}")
    cluster.run_json("vm", "shutdown", "vm")
    monitor.wait_for_event("SHUTDOWN")
    wait_until(lambda: "is already on host" not in cluster.expect_error("vm", "start", "vm", "--host=host-1"),
               "the host has noticed the power-off")
    run_program("nft", "delete table ip reports")
    wait_until(lambda: process not in list_qemu_processes(cluster), "the guest's QEMU has ended")

    cluster.kill_nodes("controller-0", signal_number=signal.SIGTERM)
    cluster.start()
    state = get_vm(cluster, "vm")["state"]
    assert state == "stopped" and not list_qemu_processes(cluster), \
        f"the VM boots after the rejected start: state={state}"


@pytest.mark.known_bug("superseded_command_reported_pending", "the superseded start exits with 3")
def test_a_start_that_is_superseded_while_its_client_waits_fails(make_cluster):
    def list_starts(*options):
        commands = cluster.run_json("command", "list", *options)["commands"]
        return [command for command in commands if command["method"] == "StartVm"]

    def supersede_start():
        """Returns the start's exit code, or None if it returned before the stop had superseded it."""
        cluster.start()
        cluster.signal_nodes(signal.SIGSTOP, "host-0")
        with cluster.start_process("--json", "vm", "start", "web", "--host", "host-0") as process:
            wait_until(lambda: list_starts("--pending") or process.poll() is not None, "the start is pending")
            cluster.run_json("vm", "stop", "web", exit_code=None)
            message = json.loads(process.communicate()[0])["error"]["message"]
        cluster.signal_nodes(signal.SIGCONT, "host-0")
        command = list_starts()[-1]
        has_received_outcome = command["state"] == "superseded" and command["reason"] in message
        return process.returncode if has_received_outcome else None

    cluster = make_cluster().start("--hosts", 1)
    create_idle_vm(cluster, "web", "--stopped")
    exit_code = wait_until(supersede_start, "a start is superseded while its client waits", 300)
    assert exit_code == 1, f"the superseded start exits with {exit_code}"


@pytest.mark.known_bug("delayed_start_breaks_anti_affinity", "both VMs of the group run on host-0")
def test_an_unanswered_start_counts_for_anti_affinity(make_cluster, tmp_path):
    gate_path = tmp_path / "gate"
    program = tmp_path / "gated-qemu"
    program.write_text(f'#!/bin/sh\nwhile [ -e {gate_path} ]; do sleep 0.05; done\n'
                       'exec qemu-system-x86_64 "$@"\n')
    program.chmod(0o755)
    cluster = make_cluster().start("--host-option", f"qemu-program={program}",
                                   "--controller-option", "takeover-grace-period=1s")
    boot_sector(cluster, TICKING_BOOT_SECTOR, "--anti-affinity", "pair")
    cluster.run_json("vm", "stop", "vm")
    create_idle_vm(cluster, "second", "--anti-affinity", "pair", "--host", "host-1")

    # The host executes the start when it continues, and the gate prolongs that.
    gate_path.touch()
    cluster.signal_nodes(signal.SIGSTOP, "host-0")
    cluster.kill_nodes("host-1")
    cluster.run_json("vm", "start", "vm", "--host", "host-0", exit_code=3)
    for name in ("host-0", "host-1"):
        wait_until_host_is_down(cluster, name)
    cluster.signal_nodes(signal.SIGCONT, "host-0")

    def list_vms_on_host():
        vms = cluster.run_json("vm", "list")["vms"]
        return [vm["name"] for vm in vms if (vm["state"], vm["host"]) == ("running", "host-0")]

    poll_condition(list_vms_on_host, 20)
    gate_path.unlink()
    wait_until(list_vms_on_host, "a VM runs on host-0")
    assert not poll_condition(lambda: len(list_vms_on_host()) > 1, 15), "both VMs of the group run on host-0"


@pytest.mark.known_bug("crash_backoff_loses_capacity", "the low VM has taken the capacity")
def test_a_critical_vm_keeps_its_capacity_during_its_crash_backoff(make_cluster):
    def kill_guests():
        for pid in cluster.list_pids():
            with contextlib.suppress(OSError):
                if Path(f"/proc/{pid}/exe").resolve().name == "handoff-guest":
                    os.kill(pid, signal.SIGKILL)

    def has_restarted():
        batch, database = get_vm(cluster, "batch"), get_vm(cluster, "database")
        assert batch["host"] != "host-1", "the low VM has taken the capacity"
        return database["state"] == "running" and database["epoch"] > epoch

    cluster = make_cluster().start("--host-option=max-vms=1", "--controller-option=takeover-grace-period=1s")
    create_idle_vm(cluster, "batch", "--host", "host-0", "--restart-priority", "low")
    create_idle_vm(cluster, "database", "--host", "host-1", "--restart-priority", "critical")
    cluster.kill_nodes("host-0")
    wait_until_host_is_down(cluster, "host-0")
    wait_until(lambda: "capacity" in get_vm(cluster, "batch")["reason"], "the low VM waits for capacity")
    for _ in range(5):
        epoch = get_vm(cluster, "database")["epoch"]
        kill_guests()
        wait_until(has_restarted, "the critical VM has restarted")
