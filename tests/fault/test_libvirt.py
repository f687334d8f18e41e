"""VMs with --driver libvirt, on a private libvirtd."""

import os
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness.polling import wait_until
from harness.programs import run_program
from harness.qemu import QemuGuest, start_qemu_cluster


@pytest.fixture(scope="module")
def libvirt_uri():
    # The paths of libvirt's sockets would be too long in tmp_path.
    with tempfile.TemporaryDirectory(dir="/tmp") as directory:
        Path(directory, "libvirt").mkdir()
        Path(directory, "libvirt/qemu.conf").write_text('stdio_handler = "file"\n')
        variables = ["HOME", "XDG_CONFIG_HOME", "XDG_CACHE_HOME", "XDG_RUNTIME_DIR"]
        environment = dict.fromkeys(variables, directory) | {"PATH": os.defpath}
        # As root, libvirtd would use the system's directories.
        prefix = ["unshare", "--map-user=nobody", "--map-group=nogroup"] if os.geteuid() == 0 else []
        with subprocess.Popen([*prefix, "/usr/sbin/libvirtd"], env=environment) as daemon:
            try:
                socket_path = Path(directory, "libvirt/libvirt-sock")
                wait_until(socket_path.exists, "libvirtd listens")
                yield f"qemu+unix:///session?socket={socket_path}"
            finally:
                daemon.terminate()


@pytest.fixture
def guest(libvirt_uri, make_cluster):
    cluster = start_qemu_cluster(make_cluster(), "--host-option", f"libvirt-uri={libvirt_uri}")
    return QemuGuest(cluster, driver="libvirt")


def wait_for_domains(libvirt_uri, expected_count):
    """Returns their names."""
    def list_domains():
        return run_program("virsh", "-c", libvirt_uri, "list", "--all", "--name").stdout.split()

    wait_until(lambda: len(list_domains()) == expected_count, f"libvirt has {expected_count} domains")
    return list_domains()


def test_a_domain_migrates_and_can_abort_until_the_commit(guest, libvirt_uri):
    for host in ("host-1", "host-0"):
        guest.migrate_to(host)
    for phase in ("release", "commit"):
        migration_id = guest.hold_migration("host-1", phase, "5m")
        wait_for_domains(libvirt_uri, 2)
        guest.cluster.run_json("migration", "cancel", migration_id)
        guest.wait_for_outcome(migration_id, "cancelled")
        guest.assert_runs_only_on("host-0")
    for signal_number in (signal.SIGKILL, signal.SIGSTOP):
        migration_id = guest.hold_migration("host-1", "commit", "4s", pause_deadline="3s")
        os.kill(guest.find_process("host-1").pid, signal_number)
        guest.wait_for_outcome(migration_id, "aborted")
        guest.assert_runs_only_on("host-0")
    guest.assert_file_system_is_clean()
    wait_for_domains(libvirt_uri, 0)


def test_a_domain_survives_a_graceful_restart_but_not_a_crash_or_cluster_down(guest, libvirt_uri):
    cluster = guest.cluster
    names = wait_for_domains(libvirt_uri, 1)
    cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    cluster.start()
    guest.assert_runs_only_on("host-0")
    assert wait_for_domains(libvirt_uri, 1) == names

    cluster.kill_nodes("host-0")
    guest.wait_for_boot()
    guest.assert_runs_only_on("host-1")

    cluster.stop()
    wait_for_domains(libvirt_uri, 0)


def test_a_domain_keeps_its_write_cache_mode_and_survives_its_panic(libvirt_uri, make_cluster):
    cluster = start_qemu_cluster(make_cluster(), "--host-option", f"libvirt-uri={libvirt_uri}")
    guest = QemuGuest(cluster, driver="libvirt", write_through=1, unknown_nmi_panic=1)
    guest.migrate_to("host-1")
    virsh = ["virsh", "-c", libvirt_uri]
    name = wait_for_domains(libvirt_uri, 1)[0]
    blocks = run_program(*virsh, "qemu-monitor-command", "--hmp", name, "info block").stdout
    assert blocks.count("writethrough") == 1

    run_program(*virsh, "inject-nmi", name)
    wait_until(lambda: guest.get_vm()["state"] == "panicked", "the panic is reported")
    assert guest.get_vm()["restart_count"] == 0
