"""The copy of a guest's RAM under both supported QEMU versions, and the pause that is reported for it."""

import os
import re
import signal
import time
from pathlib import Path

import pytest

from harness.polling import wait_until
from harness.qemu import QemuGuest, start_qemu_cluster, write_qemu_program
from harness.qemu_upgrade import restart_with_padded_guest, write_padding_qemu_program


def get_memory_size(guest, host):
    monitor = guest.find_process(host).connect_monitor()
    return monitor.execute_command("query-memory-size-summary")["base-memory"]


@pytest.mark.parametrize("version", [7, 10])
def test_a_guest_that_rewrites_its_memory_migrates_intact(make_cluster, tmp_path, version):
    cluster = start_qemu_cluster(make_cluster(), program=write_qemu_program(tmp_path / "qemu", version))
    guest = QemuGuest(cluster, rewrite_memory_mib=4)
    assert get_memory_size(guest, "host-0") == 160 << 20
    for host in ["host-1", "host-0"] * 2:
        guest.migrate_to(host)
    guest.assert_file_system_is_clean()


def test_qemu_7_synchronizes_its_dirty_bitmap_only_at_the_start_and_after_the_stop(make_cluster):
    guest = QemuGuest(start_qemu_cluster(make_cluster(), accelerator="tcg"), rewrite_memory_mib=16)
    source = guest.find_process("host-0").connect_monitor()
    migration_id = guest.start_migration("host-1", "--hold-phase", "commit", "--hold-duration", "3s")
    source.wait_for_event("MIGRATION", "completed")
    assert source.execute_command("query-migrate")["ram"]["dirty-sync-count"] == 2
    guest.wait_for_outcome(migration_id, "completed")
    guest.assert_runs_only_on("host-1")


def test_a_padded_guest_migrates_intact_in_a_single_pass_of_qemu_10(make_cluster, tmp_path):
    cluster = start_qemu_cluster(make_cluster(), program=write_padding_qemu_program(tmp_path, 10),
                                 accelerator="tcg")
    guest = QemuGuest(cluster, rewrite_memory_mib=4)
    restart_with_padded_guest(cluster, "host-0")
    guest.assert_runs_only_on("host-0")
    refusal = guest.wait_for_outcome(guest.start_migration("host-1", pause_deadline="150ms"), "refused")
    assert "padded its RAM" in refusal["reason"] and refusal["pause_ms"] == 0

    guest.migrate_to("host-1")
    assert get_memory_size(guest, "host-1") == (160 << 20) + 8192
    source = guest.find_process("host-1").connect_monitor()
    guest.hold_migration("host-0", "commit", "5m")
    assert source.execute_command("query-migrate")["ram"]["dirty-sync-count"] == 2


def test_an_abort_in_the_final_pass_of_qemu_7_keeps_the_memory_intact(make_cluster):
    guest = QemuGuest(start_qemu_cluster(make_cluster(), accelerator="tcg"), rewrite_memory_mib=16)
    migration_id, source = guest.start_limited_migration(
        "host-0", "host-1", "--hold-phase", "release", "--hold-duration", "3s", pause_deadline="3s")
    destination_pid = guest.find_process("host-1").pid
    source.execute_command("migrate-set-parameters", {"max-bandwidth": 1 << 40})
    source.wait_for_event("STOP")
    os.kill(destination_pid, signal.SIGSTOP)
    guest.wait_for_outcome(migration_id, "aborted")
    guest.assert_runs_only_on("host-0")
    guest.migrate_to("host-1")


def test_a_second_pass_of_qemu_7_aborts_the_migration(make_cluster):
    guest = QemuGuest(start_qemu_cluster(make_cluster(), accelerator="tcg"), rewrite_memory_mib=4)
    migration_id, source = guest.start_limited_migration("host-0", "host-1")
    source.execute_command("migrate-set-parameters", {"downtime-limit": 1000, "max-bandwidth": 64 << 20})
    reason = guest.wait_for_outcome(migration_id, "aborted")["reason"]
    assert "did not stop the guest after one pass" in reason
    guest.assert_runs_only_on("host-0")


@pytest.mark.parametrize("failure", [signal.SIGKILL, signal.SIGSTOP])
def test_a_guest_survives_the_failure_of_its_multifd_channels(make_cluster, tmp_path, failure):
    cluster = start_qemu_cluster(make_cluster(), program=write_qemu_program(tmp_path / "qemu", 10))
    guest = QemuGuest(cluster, options=("--memory", "1G"), rewrite_memory_mib=4)
    migration_id, source = guest.start_limited_migration("host-0", "host-1")
    assert {"capability": "multifd", "state": True} in source.execute_command("query-migrate-capabilities")
    os.kill(guest.find_process("host-1").pid, failure)
    source.execute_command("migrate-set-parameters", {"max-bandwidth": 1 << 40})
    guest.wait_for_outcome(migration_id, "aborted")
    guest.assert_runs_only_on("host-0")
    for host in ["host-1", "host-0"]:
        guest.migrate_to(host)
    guest.assert_file_system_is_clean()


def test_pages_that_the_guest_has_freed_are_not_copied(make_cluster, tmp_path):
    cluster = start_qemu_cluster(make_cluster(), program=write_qemu_program(tmp_path / "qemu", 10))
    guest = QemuGuest(cluster, options=("--memory", "1G"), populated_memory_mib=768)

    def get_resident_mebibytes():
        status = Path(f"/proc/{guest.find_process('host-0').pid}/status").read_text()
        return int(re.search(r"RssAnon:\s+(\d+) kB", status)[1]) >> 10

    assert get_resident_mebibytes() > 768
    # The verifier frees its memory, and the guest keeps running.
    cluster.run_json("vm", "shutdown", "linux")
    wait_until(lambda: get_resident_mebibytes() < 384, "QEMU has discarded the free pages")
    migration = guest.wait_for_outcome(guest.start_migration("host-1"), "completed")
    assert 0 < migration["memory"]["sent_bytes"] < 384 << 20


def test_a_guest_moves_to_a_newer_qemu_and_cannot_return_after_a_boot_there(make_cluster, tmp_path):
    program = write_qemu_program(tmp_path / "qemu", 10)
    cluster = start_qemu_cluster(make_cluster(), "--node-option", f"host-1:qemu-program={program}",
                                 accelerator="tcg")
    guest = QemuGuest(cluster, rewrite_memory_mib=4)
    for host in ["host-1", "host-0", "host-1"]:
        guest.migrate_to(host)
    assert get_memory_size(guest, "host-1") == 160 << 20

    cluster.run_json("vm", "stop", "linux")
    cluster.run_json("vm", "start", "linux", "--host", "host-1")
    guest.wait_for_boot()
    assert get_memory_size(guest, "host-1") == 160 << 20
    refusal = cluster.run_text("vm", "migrate", "linux", "--to", "host-0", exit_code=1)
    assert "booted by a newer QEMU" in refusal.stdout + refusal.stderr
    guest.assert_runs_only_on("host-1")


def test_the_pause_includes_a_freeze_before_the_stop(make_cluster):
    guest = QemuGuest(start_qemu_cluster(make_cluster()))
    process = guest.find_process("host-0")
    migration_id, source = guest.start_limited_migration("host-0", "host-1")
    os.kill(process.pid, signal.SIGSTOP)
    time.sleep(3)
    os.kill(process.pid, signal.SIGCONT)
    source.execute_command("migrate-set-parameters", {"max-bandwidth": 1 << 40})
    assert guest.wait_for_outcome(migration_id, "completed")["pause_ms"] > 2000
    guest.assert_runs_only_on("host-1")
