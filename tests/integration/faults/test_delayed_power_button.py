"""The result of `vm shutdown` matches its effect, also if QEMU freezes during the command."""

import contextlib
import os
import select
import signal
import socket
import threading

from harness.cluster import is_process_stopped
from harness.polling import wait_until
from harness.qemu import OBSERVED_QEMU, TICKING_BOOT_SECTOR, boot_sector, list_qemu_processes, wait_for_output


def forward_monitor(listener, process, seen_commands):
    """Relays one QMP connection, and freezes QEMU before the first command of a power button reaches it."""
    with (listener, listener.accept()[0] as host, socket.socket(socket.AF_UNIX) as qemu,
          contextlib.suppress(OSError)):
        qemu.connect(str(process.directory / "real"))
        while True:
            source = select.select([host, qemu], [], [])[0][0]
            data, descriptors, _, _ = socket.recv_fds(source, 1 << 16, 1)
            if not data:
                return
            if b'"fd:memory"' in data:
                seen_commands.add("migrate")
            if b'"system_wakeup"' in data:
                os.kill(process.pid, signal.SIGSTOP)
                wait_until(lambda: is_process_stopped(process.pid), "QEMU has stopped")
            destination = qemu if source is host else host
            destination.sendall(data[socket.send_fds(destination, [data], descriptors):])
            for descriptor in descriptors:
                os.close(descriptor)


def test_a_power_button_that_waits_in_a_migrating_qemu_is_no_failure(make_cluster):
    cluster = make_cluster().start("--hosts", 2, "--host-option", f"qemu-program={OBSERVED_QEMU}",
                                   "--host-option", "memory-compression=off")
    boot_sector(cluster, TICKING_BOOT_SECTOR)
    [process] = list_qemu_processes(cluster)
    monitor = process.connect_monitor()
    cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    (process.directory / "qmp").rename(process.directory / "real")
    listener = socket.create_server(str(process.directory / "qmp"), family=socket.AF_UNIX)
    seen_commands = set()
    threading.Thread(target=forward_monitor, args=(listener, process, seen_commands), daemon=True).start()
    cluster.start()
    cluster.wait_for_success("vm", "console", "vm")
    migration = cluster.wait_for_success("vm", "migrate", "vm", "--to", "host-1", "--no-wait", "--bandwidth",
                                         "16KiB/s", "--pause-deadline", "30s", "--converge-timeout", "10m")
    wait_until(lambda: seen_commands, "the memory copy has started")
    result = cluster.run_json("vm", "shutdown", "vm", exit_code=None)
    os.kill(process.pid, signal.SIGCONT)
    monitor.wait_for_event("POWERDOWN")
    assert "error" not in result, result["error"]["message"]
    wait_until(lambda: cluster.run_json("migration", "show", migration["id"])["outcome"] != "pending",
               "the migration has ended")
    assert cluster.run_json("migration", "show", migration["id"])["outcome"] == "aborted"
    assert process in list_qemu_processes(cluster)
    wait_for_output(cluster, "vm")
