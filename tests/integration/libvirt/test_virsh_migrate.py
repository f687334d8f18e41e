"""Stock `virsh migrate`, with and without mistakes in its setup."""

import re
import shutil
from pathlib import Path

import pytest

from harness.polling import wait_until
from harness.virsh_migration import GeneratedVirshGuest, VirshGuest, start_virsh_cluster


@pytest.fixture
def cluster(make_cluster, make_libvirtd):
    return start_virsh_cluster(make_cluster(), make_libvirtd)


@pytest.fixture
def guest(cluster, tmp_path):
    return VirshGuest.start_on_handoff_disks(cluster, tmp_path, dirty_mib=16)


def test_virsh_migrate_hands_the_disks_off(guest):
    assert guest.migrate_with_virsh("--p2p")["dirty_bytes_at_start"] >= 16 << 20
    guest.source.run_virsh("desc", "linux", "--live", "changed")
    for arguments in ([], ["--p2p", "--tunnelled"], ["--p2p", "--parallel", "--auto-converge"]):
        guest.migrate_with_virsh(*arguments)
    assert not guest.have_two_copies_run()
    log = next(guest.destination.directory.glob("var/log/libvirt/qemu/*.log")).read_text()
    assert re.findall(r"shutting down, reason=(\w+)", log) == ["migrated"] * 2
    assert log.count("terminating on signal 15") == 2

    # host-0 had kept the definition without that description.
    assert guest.source.list_domains("--persistent") == ["linux"]
    assert "changed" in guest.source.run_virsh("desc", "linux", "--config").stdout

    guest.migrate_to(guest.destination.host_name)
    guest.swap_hosts()
    guest.migrate_with_virsh("--p2p")
    guest.assert_file_system_is_clean()


def test_a_parallel_migration_follows_one_with_more_channels(make_cluster, make_libvirtd, tmp_path):
    cluster = start_virsh_cluster(make_cluster(), make_libvirtd, version=11)
    guest = VirshGuest.start_on_handoff_disks(cluster, tmp_path, memory_mib=1024)
    for arguments in ([], ["--parallel-connections", "3"]):
        guest.migrate_to(guest.destination.host_name)
        guest.swap_hosts()
        guest.migrate_with_virsh("--p2p", "--parallel", *arguments)


def test_an_unannounced_migration_reaches_the_controller_and_unsafe_ones_are_refused(guest):
    cluster = guest.cluster
    assert "postcopy is refused" in guest.run_migrate("--p2p", "--postcopy", exit_code=1)
    migration_id = cluster.run_json("migration", "list")["migrations"][0]["id"]
    migration = guest.wait_for_outcome(migration_id, "aborted")
    assert (migration["requested_by"], migration["is_external"]) == ("libvirt", True)

    cluster.run_json("host", "cordon", "host-1")
    assert "cordoned" in guest.run_migrate(exit_code=1)
    cluster.run_json("host", "uncordon", "host-1")

    guest.source.run_virsh("managedsave", guest.get_domain_name(), exit_code=1)
    guest.source.run_virsh("save", guest.get_domain_name(), "/var/tmp/saved", exit_code=1)
    guest.assert_runs_on_source()

    hook_path = guest.destination.hook_path
    hook_text = hook_path.read_text()
    for broken_text in ("#!/bin/sh\ncat >/dev/null\n", hook_text.replace("libvirt-hook.sock", "none.sock")):
        hook_path.write_text(broken_text)
        guest.run_migrate("--p2p", exit_code=1)
        guest.assert_runs_on_source()
    hook_path.write_text(hook_text)

    migration_id = guest.announce_migration("--converge-timeout", "2s", "--hold-phase", "converge",
                                            "--hold-duration", "5s")
    virsh = guest.start_migrate("--p2p")
    wait_until(lambda: not guest.get_migration(migration_id)["is_awaiting_libvirt"], "the hook runs")
    cluster.kill_nodes("storage-0", "storage-1")
    assert re.search("ended as refused: .*(writeback|storage)", virsh.communicate(timeout=120)[0])
    cluster.start()
    guest.assert_runs_on_source()


def test_options_that_endanger_the_guest_or_its_disks_are_refused(guest):
    output = guest.run_migrate("--p2p", "--copy-storage-all", "--disks-uri", "unix:///run/disks", exit_code=1)
    assert "--copy-storage-all and --copy-storage-inc are refused" in output
    guest.assert_runs_on_source()

    # The private /etc of the destination's libvirtd.
    directory = Path(f"/proc/{guest.destination.get_pid()}/root/etc/pki/qemu")
    directory.mkdir(parents=True, exist_ok=True)
    for source, name in (("ca.crt", "ca-cert"), ("host/host-1.crt", "server-cert"),
                         ("host/host-1.key", "server-key")):
        shutil.copy(guest.cluster.directory / "tls" / source, directory / f"{name}.pem")
    output = guest.run_migrate("--p2p", "--tls", "--parallel", exit_code=1)
    assert "--tls with --parallel is refused" in output
    guest.assert_runs_on_source()


def test_a_migration_that_libvirt_gives_up_before_its_copy_ends_at_once(guest):
    migration_id = guest.announce_migration()
    virsh = guest.start_migrate("--p2p", memory_uri="unix:///run/absent")
    assert "error" in virsh.communicate(timeout=120)[0]
    # Otherwise libvirt kills that QEMU after 10 s.
    assert "QEMU was terminated" in guest.wait_for_outcome(migration_id, "aborted")["reason"]
    guest.assert_runs_on_source()


def test_a_domain_adopted_while_running_migrates_and_keeps_writing_through(cluster, scratch_directory):
    guest = VirshGuest.start_on_file(cluster, scratch_directory, write_through=1)
    guest.adopt()
    guest.move_file_into_handoff()
    migration_id = guest.announce_migration("--hold-phase", "commit", "--hold-duration", "5m")
    virsh = guest.start_migrate("--p2p")
    wait_until(lambda: guest.get_migration(migration_id)["phase"] == "commit", "the phase is commit")
    cluster.run_json("migration", "cancel", migration_id)
    assert "error" in virsh.communicate(timeout=120)[0]
    guest.assert_runs_on_source()

    guest.migrate_with_virsh("--p2p", "--persistent")
    assert not guest.have_two_copies_run()
    guest.destination.run_virsh("start", "linux", exit_code=1)
    synced_version = guest.wait_for_progress()["synced_version"]
    cluster.kill_nodes("host-1")
    assert guest.wait_for_boot()["recovered_version"] >= synced_version


def test_a_domain_that_returns_at_once_can_start_a_block_job(cluster, scratch_directory):
    """The first stay's VM object lasts up to 5 s, and libvirt gives it the events of the next QEMU."""
    guest = VirshGuest.start_on_file(cluster, scratch_directory)
    guest.adopt()
    guest.move_file_into_handoff()
    backup_xml_path = scratch_directory / "backup.xml"
    backup_xml_path.write_text(f"""<domainbackup><disks><disk name='vda' type='file'><driver type='qcow2'/>
        <target file='{scratch_directory}/backup.qcow2'/></disk></disks></domainbackup>""")
    host_pid = cluster.get_daemon_pid("host-0")
    migration_id = guest.announce_migration()
    guest.run_migrate("--p2p", "--persistent", "--undefinesource")
    guest.wait_for_outcome(migration_id, "completed")
    guest.wait_for_outcome(guest.start_migration("host-0"), "completed")
    # libvirt knows the domain as running only once QEMU has reported the resume.
    wait_until(lambda: guest.source.run_virsh("backup-begin", "linux", backup_xml_path,
                                              exit_code=None).returncode == 0, "the backup starts")
    guest.assert_runs_on_source()
    assert cluster.get_daemon_pid("host-0") == host_pid
    assert guest.get_vm()["restart_count"] == 0


def test_a_generated_domain_migrates_with_its_write_cache_mode(cluster):
    guest = GeneratedVirshGuest(cluster, write_through=1)
    assert "--suspend are refused" in guest.run_migrate("--p2p", "--suspend", exit_code=1)
    guest.assert_runs_on_source()
    guest.migrate_with_virsh("--p2p")
    blocks = guest.source.run_virsh("qemu-monitor-command", "--hmp", guest.get_domain_name(), "info block")
    assert blocks.stdout.count("writethrough") == 1


def test_the_guest_reads_stale_data_without_revalidation(make_cluster, make_libvirtd, tmp_path):
    cluster = start_virsh_cluster(make_cluster(program_directory="test-bin"), make_libvirtd,
                                  environment={"HANDOFF_REMOVED_GUARD": "revalidation"})
    guest = VirshGuest.start_on_handoff_disks(cluster, tmp_path, dirty_mib=64)
    migration_id = guest.announce_migration()
    guest.run_migrate("--p2p")
    guest.wait_for_outcome(migration_id, "completed")
    cluster.run_json("vm", "shutdown", "linux")
    wait_until(lambda: re.search(r"error\W|errors=[1-9]", guest.read_console()), "the guest reports an error")


def test_the_destination_runs_too_early_without_the_resume_gate(make_cluster, make_libvirtd, tmp_path):
    cluster = start_virsh_cluster(make_cluster(program_directory="test-bin"), make_libvirtd,
                                  environment={"HANDOFF_REMOVED_GUARD": "resume_gate"})
    guest = VirshGuest.start_on_handoff_disks(cluster, tmp_path)
    migration_id = guest.announce_migration("--hold-phase", "release", "--hold-duration", "5m")
    guest.run_migrate("--p2p")
    assert ("host-1", True) in [change[1:] for change in guest.list_run_state_changes()]
    assert guest.get_migration(migration_id)["phase"] == "release"
