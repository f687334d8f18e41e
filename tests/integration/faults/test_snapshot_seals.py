"""The owner's side of snapshots, under running guests."""

import random

from harness.nbd_client import MIB, connect_to_export
from harness.qemu import QemuGuest, start_qemu_cluster


def test_a_snapshot_has_the_unflushed_writes_and_survives_a_crash_of_the_host(make_cluster):
    cluster = make_cluster().start("--hosts", 2, "--host-option", "max-dirty-age=1h")
    export = connect_to_export(cluster.attach_new_disk("data"))
    contents = random.randbytes(4 * MIB)
    export.pwrite(contents, 0)
    cluster.run_json("snapshot", "create", "unflushed", "--disk", "data")
    export.pwrite(bytes(MIB), 0)
    assert export.pread(4 * MIB, 0) == bytes(MIB) + contents[MIB:]
    assert cluster.get_host_stats("host-0")["storage_read_bytes"] == 0
    cluster.kill_nodes("host-0")

    for name in ("first", "second"):
        cluster.run_json("disk", "create", name, "--snapshot", "unflushed")
        clone = connect_to_export(cluster.run_json("disk", "attach", name, "--host", "host-1"))
        assert clone.pread(4 * MIB, 0) == contents
    assert cluster.get_host_stats("host-1")["storage_read_bytes"] == len(contents)


def test_a_linux_guest_runs_through_snapshots_migrations_and_a_crash_of_the_daemon(make_cluster):
    cluster = start_qemu_cluster(make_cluster())
    guest = QemuGuest(cluster)
    cluster.run_json("snapshot", "create", "first", "--vm", "linux")
    guest.migrate_to("host-1")
    cluster.run_json("snapshot", "create", "second", "--vm", "linux")
    cluster.run_json("snapshot", "delete", "first")
    guest.wait_for_progress()
    cluster.crash_daemon("host-1")
    guest.wait_for_progress()
    guest.migrate_to("host-0")
    guest.assert_runs_only_on("host-0")
    guest.assert_file_system_is_clean()
