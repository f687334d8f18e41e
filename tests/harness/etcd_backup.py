import shutil

from harness.programs import run_program


class EtcdBackup:
    """A snapshot of a local cluster's only etcd member."""

    def __init__(self, cluster, directory):
        self.cluster = cluster
        self.path = directory / "snapshot.db"
        with open(f"/proc/{cluster.get_nodes()['etcd-0']['pid']}/cmdline") as file:
            etcd = dict(argument[2:].split("=", 1) for argument in file.read().split("\0") if "=" in argument)
        self.etcd_options = etcd
        run_program("etcdctl", "--endpoints", etcd["advertise-client-urls"],
                    "--cacert", etcd["trusted-ca-file"], "--cert", etcd["cert-file"],
                    "--key", etcd["key-file"], "snapshot", "save", self.path)

    def restore_snapshot(self):
        self.cluster.kill_nodes("controller-0", "etcd-0")
        shutil.rmtree(self.etcd_options["data-dir"])
        member_keys = ["name", "data-dir", "initial-cluster", "initial-advertise-peer-urls"]
        run_program("etcdctl", "snapshot", "restore", self.path,
                    *(f"--{key}={self.etcd_options[key]}" for key in member_keys))
        self.cluster.start()
