"""Two copies of a QEMU guest never execute at once, and a restart never strands a guest."""

import os
import signal
import time
from pathlib import Path

import pytest

from harness.cluster import is_process_stopped
from harness.polling import wait_until
from harness.programs import run_program
from harness.qemu import QemuGuest, list_qemu_processes, start_qemu_cluster

# Longer than the storage lease and the controller's lease.
OUTAGE_SECONDS = 6
STORAGE_QUORUM = ["storage-0", "storage-1"]


def continue_processes(pids):
    for pid in pids:
        os.kill(pid, signal.SIGCONT)


def read_oom_adjustment(pid):
    return int(Path(f"/proc/{pid}/oom_score_adj").read_text())


@pytest.mark.parametrize("signal_number", [signal.SIGSTOP, signal.SIGTERM], ids=["frozen", "stopped"])
def test_the_old_copy_is_stopped_before_its_replacement_starts(make_cluster, signal_number):
    cluster = start_qemu_cluster(make_cluster(), "--controller-option", "host-restart-timeout=8s")
    guest = QemuGuest(cluster)
    old_copy = guest.find_process("host-0")
    host_pids = cluster.signal_nodes(signal_number, "host-0")
    wait_until(lambda: len(list_qemu_processes(cluster)) == 2, "the replacement starts")
    assert is_process_stopped(old_copy.pid)
    guest.wait_for_boot()
    assert is_process_stopped(old_copy.pid)

    if signal_number == signal.SIGSTOP:
        continue_processes(host_pids)
    cluster.start()
    guest.assert_runs_only_on("host-1")
    guest.assert_file_system_is_clean()


def test_only_the_loss_of_both_storage_and_the_controller_stops_a_guest(make_cluster):
    cluster = start_qemu_cluster(make_cluster())
    guest = QemuGuest(cluster)
    process = guest.find_process("host-0")
    nodes = cluster.get_nodes()
    assert read_oom_adjustment(process.pid) == min(read_oom_adjustment(nodes["host-0"]["pid"]) + 1000, 1000)
    controller_pids = [node["pid"] for node in nodes.values() if node["role"] == "controller"]

    storage_pids = cluster.signal_nodes(signal.SIGSTOP, *STORAGE_QUORUM)
    time.sleep(OUTAGE_SECONDS)
    assert not is_process_stopped(process.pid)
    for pid in controller_pids:
        os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: is_process_stopped(process.pid), "the supervisor stops the guest")
    continue_processes(controller_pids)
    wait_until(lambda: "supervisor" in cluster.wait_for_success("vm", "show", "linux")["reason"],
               "the VM's reason names the supervisor")
    assert is_process_stopped(process.pid)
    continue_processes(storage_pids)

    guest.assert_runs_only_on("host-0")
    guest.assert_file_system_is_clean()


def test_a_restart_with_options_that_would_strand_the_guests_is_refused(make_cluster, tmp_path):
    cluster = start_qemu_cluster(make_cluster())
    guest = QemuGuest(cluster)
    command = Path(f"/proc/{cluster.get_nodes()['host-0']['pid']}/cmdline").read_text().split("\0")[:-1]
    cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    for option, value, expected_text in [("--shards", 7, "start with the previous values"),
                                         ("--socket-dir", tmp_path, "start with the previous values"),
                                         ("--name", "other", 'the data directory of host "host-0"')]:
        arguments = [argument for argument in command if not argument.startswith(f"{option}=")]
        process = run_program(*arguments, f"{option}={value}", exit_code=1)
        assert expected_text in process.stderr

    cluster.start()
    guest.assert_runs_only_on("host-0")
    guest.assert_file_system_is_clean()
