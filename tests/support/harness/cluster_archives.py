"""Archives of the cluster directories that releases have written."""

import contextlib
import re
import secrets
import subprocess
import tarfile
import tempfile
from pathlib import Path
from urllib.parse import unquote

from harness.cluster import Cluster
from harness.nbd_client import connect_to_export
from harness.polling import wait_until

ARCHIVE_DIRECTORY = Path(__file__).parents[2] / "integration/storage/data"


@contextlib.contextmanager
def isolate_cluster(cluster):
    """Gives the cluster its own loopback and /dev/shm, because the archive fixes its ports and server IDs.

    It also gets a new boot ID. In the same boot, a host refuses to resume in another socket directory.
    """
    script = """cd /proc/sys/kernel/random && ip link set lo up && mount -t tmpfs tmpfs /dev/shm &&
                cat uuid >/dev/shm/boot_id && mount --bind /dev/shm/boot_id boot_id && echo && cat"""
    arguments = ["unshare", "--map-root-user", "--net", "--mount", "sh", "-c", script]
    with (tempfile.TemporaryDirectory(dir="/tmp") as runtime_directory,
          subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder):
        assert holder.stdout.readline(), "cannot create the namespaces"
        cluster.command[:0] = ["nsenter", "--target", holder.pid, "--user", "--net", "--mount",
                               "--preserve-credentials", "env", f"HANDOFF_RUNTIME_DIR={runtime_directory}"]
        try:
            yield
        finally:
            cluster.destroy()


def connect_to_owner(cluster, name):
    """Until the host reports, the disk's record names a socket of the cluster that wrote the archive."""
    def get_current_owner():
        owner = cluster.wait_for_success("disk", "show", name)["owner"]
        return owner and Path(unquote(owner["nbd_uri"].partition("socket=")[2])).is_socket() and owner

    return connect_to_export(wait_until(get_current_owner, f"disk {name} has an export in this cluster"))


def extract_archive(cluster, name):
    archive_path = ARCHIVE_DIRECTORY / f"{name}.tar.xz"
    cluster.directory.mkdir(mode=0o700)
    subprocess.run(["tar", "--no-same-owner", "-xf", archive_path, "-C", cluster.directory], check=True)
    # The ID selects the processes that `cluster down` kills, so concurrent tests must not share it.
    cluster.state_path.write_text(
        re.sub(r'cluster_id: "\w+"', f'cluster_id: "{secrets.token_hex(8)}"', cluster.state_path.read_text()))


def write_archive(archive_path, populate_cluster):
    """populate_cluster(cluster) starts the cluster, fills it and stops it."""
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory) / "cluster")
        with isolate_cluster(cluster):
            populate_cluster(cluster)
            with tarfile.open(archive_path, "w:xz") as archive:
                for name in ("cluster.state", "data"):
                    archive.add(cluster.directory / name, name)
