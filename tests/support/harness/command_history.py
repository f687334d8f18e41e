"""Commands before and after an etcd backup, and the check that none of them has been undone."""

import random

from harness.etcd_backup import EtcdBackup, delete_etcd_data
from harness.nbd_client import connect_to_export, write_flushed_data

MIB = 1 << 20
RUNNING_VMS = ("running", "started", "created")


class CommandHistory:
    """Needs a cluster with three hosts. The backup contradicts every later command."""

    def __init__(self, cluster, directory):
        self.cluster = cluster
        self.directory = directory
        self.create_volumes(MIB)
        cluster.run_json("disk", "create", "deleted", "--size", "1M")
        for name in ("running", "started", "stopped", "deleted"):
            cluster.create_workload_vm(name)
        cluster.run_json("vm", "stop", "started")
        cluster.run_json("host", "cordon", "host-1")
        self.backup = EtcdBackup(cluster, directory)

        for noun, name in [("disk", "reused"), ("image", "reused"), ("disk", "deleted"), ("vm", "deleted")]:
            cluster.run_json(noun, "delete", name)
        self.create_volumes(2 * MIB)
        cluster.run_json("host", "uncordon", "host-1")
        cluster.run_json("host", "cordon", "host-2")
        cluster.run_json("vm", "stop", "stopped")
        cluster.run_json("vm", "start", "started", "--host", "host-1")
        cluster.create_workload_vm("created", host="host-1")
        cluster.run_json("vm", "create", "unstarted", "--disk", "deleted-0", "--driver", "workload",
                         "--stopped")
        self.records = self.list_records()
        self.boot_ids = self.read_boot_ids()

    def create_volumes(self, size):
        self.contents = {"image": random.randbytes(size)}
        self.cluster.import_image("reused", self.contents["image"])
        export = connect_to_export(self.cluster.attach_new_disk("reused", size=size))
        self.contents["disk"] = write_flushed_data(export, size)
        self.cluster.run_json("disk", "detach", "reused")

    def replace_etcd_data(self, etcd_state, stops_controllers=True):
        """etcd_state is "intact", "restored" or "empty"."""
        if etcd_state == "restored":
            self.backup.replace_etcd_data(stops_controllers)
        elif etcd_state == "empty":
            delete_etcd_data(self.cluster, stops_controllers)

    def list_records(self):
        """Uses the first answer to each query, so a leader must not answer from an outdated etcd."""
        def list_objects(noun):
            return self.cluster.wait_for_success(noun, "list")[noun + "s"]

        return {"disks": {disk["name"]: (disk["size"], disk["vm"]) for disk in list_objects("disk")},
                "images": {image["name"]: image["size"] for image in list_objects("image")},
                "vms": {vm["name"]: vm["state"] == "stopped" for vm in list_objects("vm")},
                "cordons": {host["name"]: host["is_cordoned"] for host in list_objects("host")}}

    def read_boot_ids(self):
        for name in RUNNING_VMS:
            self.cluster.wait_for_success("vm", "console", name)
            self.cluster.wait_for_requests(name, request_count=2)
        return {name: self.cluster.read_workload_status(name)["boot_id"] for name in RUNNING_VMS}

    def assert_volumes_are_intact(self):
        for noun, contents in self.contents.items():
            path = self.directory / "export.raw"
            self.cluster.wait_for_success(noun, "export", "reused", path, "--force")
            assert path.read_bytes() == contents, f"the {noun} has other contents"

    def assert_nothing_is_undone(self, allows_reboots=False):
        """Also stops the VMs, and checks the history of their requests."""
        assert self.list_records() == self.records
        self.assert_volumes_are_intact()
        self.cluster.wait_for_success("host", "cordon", "host-2")
        boot_ids = self.read_boot_ids()
        assert allows_reboots or boot_ids == self.boot_ids
        assert self.list_records() == self.records
        for name in RUNNING_VMS:
            self.cluster.wait_for_success("vm", "stop", name)
        report = self.cluster.check_history()
        assert allows_reboots or report["boot_count"] == 6
