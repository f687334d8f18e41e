"""A failure of each participant of `virsh migrate` in each phase.

HANDOFF_VIRSH_FAULT_PHASES is "all" or a list of phases. Without it, only a sample runs.
"""

import contextlib
import os
import signal
import time

import pytest

from harness.polling import wait_until
from harness.programs import COMMAND_TIMEOUT_SECONDS
from harness.virsh_migration import VirshGuest, relay_socket, start_virsh_cluster

# "copy" is the RAM copy, and "stopped" precedes its final pass.
# In "commit", libvirt's cont waits at the gate. In "resumed", it has passed.
PHASES = ("converge", "copy", "stopped", "release", "commit", "resumed")
# Freezing a link is a partition, and killing it resets its connections.
TARGETS = ("source_qemu", "destination_qemu", "source_libvirtd", "destination_libvirtd", "source_host",
           "destination_host", "storage", "memory_link", "libvirt_link")
FAULTS = [(fault, target) for target in TARGETS for fault in ("kill", "freeze")]
FAULTS += [("restart", "source_host"), ("restart", "destination_host"), ("abort", "job")]
FAULTS += [("kill", "source_daemon"), ("kill", "destination_daemon")]
SIGNALS = {"kill": signal.SIGKILL, "freeze": signal.SIGSTOP, "restart": signal.SIGTERM}
if SELECTION := os.environ.get("HANDOFF_VIRSH_FAULT_PHASES"):
    SELECTED_PHASES = PHASES if SELECTION == "all" else SELECTION.split()
    CASES = {"-".join(fault): [(*fault, phase) for phase in SELECTED_PHASES] for fault in FAULTS}
else:
    CASES = {"sample": [("freeze", "destination_qemu", "commit"), ("freeze", "destination_host", "commit"),
                        ("kill", "source_libvirtd", "copy"), ("freeze", "memory_link", "stopped"),
                        ("kill", "source_daemon", "commit")]}
HOLD_SECONDS = 2
PAUSE_DEADLINE_SECONDS = 2


def inject_fault(guest, links, fault, target):
    """Returns the function that ends the fault."""
    if fault == "abort":
        os.kill(guest.source.get_pid(), signal.SIGCONT)
        guest.source.run_virsh("domjobabort", "linux", exit_code=None)
        return lambda: None
    side, _, program = target.partition("_")
    libvirtd = guest.source if side == "source" else guest.destination
    nodes = {"host": [libvirtd.host_name], "": ["storage-0", "storage-1"]}.get(program, [])
    pids = [guest.nodes[name]["pid"] for name in nodes]
    # A graceful restart signals only the launcher, as systemd does.
    pids += [guest.nodes[name]["daemon_pid"] for name in nodes if program == "host" and fault != "restart"]
    if program == "daemon":
        guest.cluster.expected_crash_signals.add(SIGNALS[fault])
        pids.append(guest.nodes[libvirtd.host_name]["daemon_pid"])
    pids += libvirtd.list_qemu_pids() if program == "qemu" else []
    pids += [libvirtd.get_pid()] if program == "libvirtd" else []

    def send_signal(signal_number):
        with contextlib.suppress(ProcessLookupError):
            for pid in pids:
                os.kill(pid, signal_number)
            if program == "link":
                links[side](signal_number)

    def restart_programs():
        if program == "libvirtd":
            libvirtd.process.wait()
            libvirtd.start()
        wait_until(lambda: not nodes or not set(pids) & guest.cluster.list_pids(), f"{nodes} have exited")
        guest.cluster.start()

    send_signal(SIGNALS[fault])
    return restart_programs if fault != "freeze" else lambda: send_signal(signal.SIGCONT)


def wait_for_phase(guest, migration_id, phase):
    def has_reached_phase():
        if phase == "resumed":
            return guest.list_run_state_changes()[-1][1:] == (guest.destination.host_name, True)
        migration = guest.get_migration(migration_id)
        assert migration["outcome"] == "pending", migration
        if phase in ("copy", "stopped"):
            return migration.get("memory", {}).get("sent_bytes", 0) > 0
        return migration["phase"] == phase and not migration["is_awaiting_libvirt"]

    wait_until(has_reached_phase, f"the phase is {phase}", interval_seconds=0.002)
    if phase == "commit":
        time.sleep(HOLD_SECONDS / 4)
    elif phase == "stopped":
        # After the stop, QEMU waits for libvirt.
        os.kill(guest.source.get_pid(), signal.SIGSTOP)
        wait_until(lambda: not guest.list_run_state_changes()[-1][2], "the guest has stopped")


def run_case(guest, fault, target, phase):
    source, destination = guest.source, guest.destination
    guest.nodes = guest.cluster.get_nodes()
    synced_version = guest.wait_for_progress()["synced_version"]
    running_side = "destination" if phase == "resumed" else "source"
    hits_guest = target in (f"{running_side}_qemu", f"{running_side}_host")
    is_held = phase not in ("copy", "stopped", "resumed")
    hold = ["--hold-phase", phase, "--hold-duration", f"{HOLD_SECONDS}s"] if is_held else []
    with (relay_socket(source.directory / "run/relay", destination.directory / "run/relay") as memory_link,
          relay_socket(source.directory / "relay", destination.socket_path) as libvirt_link):
        migration_id = guest.announce_migration("--converge-timeout", "10s", *hold,
                                                pause_deadline=f"{PAUSE_DEADLINE_SECONDS}s")
        virsh = guest.start_migrate("--p2p", "--bandwidth", "16" if phase in ("copy", "stopped") else "10000",
                                    destination_uri=f"qemu+unix:///system?socket={source.directory}/relay",
                                    memory_uri="unix:///run/relay")
        wait_for_phase(guest, migration_id, phase)
        fault_time = time.time()
        end_fault = inject_fault(guest, {"memory": memory_link, "libvirt": libvirt_link}, fault, target)
        if phase == "stopped" and target != "source_libvirtd":
            os.kill(source.get_pid(), signal.SIGCONT)
        try:
            time.sleep(HOLD_SECONDS + PAUSE_DEADLINE_SECONDS)
            if not hits_guest:
                wait_until(lambda: guest.list_run_state_changes()[-1][2], "the guest runs again", 20)
        finally:
            end_fault()
        output = virsh.communicate(timeout=COMMAND_TIMEOUT_SECONDS)[0]
        wait_until(lambda: guest.get_migration(migration_id)["outcome"] != "pending", "the migration ends")
    migration = guest.get_migration(migration_id)
    print(f"{fault} {target} in {phase}: {migration['outcome']}, pause_ms={migration['pause_ms']}: "
          f"{migration['reason']}; virsh: {output.strip()}")

    if hits_guest and fault == "kill":
        assert guest.wait_for_boot()["recovered_version"] >= synced_version
        # A killed process logs no stop.
        guest.trace_start_time = fault_time
    assert not guest.have_two_copies_run()
    if guest.get_vm()["host"] == destination.host_name:
        guest.swap_hosts()
    guest.assert_runs_on_source()


@pytest.mark.parametrize("name", CASES)
def test_one_copy_runs_and_reads_no_stale_data(make_cluster, make_libvirtd, tmp_path, name):
    cluster = start_virsh_cluster(make_cluster(), make_libvirtd)
    guest = VirshGuest.start_on_handoff_disks(cluster, tmp_path, dirty_mib=16)
    for case in CASES[name]:
        run_case(guest, *case)
    guest.assert_file_system_is_clean()
