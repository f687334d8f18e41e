"""A reload replaces a daemon of the previous release, whose launcher and supervisor keep running."""

import os
import random
import shutil
import signal
from pathlib import Path

import pytest

from harness.nbd_client import MIB, connect_to_export
from harness.polling import wait_until
from harness.programs import get_program_path, run_program
from harness.qemu import QemuGuest, list_qemu_processes, start_qemu_cluster

pytestmark = pytest.mark.skipif("HANDOFF_RELEASE_BUILD_DIR" not in os.environ,
                                reason="needs the previous release")


def test_a_reload_from_the_previous_release_keeps_guests_and_dirty_data(make_cluster, scratch_directory):
    release_directory = Path(os.environ["HANDOFF_RELEASE_BUILD_DIR"]) / "bin"
    if "reload" not in run_program(release_directory / "handoff-host", "--help").stdout:
        pytest.skip("version 0.2.0 has no reload")
    for path in release_directory.iterdir():
        (scratch_directory / path.name).symlink_to(path)
    # `cluster up` starts the daemons that are beside the real file.
    (scratch_directory / "handoff").unlink()
    config_path = scratch_directory / "host.toml"
    config_path.touch()
    cluster = make_cluster()
    cluster.command[0] = shutil.copy(release_directory / "handoff", scratch_directory)
    start_qemu_cluster(cluster, "--host-option", "max-dirty-age=1h", "--host-option", f"config={config_path}")
    guest = QemuGuest(cluster)
    [process] = list_qemu_processes(cluster)
    attachment, contents = cluster.attach_new_disk("data"), random.randbytes(MIB)
    connect_to_export(attachment).pwrite(contents, 0)
    launcher_pid, program = cluster.get_nodes()["host-0"]["pid"], get_program_path("handoff-host")

    def assert_nothing_is_lost():
        assert connect_to_export(attachment).pread(MIB, 0) == contents
        guest.wait_for_progress()
        assert list_qemu_processes(cluster) == [process]

    (scratch_directory / "handoff-host").unlink()
    (scratch_directory / "handoff-host").symlink_to(program)
    run_program(program, "reload", launcher_pid)
    assert Path(f"/proc/{cluster.get_daemon_pid('host-0')}/exe").resolve() == program.resolve()
    assert_nothing_is_lost()

    cluster.expected_crash_exit_codes.add(2)
    config_path.write_text("syntax error")
    run_program(program, "reload", launcher_pid, exit_code=1)
    cluster.crash_daemon("host-0")
    assert_nothing_is_lost()

    config_path.write_text("")
    cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    cluster.start()
    assert_nothing_is_lost()
    cluster.kill_nodes("host-0")
    wait_until(lambda: process not in list_qemu_processes(cluster), "the guest has ended with its launcher")
    cluster.command[0] = get_program_path("handoff")
