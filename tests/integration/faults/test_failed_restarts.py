"""A daemon that cannot start, or cannot record its groups, costs no guest and no acknowledged write."""

import random
import resource

from harness.nbd_client import MIB, connect_to_export
from harness.polling import wait_until
from harness.programs import get_program_path, run_program


def start_cluster(make_cluster, *arguments):
    return make_cluster().start("--hosts", 1, "--host-option", "max-dirty-age=1h", *arguments)


def write_unflushed_data(cluster):
    """Returns a function that asserts that the export still has the data."""
    attachment = cluster.attach_new_disk("data")
    contents = random.randbytes(MIB)
    connect_to_export(attachment).pwrite(contents, 0)

    def assert_data_is_kept():
        assert connect_to_export(attachment).pread(MIB, 0) == contents

    return assert_data_is_kept


def reload_daemon(launcher_pid, exit_code=0):
    return run_program(get_program_path("handoff-host"), "reload", launcher_pid, exit_code=exit_code)


def read_host_log(cluster):
    return (cluster.directory / "logs/host-0.log").read_text()


def test_a_failing_record_store_refuses_a_reload_and_keeps_the_last_record(make_cluster):
    cluster = start_cluster(make_cluster)
    assert_data_is_kept = write_unflushed_data(cluster)
    host = cluster.get_nodes()["host-0"]
    # The groups' records are beyond this offset.
    resource.prlimit(host["daemon_pid"], resource.RLIMIT_FSIZE, (128 * MIB, 128 * MIB))
    for _ in range(2):
        assert "cannot write to the record store" in reload_daemon(host["pid"], exit_code=1).stderr
    wait_until(lambda: "cannot refresh" in read_host_log(cluster), "a periodic refresh has failed")
    assert cluster.get_daemon_pid("host-0") == host["daemon_pid"]
    cluster.crash_daemon("host-0")
    assert_data_is_kept()
    reload_daemon(host["pid"])
    assert_data_is_kept()
