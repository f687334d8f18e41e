"""Linux guests under QEMU, without faults."""

import os
import re
import select
import signal
import time
from datetime import datetime, timedelta

import pytest

from harness.polling import wait_until
from harness.programs import Cli, run_program
from harness.qemu import (QemuGuest, get_guest_directory, list_qemu_processes, start_qemu_cluster,
                          write_qemu_program)

SHORT_SCENARIO = """
[fleet]
hosts = 2
host = { max_dirty_age = "10m" }

[run]
warmup = "200ms"
cooldown = "200ms"

[[vm]]
name = "linux"
driver = "qemu"
count = 2
hosts = "0"
memory = "160MiB"
initial_dirty = "16MiB"

[[move]]
drain = "0"
return = true
repeat = 3
delay = "500ms"
pause_deadline = "30s"
"""
# Prints "B" on the serial port without end.
BOOT_SECTOR = bytes.fromhex("baf803 b042 ee ebfd").ljust(510, b"\0") + b"\x55\xaa"


def test_a_scenario_migrates_guests_and_checks_their_file_systems(tmp_path):
    (tmp_path / "qemu.toml").write_text(SHORT_SCENARIO)
    result = Cli().run_json("bench", "run", tmp_path / "qemu.toml")
    assert result["violation_count"] == 0
    assert result["migrations"]["completed"] == result["pause_ms"]["count"] == 12
    assert result["dirty_bytes_at_start"] >= 32 << 20
    assert result["checks"]["file_system_count"] == 2
    assert result["checks"]["checked_read_count"] > 16_000


@pytest.mark.parametrize("removed_guard", ["", "revalidation"], ids=["every_guard", "no_revalidation"])
def test_a_scenario_fails_if_and_only_if_hosts_skip_the_revalidation_of_warmed_state(tmp_path, removed_guard):
    """The stale reads depend neither on timing nor on the guests' random operations.

    At boot a guest reads its first disk's partition table, so the source caches the first 64 MiB as a hole.
    The guest then overwrites those 64 MiB without a flush. The source takes the first update of the first
    disk before any of that data can commit, so the update warms the destination with the hole, less one
    writeback window of 16 MiB at most. Later updates carry only the latest writes. Only
    revalidation drops the remainder of the hole, and at shutdown the guest reads every block.
    """
    scenario = SHORT_SCENARIO.replace('initial_dirty = "16MiB"', 'initial_dirty = "64MiB"')
    scenario = scenario.replace("[run]", '[run]\nstep_timeout = "60s"')
    scenario = scenario.replace('drain = "0"', 'migrate = ["linux"]').replace("repeat = 3", "")
    (tmp_path / "qemu.toml").write_text(scenario)
    result = Cli(program_directory="test-bin").run_json(
        "bench", "run", tmp_path / "qemu.toml", exit_code=1 if removed_guard else 0,
        environment={"HANDOFF_REMOVED_GUARD": removed_guard})
    if removed_guard:
        assert result["violation_counts"]["guest_error"] > 0
    else:
        assert (result["violation_count"], result["migrations"]["completed"]) == (0, 4)


def test_a_guest_from_a_qcow2_image_survives_a_power_cycle(make_cluster, scratch_directory):
    cluster = start_qemu_cluster(make_cluster())
    path = scratch_directory / "root.qcow2"
    run_program("qemu-img", "convert", "-c", "-O", "qcow2", get_guest_directory() / "root.img", path)
    cluster.run_json("image", "import", "converted", path)
    guest = QemuGuest(cluster, image="converted")
    guest.migrate_to("host-1")
    synced_version = guest.wait_for_progress()["synced_version"]
    directory = guest.find_process("host-1").directory

    cluster.run_json("vm", "stop", "linux")
    wait_until(lambda: not list_qemu_processes(cluster), "no QEMU process is left")
    assert not directory.exists()
    cluster.run_json("vm", "start", "linux")

    assert guest.wait_for_boot()["recovered_version"] >= synced_version
    guest.assert_file_system_is_clean()


def test_a_guest_that_powers_itself_off_stays_stopped(make_cluster):
    guest = QemuGuest(start_qemu_cluster(make_cluster()), power_off=1)
    guest.cluster.run_json("vm", "shutdown", "linux")
    wait_until(lambda: guest.get_vm()["state"] == "stopped", "the VM is stopped")
    assert guest.get_vm()["restart_count"] == 0
    wait_until(lambda: not list_qemu_processes(guest.cluster), "no QEMU process is left")
    assert "not running" in guest.cluster.expect_error("vm", "shutdown", "linux")


def test_a_vm_boots_from_its_disk_and_its_console_is_bounded(make_cluster, scratch_directory):
    cluster = start_qemu_cluster(make_cluster())
    (scratch_directory / "boot.raw").write_bytes(BOOT_SECTOR)
    cluster.run_json("image", "import", "boot", scratch_directory / "boot.raw")
    cluster.run_json("disk", "create", "root", "--size", "64M", "--base", "boot")
    cluster.run_json("vm", "create", "vm", "--disk", "root", "--driver", "qemu", "--memory=32M", "--vcpus=2")

    with cluster.start_process("vm", "console", "vm", "--follow") as follower:
        assert follower.stdout.read(200_000) == "B" * 200_000
        follower.kill()
    list_qemu_processes(cluster)[0].connect_monitor().execute_command("stop")
    assert cluster.run_json("vm", "console", "vm")["output"] == "B" * 65536

    cluster.run_json("vm", "delete", "vm")
    wait_until(lambda: not list_qemu_processes(cluster), "no QEMU process is left")


def test_a_console_follower_prints_the_next_boot_from_its_start(make_cluster):
    def read_output():
        assert select.select([follower.stdout], [], [], 60)[0], "the follower printed nothing"
        return os.read(follower.stdout.fileno(), 4096)

    cluster = start_qemu_cluster(make_cluster())
    # mov dx, 0x3f8; mov al, "A"; out dx, al; hlt; jmp $-1
    cluster.import_image("boot", bytes.fromhex("baf803 b041 ee f4 ebfd").ljust(510, b"\0") + b"\x55\xaa")
    cluster.run_json("disk", "create", "root", "--size", "1M", "--base", "boot")
    cluster.run_json("vm", "create", "vm", "--disk", "root", "--driver", "qemu", "--memory=32M")
    with cluster.start_process("vm", "console", "vm", "--follow") as follower:
        try:
            assert read_output() == b"A"
            # A follower that finds the VM stopped exits.
            follower.send_signal(signal.SIGSTOP)
            assert cluster.run_json("vm", "console", "vm")["output"] == "A"
            cluster.run_json("vm", "stop", "vm")
            cluster.run_json("vm", "start", "vm")
            follower.send_signal(signal.SIGCONT)
            assert read_output() == b"A"
        finally:
            follower.kill()


def test_a_bad_definition_is_refused_with_its_cause(make_cluster, scratch_directory):
    cluster = start_qemu_cluster(make_cluster())
    cluster.run_json("disk", "create", "root", "--size", "64M")
    (scratch_directory / "not,a=kernel").write_bytes(b"")
    for arguments, expected_text in [
        (["--kernel", scratch_directory / "missing"], "not a regular file"),
        (["--kernel", scratch_directory / "not,a=kernel"], "could not load kernel"),
        (["--append", "quiet"], "require kernel_path"),
        (["--memory", "1M"], "memory_bytes=1048576"),
        (["--network", "br0,helper=/bin/false"], "mac_address"),
    ]:
        assert expected_text in cluster.expect_error("vm", "create", "vm", "--disk", "root",
                                                     "--driver", "qemu", *arguments)
    assert "libvirt-uri" in cluster.expect_error("vm", "create", "vm", "--disk", "root", "--driver=libvirt")
    assert cluster.run_json("vm", "list")["vms"] == []
    assert not list_qemu_processes(cluster)


def test_a_destination_without_enough_memory_is_refused(make_cluster):
    cluster = start_qemu_cluster(make_cluster(), "--host-option", "vm-memory=100M")
    for host in ("host-0", "host-1"):
        cluster.run_json("disk", "create", host, "--size", "64M")
        cluster.run_json("vm", "create", host, "--host", host, "--disk", host,
                         "--driver", "qemu", "--memory", "64M")
    assert "memory" in cluster.expect_error("vm", "migrate", "host-0", "--to", "host-1")
    assert len(list_qemu_processes(cluster)) == 2


def test_memory_that_does_not_converge_is_refused_or_throttled(make_cluster, tmp_path):
    cluster = start_qemu_cluster(make_cluster(), program=write_qemu_program(tmp_path / "qemu", 10))
    guest = QemuGuest(cluster, rewrite_memory_mib=16)
    source = guest.find_process("host-0").connect_monitor()

    # On a slow machine, disk admission can reach the same timeout before or during the memory copy. The
    # final pass may take a third of the pause deadline, which is 4 MiB at this bandwidth.
    def get_refusal_after_admission():
        migration_id = guest.start_migration("host-1", "--bandwidth=40M", "--converge-timeout=100ms",
                                             pause_deadline="300ms")
        refusal = guest.wait_for_outcome(migration_id, "refused")
        return not refusal["reason"].startswith(("not admitted", "the memory copy was paused")) and refusal

    migration = wait_until(get_refusal_after_admission, "a migration passes disk admission")
    assert re.search(r"memory did not converge .* dirty_rate=\S+ transfer_rate=\S+", migration["reason"])
    assert "STOP" not in source.list_event_names()
    guest.assert_runs_only_on("host-0")

    migration_id = guest.start_migration("host-1", "--bandwidth=10M", "--converge-timeout=5m")
    wait_until(lambda: source.execute_command("query-migrate").get("cpu-throttle-percentage"),
               "QEMU throttles the guest")
    guest.wait_for_outcome(migration_id, "completed")
    guest.assert_runs_only_on("host-1")


@pytest.mark.parametrize("timeout", ["0", "60s"])
def test_cluster_down_leaves_no_qemu_process(make_cluster, timeout):
    cluster = start_qemu_cluster(make_cluster())
    cluster.run_json("disk", "create", "root", "--size", "64M")
    cluster.run_json("vm", "create", "vm", "--disk", "root", "--driver", "qemu", "--memory", "32M")
    assert len(list_qemu_processes(cluster)) == 1

    cluster.stop("--timeout", timeout)
    assert not cluster.list_pids()
    cluster.start()
    wait_until(lambda: len(list_qemu_processes(cluster)) == 1, "the VM runs again")


def test_a_migration_waits_until_the_guest_has_reconnected_after_a_restart(make_cluster):
    cluster = start_qemu_cluster(make_cluster())
    guest = QemuGuest(cluster)
    cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    # QEMU's attempts after 1 and 3 s fail, and the next one is after 7 s.
    time.sleep(3.5)
    cluster.start()
    migration = guest.migrate_to("host-1")

    events = cluster.run_json("vm", "history", "linux")["events"]
    [wait] = [event["io_wait"] for event in events if (event["io_wait"] or {}).get("cause") == "host_restart"]
    assert wait["longest"]["duration_ms"] >= 7000
    stop_time = datetime.fromisoformat(migration["end_time"]) - timedelta(milliseconds=migration["pause_ms"])
    assert stop_time > datetime.fromisoformat(wait["end_time"])
