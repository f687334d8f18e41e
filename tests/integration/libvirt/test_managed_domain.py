"""Externally managed domains, which only libvirt starts and migrates."""

import os
import shlex
import signal

import pytest

from harness.polling import wait_until
from harness.qemu import LONG_PAUSE_DEADLINE
from harness.rollouts import RestartCommand
from harness.virsh_migration import VirshGuest, start_virsh_cluster


class ManagedGuest(VirshGuest):
    def define_and_adopt(self, libvirtd):
        """Like a cloud manager, it keeps the domain's UUID and uses a definition without any export."""
        libvirtd.run_virsh("define", self.xml_path)
        self.cluster.wait_for_success("vm", "adopt", "linux", "--host", libvirtd.host_name, "--external",
                                      "--pause-deadline", LONG_PAUSE_DEADLINE)

    def wait_for_state(self, expected_state):
        wait_until(lambda: self.get_vm()["state"] == expected_state, f"the VM's state is {expected_state}")

    def assert_boots_with_flushed_writes(self, synced_version):
        assert self.wait_for_boot()["recovered_version"] >= synced_version


@pytest.fixture
def guest(make_cluster, make_libvirtd, tmp_path):
    guest = ManagedGuest.define_on_handoff_disks(start_virsh_cluster(make_cluster(), make_libvirtd), tmp_path)
    uuid = guest.source.run_virsh("domuuid", "linux").stdout.strip()
    guest.xml_path.write_text(guest.xml_path.read_text().replace("</name>", f"</name><uuid>{uuid}</uuid>"))
    guest.define_and_adopt(guest.source)
    return guest


def test_only_libvirt_starts_the_domain(guest):
    cluster = guest.cluster
    assert "externally managed" in cluster.expect_error("vm", "start", "linux")
    guest.source.run_virsh("start", "linux", "--paused")
    guest.wait_for_state("paused")
    cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    cluster.start()
    guest.wait_for_state("paused")
    assert not guest.list_run_state_changes()
    guest.source.run_virsh("resume", "linux")
    guest.wait_for_boot()

    synced_version = guest.wait_for_progress()["synced_version"]
    guest.source.run_virsh("destroy linux; start linux")
    guest.assert_boots_with_flushed_writes(synced_version)

    os.kill(guest.source.list_qemu_pids()[0], signal.SIGKILL)
    guest.wait_for_state("stopped")
    assert (guest.get_vm()["restart_count"], guest.list_process_hosts()) == (0, [])

    guest.xml_path.write_text(guest.xml_path.read_text().replace("/vmlinuz", "/absent"))
    guest.define_and_adopt(guest.source)
    assert "absent" in guest.source.run_virsh("start", "linux", exit_code=1).stderr
    guest.wait_for_state("stopped")


def test_the_guest_does_not_run_before_it_is_supervised(guest):
    hook_text = guest.source.hook_path.read_text()
    guest.source.hook_path.write_text(hook_text.replace("exec ", '[ "$2" != supervise ] && exec '))
    assert "does not supervise" in guest.source.run_virsh("start", "linux", exit_code=1).stderr
    guest.wait_for_state("stopped")
    assert not guest.list_run_state_changes()


def test_an_evacuation_fences_a_frozen_host(guest):
    cluster = guest.cluster
    guest.source.run_virsh("start", "linux")
    guest.wait_for_boot()
    guest.destination.run_virsh("define", guest.xml_path)
    assert "runs on host host-0" in cluster.expect_error("vm", "adopt", "linux", "--host", "host-1",
                                                         "--external")
    synced_version = guest.wait_for_progress()["synced_version"]
    [old_pid] = guest.source.list_qemu_pids()
    cluster.signal_nodes(signal.SIGSTOP, "host-0")
    guest.define_and_adopt(guest.destination)
    with open(f"/proc/{old_pid}/stat") as status:
        assert status.read().rsplit(") ")[-1][0] == "T"
    guest.destination.run_virsh("start", "linux")
    guest.assert_boots_with_flushed_writes(synced_version)

    cluster.signal_nodes(signal.SIGCONT, "host-0")
    guest.swap_hosts()
    guest.assert_runs_on_source()
    assert "is on host host-1" in guest.destination.run_virsh("start", "linux", exit_code=1).stderr
    for command in (["stop", "linux"], ["delete", "linux"], ["detach-disk", "linux", "raw"]):
        assert "not on the expected host" in cluster.expect_error("vm", *command, "--expected-host", "host-0")
    guest.assert_runs_on_source()


def test_a_rollout_delegates_its_drains_and_confirms_them(guest):
    cluster = guest.cluster
    guest.source.run_virsh("start", "linux")
    guest.wait_for_boot()
    command = RestartCommand(cluster)
    result = cluster.run_json("rollout", "host-0", *command.arguments, "--drain-exec", "exit 7", exit_code=1)
    assert "the drain command exited with code 7" in result["hosts"][0]["reason"]
    # The command's success does not count.
    result = cluster.run_json("rollout", "host-0", *command.arguments, "--drain-exec", "true", exit_code=1)
    assert "externally managed" in result["hosts"][0]["reason"]
    assert command.list_hosts() == []

    migration = ["virsh", "--connect", guest.source.uri, "migrate", "--live", "--p2p", "--persistent",
                 "--undefinesource", "linux", guest.destination.uri, "--migrateuri",
                 f"unix://{guest.destination.directory}/run/memory"]
    cluster.run_json("rollout", "host-0", *command.arguments, "--drain-exec", shlex.join(migration))
    assert command.list_hosts() == ["host-0"]
    guest.swap_hosts()
    guest.assert_runs_on_source()

    synced_version = guest.wait_for_progress()["synced_version"]
    guest.source.run_virsh("destroy linux; start linux")
    guest.assert_boots_with_flushed_writes(synced_version)
