"""Commands on a disk that wait for the deletion of its VM."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.polling import wait_until
from harness.timeouts import DEFAULT_TIMEOUT_SECONDS, run_to_outcome


@pytest.mark.known_bug("existing_disk_not_found_during_vm_delete", "an existing disk is not found")
def test_a_snapshot_and_a_resize_find_the_disk_of_a_vm_that_is_being_deleted(make_cluster):
    def start_command(method, *arguments):
        outcome = executor.submit(run_to_outcome, cluster, DEFAULT_TIMEOUT_SECONDS, *arguments)
        wait_until(lambda: outcome.done() or method in str(cluster.run_json("command", "list", "--pending")),
                   f"{method} has arrived")
        return outcome

    cluster = make_cluster().start("--hosts", 1)
    cluster.create_workload_vm("web")
    cluster.signal_nodes(signal.SIGSTOP, "host-0")
    with ThreadPoolExecutor() as executor:
        start_command("DeleteVm", "vm", "delete", "web")
        outcomes = [start_command("CreateSnapshot", "snapshot", "create", "daily", "--disk", "web-0"),
                    start_command("ResizeDisk", "disk", "resize", "web-0", "--size", "2G")]
        cluster.signal_nodes(signal.SIGCONT, "host-0")
    cluster.run_json("disk", "show", "web-0")
    errors = [outcome.result().get("error", {}) for outcome in outcomes]
    assert all(error.get("code") != "not_found" for error in errors), (
        f"an existing disk is not found: {errors}")
