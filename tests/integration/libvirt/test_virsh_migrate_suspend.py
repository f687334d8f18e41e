"""A guest that suspends itself to RAM during `virsh migrate`, under QEMU 10."""

import signal

import pytest
from qemu_monitor import Monitor

from harness.domain import format_handoff_disk
from harness.polling import wait_until
from harness.programs import COMMAND_TIMEOUT_SECONDS
from harness.qemu import QemuGuest, TICKING_BOOT_SECTOR
from harness.virsh_migration import VirshMigrations, relay_socket, start_virsh_cluster

# libvirt's job would block `virsh qemu-monitor-command`, so the test has its own monitor on each host.
DOMAIN_XML = """<domain type='qemu'>
  <name>linux</name><memory unit='MiB'>32</memory>
  <os><type arch='x86_64' machine='q35'>hvm</type></os><features><acpi/></features>
  <devices>{disk}</devices>
  <qemu:commandline xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'>
    <qemu:arg value='-qmp'/><qemu:arg value='unix:/run/observer,server=on,wait=off'/>
  </qemu:commandline>
</domain>"""


class BootSectorGuest(VirshMigrations, QemuGuest):
    """Its disk is read-only and needs no flush, so QEMU can stop it while handoff-host is frozen."""

    def __init__(self, cluster, directory):
        self.cluster = cluster
        cluster.import_image("boot", TICKING_BOOT_SECTOR.ljust(1 << 20, b"\0"))
        cluster.run_json("disk", "create", "root", "--size", "1M", "--base", "boot")
        disk = format_handoff_disk("root", "vda", "<readonly/>")
        (directory / "linux.xml").write_text(DOMAIN_XML.format(disk=disk))
        self.source.run_virsh("define", directory / "linux.xml")
        cluster.run_json("vm", "adopt", "linux", "--host", "host-0")
        cluster.run_json("vm", "start", "linux", "--host", "host-0")
        self.connect_monitor()
        self.wait_for_boot_sector()

    def wait_for_boot_sector(self):
        wait_until(lambda: "EIP=00007c02" in self.run_human_command("info registers"), "the boot sector runs")

    def connect_monitor(self):
        self.monitor = Monitor(self.source.directory / "run/observer")

    def run_human_command(self, command):
        return self.monitor.execute_command("human-monitor-command", {"command-line": command})

    def suspend_during_memory_copy(self, *arguments, freezes_host):
        """Returns the migration ID. With freezes_host, libvirt's final pass precedes the event's delivery."""
        migration_id = self.announce_migration(*arguments)
        relay_paths = [libvirtd.directory / "run/relay" for libvirtd in (self.source, self.destination)]
        with relay_socket(*relay_paths) as signal_relay:
            signal_relay(signal.SIGSTOP)
            self.virsh = self.start_migrate("--p2p", memory_uri="unix:///run/relay")
            self.monitor.wait_for_event("MIGRATION", "active")
            if freezes_host:
                self.cluster.signal_nodes(signal.SIGSTOP, "host-0")
            # This is the register PM1a_CNT.
            self.run_human_command("o /h 0x604 0x2400")
            self.monitor.wait_for_event("SUSPEND")
            if freezes_host:
                signal_relay(signal.SIGCONT)
                self.monitor.wait_for_event("MIGRATION", "completed")
                self.cluster.signal_nodes(signal.SIGCONT, "host-0")
            else:
                self.monitor.wait_for_event("MIGRATION", "failed")
        return migration_id

    def assert_wakes_up_on_source(self):
        self.virsh.communicate(timeout=COMMAND_TIMEOUT_SECONDS)
        wait_until(lambda: (vm := self.get_vm())["restart_count"] > 0 or vm["state"] == "suspended",
                   "the VM is suspended or restarted")
        vm = self.get_vm()
        assert vm["restart_count"] == 0, "the guest was restarted"
        assert vm["host"] == self.source.host_name
        self.monitor.execute_command("system_wakeup")
        self.wait_for_boot_sector()


@pytest.fixture
def guest(make_cluster, make_libvirtd, tmp_path):
    cluster = start_virsh_cluster(make_cluster(), make_libvirtd, "--controller-option", "node-timeout=60s",
                                  version=11)
    return BootSectorGuest(cluster, tmp_path)


def test_a_guest_that_suspends_before_the_final_pass_stays_on_the_source(guest):
    migration_id = guest.suspend_during_memory_copy(freezes_host=False)
    assert "suspended itself" in guest.wait_for_outcome(migration_id, "aborted")["reason"]
    guest.assert_wakes_up_on_source()


def test_a_suspended_guest_whose_final_pass_has_ended_moves(guest):
    migration_id = guest.suspend_during_memory_copy(freezes_host=True)
    guest.wait_for_outcome(migration_id, "completed")
    guest.swap_hosts()
    guest.connect_monitor()
    guest.assert_wakes_up_on_source()


@pytest.mark.known_bug("abort_after_final_pass_restarts_suspended_guest", "the guest was restarted")
def test_abort_after_final_pass_restarts_suspended_guest(guest):
    migration_id = guest.suspend_during_memory_copy("--hold-phase", "commit", "--hold-duration", "5m",
                                                    freezes_host=True)
    wait_until(lambda: guest.get_migration(migration_id)["phase"] == "commit", "the phase is commit")
    guest.cluster.run_json("migration", "cancel", migration_id)
    guest.wait_for_outcome(migration_id, "cancelled")
    guest.assert_wakes_up_on_source()
