"""The end of a failed memory copy under QEMU 7.2 must not freeze a guest whose reads have stalled."""

import os
import signal

import nbd

from harness.nbd_client import MIB, connect_beside_qemu, wait_for_reply
from harness.polling import wait_until
from harness.qemu import LONG_PAUSE_DEADLINE, boot_sector, list_qemu_processes, write_qemu_program

# Reads sector 0 through the BIOS without end.
READING_BOOT_SECTOR = bytes.fromhex("b80102 b90100 ba8000 bb0080 cd13 ebf0").ljust(510, b"\0") + b"\x55\xaa"


def wait_for_outcome(cluster, migration_id):
    def get_ended_migration():
        migration = cluster.run_json("migration", "show", migration_id)
        return migration["outcome"] != "pending" and migration

    return wait_until(get_ended_migration, "the migration ends")["outcome"]


def wait_for_reads(monitor):
    def get_read_count():
        return monitor.execute_command("query-blockstats")[0]["stats"]["rd_operations"]

    initial_count = get_read_count()
    wait_until(lambda: get_read_count() > initial_count + 100, "the guest reads")


def test_a_refusal_in_an_outage_leaves_a_reading_guest_running(make_cluster, tmp_path):
    cluster = make_cluster()
    cluster.start("--hosts", 2, "--host-option", f"qemu-program={write_qemu_program(tmp_path / 'qemu')}",
                  "--host-option", "memory-compression=off")
    boot_sector(cluster, READING_BOOT_SECTOR)
    (process,) = list_qemu_processes(cluster)
    monitor = process.connect_monitor()
    export = connect_beside_qemu(process)
    wait_for_reads(monitor)
    arguments = ["vm", "migrate", "vm", "--no-wait", "--pause-deadline", LONG_PAUSE_DEADLINE]
    migration_id = cluster.run_json(*arguments, "--bandwidth", "20K", "--converge-timeout", "8s")["id"]
    monitor.wait_for_event("MIGRATION", "active")

    pids = cluster.signal_nodes(signal.SIGSTOP, "storage-0", "storage-1", "storage-2")
    # These requests of another client wait for storage.
    write_buffer = nbd.Buffer.from_bytearray(bytearray(512))
    cookies = [export.aio_pread(nbd.Buffer(512), MIB - 512),
               export.aio_pwrite(write_buffer, MIB, flags=nbd.CMD_FLAG_FUA)]
    assert wait_for_outcome(cluster, migration_id) == "refused"
    # A frozen QEMU would not answer.
    assert monitor.execute_command("query-migrate")["status"] in ("failed", "cancelled")
    wait_until(lambda: monitor.execute_command("query-status")["running"], "the guest runs")
    for pid in pids:
        os.kill(pid, signal.SIGCONT)

    for cookie in cookies:
        wait_for_reply(export, cookie)
    wait_for_reads(monitor)
    assert wait_for_outcome(cluster, cluster.run_json(*arguments)["id"]) == "completed"
