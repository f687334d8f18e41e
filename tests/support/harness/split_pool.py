"""A pool whose catalog and disks are on different storage servers, so that either can be lost alone."""

import shutil

from harness.polling import wait_until
from harness.storage_mistakes import get_data_directory, remove_boot_records

CATALOG_SERVERS = ["storage-0", "storage-1", "storage-2"]
DATA_SERVERS = ["storage-3", "storage-4", "storage-5"]


def list_catalog_members(cluster):
    return sorted(cluster.run_json("cluster", "status")["catalog"]["members"])


def start_split_pool(cluster, *arguments):
    """The small capacity of CATALOG_SERVERS makes placement prefer DATA_SERVERS."""
    cluster.start("--storage-option=shards=1", *arguments,
                  *(f"--node-option={name}:capacity=64M" for name in CATALOG_SERVERS))
    wait_until(lambda: list_catalog_members(cluster) == CATALOG_SERVERS, "the catalog has its replicas")
    return cluster.start("--storage", 6, *(f"--node-option={name}:capacity=1G" for name in DATA_SERVERS))


def list_data_members(cluster, disk_name):
    """Returns the sorted names of the servers that have the first log of the disk's overlay."""
    log = cluster.run_json("disk", "show", disk_name)["layout"]["disks"][0]["overlay"]["logs"][0]
    return sorted(member["name"] for member in log["membership"]["members"])


def wait_until_server_is_down(cluster, name):
    wait_until(lambda: cluster.run_json("storage", "show", name)["state"] == "down", f"{name} is down")


def erase_servers(cluster, *names):
    """Kills the servers and deletes their data. The next `cluster up` starts them empty."""
    cluster.kill_nodes(*names)
    for name in names:
        remove_boot_records(cluster, name)
        shutil.rmtree(get_data_directory(cluster, name))


def lose_catalog(cluster, backup):
    """Loses etcd and the catalog's servers, and continues from an EtcdBackup."""
    assert list_catalog_members(cluster) == CATALOG_SERVERS
    backup.replace_etcd_data()
    erase_servers(cluster, *CATALOG_SERVERS)
    cluster.start()
    cluster.run_json("storage", "recover", "--accept-data-loss", exit_code=None)
    wait_until(lambda: not cluster.run_json("cluster", "status")["catalog"]["is_read_only"],
               "the catalog is recovered")
