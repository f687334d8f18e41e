"""Backups and losses of a local cluster's only etcd member."""

import shutil
import uuid
from pathlib import Path

from harness.programs import run_program


def read_etcd_options(cluster):
    arguments = Path(f"/proc/{cluster.get_nodes()['etcd-0']['pid']}/cmdline").read_text().split("\0")
    return dict(argument[2:].split("=", 1) for argument in arguments if "=" in argument)


def build_etcdctl_command(cluster):
    etcd = read_etcd_options(cluster)
    return ["etcdctl", "--endpoints", etcd["advertise-client-urls"], "--cacert", etcd["trusted-ca-file"],
            "--cert", etcd["cert-file"], "--key", etcd["key-file"]]


def delete_etcd_data(cluster, stops_controllers=True):
    """Kills etcd and deletes its data. The next `cluster up` starts it empty."""
    nodes = cluster.get_nodes()
    controllers = [name for name, node in nodes.items() if node["role"] == "controller" and stops_controllers]
    cluster.kill_nodes(*(name for name in [*controllers, "etcd-0"] if nodes[name]["pid"]))
    shutil.rmtree(nodes["etcd-0"]["data_dir"])


def restart_etcd(cluster):
    """`cluster up` fails until a controller that kept running has reconnected to etcd."""
    cluster.wait_for_success("cluster", "up", "--dir", cluster.directory)


class EtcdBackup:
    def __init__(self, cluster, directory):
        self.cluster = cluster
        self.path = directory / f"snapshot-{uuid.uuid4()}.db"
        self.etcd_options = read_etcd_options(cluster)
        run_program(*build_etcdctl_command(cluster), "snapshot", "save", self.path)

    def replace_etcd_data(self, stops_controllers=True):
        """The snapshot has the election and its lease, so a running leader may keep its role."""
        delete_etcd_data(self.cluster, stops_controllers)
        member_keys = ["name", "data-dir", "initial-cluster", "initial-advertise-peer-urls"]
        run_program("etcdctl", "snapshot", "restore", self.path,
                    *(f"--{key}={self.etcd_options[key]}" for key in member_keys))

    def restore_snapshot(self):
        self.replace_etcd_data()
        self.cluster.start()
