"""How `virsh migrate` depends on libvirtd: its worker threads, streams, restarts and saved parameters."""

import json
import re
import time

import pytest

from harness.cluster import LONG_HANDOFF_LIMITS
from harness.libvirt import DEFAULT_VERSION
from harness.polling import wait_until
from harness.programs import COMMAND_TIMEOUT_SECONDS, run_program
from harness.single_disk_domain import start_on_qcow2_disk
from harness.timeouts import poll_condition, select_timeout
from harness.virsh_migration import VirshGuest, start_virsh_cluster

QEMU_DEFAULT_BANDWIDTH = 128 << 20


@pytest.fixture
def guest(version, make_cluster, make_libvirtd, tmp_path):
    cluster = start_virsh_cluster(make_cluster(), make_libvirtd, version=version)
    return VirshGuest.start_on_handoff_disks(cluster, tmp_path)


@pytest.mark.known_bug("concurrent_virsh_migrations_deadlock", "the migration has not completed")
def test_a_migration_needs_no_free_worker_of_the_sources_libvirtd(request, make_cluster, make_libvirtd,
                                                                  tmp_path):
    """One migration occupies the only worker, as 20 concurrent ones occupy the default number."""
    cluster = start_virsh_cluster(make_cluster(), make_libvirtd)
    guest = VirshGuest.define_on_handoff_disks(cluster, tmp_path)
    # An announcement would prepare the handoff before the worker is occupied.
    cluster.run_json("vm", "adopt", "linux", "--host", "host-0", "--external", *LONG_HANDOFF_LIMITS)
    guest.source.run_virsh("start", "linux")
    guest.wait_for_boot()
    guest.source.kill()
    with open(guest.source.directory / "etc/libvirt/libvirtd.conf", "a") as file:
        file.write("min_workers = 1\nmax_workers = 1\n")
    guest.source.start()
    guest.assert_runs_on_source()
    virsh = guest.start_migrate("--p2p")
    poll_condition(lambda: virsh.poll() is not None, select_timeout(request))
    assert virsh.poll() == 0, "the migration has not completed"
    guest.swap_hosts()
    guest.assert_runs_on_source()


@pytest.mark.known_bug("drain_capped_after_virsh_migrate", "QEMU has its default bandwidth limit")
@pytest.mark.parametrize("version", [DEFAULT_VERSION])
def test_handoff_migrates_a_domain_without_a_limit_after_virsh_has_moved_it(guest):
    guest.migrate_with_virsh()
    guest.hold_migration(guest.destination.host_name, "commit", "5m")
    reply = guest.source.run_virsh("qemu-monitor-command", "linux", '{"execute": "query-migrate-parameters"}')
    assert json.loads(reply.stdout)["return"]["max-bandwidth"] > QEMU_DEFAULT_BANDWIDTH, (
        "QEMU has its default bandwidth limit")


@pytest.mark.known_bug("libvirtd_restart_kills_arriving_guest", "both copies of the guest have ended",
                       is_intermittent=True)
def test_a_guest_with_a_checkpoint_survives_a_restart_of_libvirtd_before_the_commit(make_cluster,
                                                                                    make_libvirtd, tmp_path):
    """No interface shows when libvirt's last step waits for the commit, so the attempts' delays increase."""
    def list_qemu_pids():
        return {*guest.source.list_qemu_pids(), *guest.destination.list_qemu_pids()}

    def has_guest_continued():
        assert qemu_pids & list_qemu_pids(), "both copies of the guest have ended"
        guest.source.run_virsh("resume", "linux", exit_code=None)
        return guest.read_status()["reads"] > read_count + 200

    guest = start_on_qcow2_disk(start_virsh_cluster(make_cluster(), make_libvirtd, version=9), tmp_path)
    guest.source.run_virsh("checkpoint-create-as", "linux", "monday")
    guest.source.run_virsh("checkpoint-delete", "linux", "monday", "--metadata")
    # This stores the checkpoint's bitmap in the image.
    guest.migrate_to("host-1")
    guest.swap_hosts()
    for delay_seconds in (1, 3, 9):
        migration_id = guest.announce_migration("--hold-phase", "commit", "--hold-duration",
                                                f"{3 * delay_seconds}s", pause_deadline="60s")
        virsh = guest.start_migrate("--p2p", "--persistent", "--undefinesource")
        wait_until(lambda: (migration := guest.get_migration(migration_id))["phase"] == "commit"
                   or migration["outcome"] != "pending", "the phase is commit")
        qemu_pids, read_count = list_qemu_pids(), guest.read_status()["reads"]
        time.sleep(delay_seconds)
        guest.destination.kill()
        wait_until(lambda: guest.get_migration(migration_id)["outcome"] != "pending", "the migration ends")
        guest.destination.start()
        virsh.communicate(timeout=COMMAND_TIMEOUT_SECONDS)
        if guest.get_migration(migration_id)["outcome"] == "completed":
            guest.swap_hosts()
        wait_until(has_guest_continued, "the guest continues")
        guest.assert_runs_on_source()


@pytest.mark.known_bug("tunnelled_abort_hangs_libvirtd", "the destination's libvirtd does not answer",
                       is_intermittent=True)
@pytest.mark.parametrize("version", [11])
def test_libvirtd_11_answers_after_the_cancellation_of_a_tunnelled_migration(request, guest):
    """libvirtd loops or crashes only if its stream has data in flight, so the test has several attempts."""
    def is_copying():
        job = guest.source.run_virsh("domjobinfo", "linux", exit_code=None).stdout
        return re.search(r"Memory processed:\s+[\d.]+ MiB", job)

    def has_virsh_ended():
        exit_code = virsh.poll()
        result = run_program("timeout", select_timeout(request, 5), "virsh", "--connect",
                             guest.destination.uri, "list", exit_code=None)
        assert result.returncode == 0, f"the destination's libvirtd does not answer: {result.stderr}"
        return exit_code is not None

    for _ in range(20):
        migration_id = guest.announce_migration()
        virsh = guest.start_migrate("--p2p", "--tunnelled", "--bandwidth", "30")
        wait_until(lambda: virsh.poll() is not None or is_copying(), "libvirt copies the RAM")
        guest.cluster.run_json("migration", "cancel", migration_id, exit_code=None)
        wait_until(has_virsh_ended, "virsh has ended")
        virsh.communicate()
        if virsh.returncode == 0:
            guest.swap_hosts()
        guest.assert_runs_on_source()
