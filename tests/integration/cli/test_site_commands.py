"""The verdict of `cluster status`, and a site's shutdown and cold start."""

import os
import re
import signal

from harness.cluster import remove_boot_records
from harness.polling import wait_until
from harness.programs import Cli
from harness.qemu import TICKING_BOOT_SECTOR, QemuGuest, boot_sector, list_qemu_processes, start_qemu_cluster


def get_vm_states(cluster):
    return {vm["name"]: vm["state"] for vm in cluster.run_json("vm", "list")["vms"]}


def wait_for_verdict(cluster, expected_verdict, *expected_problems):
    """Returns all problems. Another problem can cause the verdict before expected_problems appear."""
    def find_status():
        status = cluster.run_json("cluster", "status")
        has_problems = set(expected_problems) <= set(status["problems"])
        return status["verdict"] == expected_verdict and has_problems and status

    return wait_until(find_status, f"the cluster is {expected_verdict}")["problems"]


def test_status_begins_with_a_verdict_and_has_the_versions(make_cluster):
    cluster = make_cluster().start("--hosts", 1)
    cluster.create_workload_vm("web")
    assert wait_for_verdict(cluster, "healthy") == []
    assert cluster.run_text("cluster", "status").stdout.startswith("The cluster is healthy.\n")
    version = cluster.run_json("--version")["version"]
    assert {node["version"] for node in cluster.get_nodes().values() if node["role"] != "etcd"} == {version}

    cluster.kill_nodes("storage-2")
    wait_for_verdict(cluster, "degraded", "storage down: storage-2")
    cluster.kill_nodes("host-0")
    expected_problem = "VMs that should run and are not served: 1"
    assert wait_for_verdict(cluster, "critical", expected_problem)[0] == expected_problem
    cluster.kill_nodes("controller-0")
    assert "critical:\n  - no controller answers" in cluster.run_text("cluster", "status").stdout


def test_the_verdict_shows_a_stopped_rollout_and_a_hung_hypervisor(make_cluster, tmp_path):
    cluster = start_qemu_cluster(make_cluster())
    cluster.run_json("rollout", "--role", "storage", "--exec", "false", "--log-dir", tmp_path, exit_code=1)
    assert wait_for_verdict(cluster, "warning") == [
        "rollout-1 is incomplete; see 'handoff rollout status rollout-1'"]
    cluster.run_json("rollout", "cancel")
    assert wait_for_verdict(cluster, "healthy") == []

    boot_sector(cluster, TICKING_BOOT_SECTOR)
    os.kill(list_qemu_processes(cluster)[0].pid, signal.SIGSTOP)
    wait_until(lambda: get_vm_states(cluster) == {"vm": "unresponsive"}, "the VM is unresponsive")
    assert wait_for_verdict(cluster, "critical")[0] == "VMs that should run and are not served: 1"


def test_the_verdict_shows_that_one_of_three_controllers_is_down(make_cluster, tmp_path):
    cluster = make_cluster().start("--hosts", 1, "--controllers", 3)
    # Without the cluster's directory, the client cannot see the processes.
    config_path = tmp_path / "remote.toml"
    config_path.write_text(re.sub(r"(?m)^local_cluster.*$", "", cluster.config_path.read_text()))
    remote_client = Cli(config_path)
    wait_for_verdict(remote_client, "warning")
    cluster.kill_nodes("controller-2", signal_number=signal.SIGTERM)
    wait_until(lambda: "only 2 of the 3 controllers in the config file are up"
               in wait_for_verdict(remote_client, "degraded"), "the verdict names the cause")


def test_a_site_starts_the_vms_that_ran_although_a_server_stays_down(make_cluster):
    guest = QemuGuest(start_qemu_cluster(make_cluster()), power_off=1)
    cluster = guest.cluster
    synced_version = guest.wait_for_progress()["synced_version"]
    for name in ["load", "parked"]:
        cluster.create_workload_vm(name, requests_per_second=50)
    cluster.run_json("vm", "stop", "parked")
    cluster.attach_new_disk("data")

    assert "--yes" in cluster.expect_error("cluster", "shutdown", exit_code=2)
    result = cluster.run_json("cluster", "shutdown", "--yes", exit_code=1)
    assert [entry["name"] for entry in result["remaining"]] == ["data"]
    result = cluster.run_json("cluster", "shutdown", "--yes", "--force")
    assert (result["marked_vm_count"], result["forced_vms"], result["detached_disks"]) == (2, [], ["data"])

    cluster.run_json("cluster", "kill", *cluster.get_nodes())
    remove_boot_records(cluster)
    cluster.start()
    cluster.kill_nodes("storage-2")
    assert set(get_vm_states(cluster).values()) == {"stopped"}
    assert "VMs that wait for 'handoff cluster start': 2" in cluster.run_json("cluster", "status")["problems"]
    # A read-only catalog would fail the command after its short timeout.
    wait_until(lambda: not cluster.run_json("cluster", "status")["catalog"]["is_read_only"],
               "the catalog is writable")
    assert cluster.run_json("cluster", "start", "--timeout", "1s")["started_vm_count"] == 2
    assert get_vm_states(cluster) == {"linux": "running", "load": "running", "parked": "stopped"}
    assert guest.wait_for_boot()["recovered_version"] >= synced_version

    cluster.run_json("vm", "stop", "load")
    assert cluster.run_json("cluster", "start", "--timeout", "1s")["started_vm_count"] == 0
    assert cluster.check_history()["boot_count"] == 3


def test_a_guest_that_cannot_boot_says_so_and_is_stopped_only_by_force(make_cluster):
    cluster = start_qemu_cluster(make_cluster())
    # The first sector of a UEFI-only disk has a partition table, and no code.
    boot_sector(cluster, bytes(446) + b"\xee" * 64 + b"\x55\xaa")
    output = wait_until(lambda: cluster.run_json("vm", "console", "vm")["output"], "the console has output")
    assert "no disk has BIOS boot code" in output

    assert "do not power off" in cluster.run_json("cluster", "shutdown", "--yes", "--timeout", "1s",
                                                  exit_code=1)["error"]["message"]
    assert get_vm_states(cluster) == {"vm": "running"}
    assert cluster.run_json("cluster", "shutdown", "--yes", "--timeout", 0, "--force")["forced_vms"] == ["vm"]
    cluster.run_json("cluster", "start", "--forget")
    assert cluster.run_json("cluster", "start")["started_vm_count"] == 0
    assert get_vm_states(cluster) == {"vm": "stopped"}
