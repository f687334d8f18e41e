import shutil

from harness.cluster import LONG_HANDOFF_LIMITS
from harness.nbd_client import connect_to_export, write_flushed_data
from harness.polling import wait_until
from harness.programs import run_program


def read_options(pid):
    """Returns the --key=value arguments of a process."""
    with open(f"/proc/{pid}/cmdline") as file:
        return dict(argument[2:].split("=", 1) for argument in file.read().split("\0") if "=" in argument)


def test_a_restored_snapshot_is_reconciled_without_stopping_a_guest(cluster, scratch_directory):
    cluster.create_workload_vm("old")
    etcd = read_options(cluster.get_nodes()["etcd-0"]["pid"])
    snapshot_path = scratch_directory / "snapshot.db"
    run_program("etcdctl", "--endpoints", etcd["advertise-client-urls"], "--cacert", etcd["trusted-ca-file"],
                "--cert", etcd["cert-file"], "--key", etcd["key-file"], "snapshot", "save", snapshot_path)

    cluster.run_json("vm", "migrate", "old", "--to", "host-1", *LONG_HANDOFF_LIMITS)
    cluster.create_workload_vm("new", host="host-1")
    export = connect_to_export(cluster.attach_new_disk("data"))
    export.pwrite(b"x" * 4096, 0)
    contents = write_flushed_data(connect_to_export(cluster.attach_new_disk("detached")), 4096)
    cluster.run_json("disk", "detach", "detached")
    boot_ids = {name: cluster.read_workload_status(name)["boot_id"] for name in ["old", "new"]}

    cluster.kill_nodes("controller-0", "etcd-0")
    shutil.rmtree(etcd["data-dir"])
    member_keys = ["name", "data-dir", "initial-cluster", "initial-advertise-peer-urls"]
    run_program("etcdctl", "snapshot", "restore", snapshot_path,
                *(f"--{key}={etcd[key]}" for key in member_keys))
    cluster.start()

    wait_until(lambda: len(cluster.run_json("vm", "list", "--host", "host-1")["vms"]) == 2,
               "both VMs are recorded on host-1")
    wait_until(lambda: cluster.run_json("disk", "list", "--host", "host-0")["disks"], "the disk is recorded")
    cluster.run_json("host", "drain", "host-1", *LONG_HANDOFF_LIMITS)
    assert {name: cluster.read_workload_status(name)["boot_id"] for name in boot_ids} == boot_ids
    cluster.run_json("disk", "detach", "data")
    export = connect_to_export(cluster.run_json("disk", "attach", "data", "--host", "host-2"))
    assert export.pread(4096, 0) == b"x" * 4096
    export = connect_to_export(cluster.wait_for_success("disk", "attach", "detached", "--host", "host-2"))
    assert export.pread(4096, 0) == contents
