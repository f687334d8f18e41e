"""libvirt derives the path of a UEFI variable store from the name, which unrelated domains may share."""

import os

import pytest

from harness.domain import (UEFI_FIRMWARE, define_minimal_domain, format_handoff_disk,
                            restart_host_beside_libvirtd, start_libvirt_cluster, start_minimal_domain)
from harness.polling import wait_until
from harness.qemu import LONG_PAUSE_DEADLINE

STORE_PATH = "/var/lib/libvirt/qemu/nvram/minimal_VARS.fd"
FIRMWARE = UEFI_FIRMWARE.replace("</nvram>", f"{STORE_PATH}</nvram>")
ROOT_DISK = format_handoff_disk("root", "vda")
FOREIGN_CONTENTS = b"the variables of another guest".ljust(528 << 10, b"\xff")


@pytest.fixture
def cluster(make_cluster, make_libvirtd):
    hosts = ("host-0", "host-1")
    cluster = start_libvirt_cluster(make_cluster(), [make_libvirtd(host).start() for host in hosts])
    for host in hosts:
        restart_host_beside_libvirtd(cluster, host)
    cluster.run_json("disk", "create", "root", "--size", "16M")
    return cluster


def get_store_path(cluster, host):
    return cluster.libvirtds[host].directory / STORE_PATH[1:]


def migrate_domain(cluster, *arguments, **run_options):
    return cluster.run_json("vm", "migrate", "minimal", "--to", "host-1", "--pause-deadline",
                            LONG_PAUSE_DEADLINE, *arguments, **run_options)


@pytest.mark.parametrize("other_name", ["minimal", "renamed"])
def test_the_store_of_another_domain_is_never_written(cluster, tmp_path, other_name):
    define_minimal_domain(cluster.libvirtds["host-1"], tmp_path, "", FIRMWARE, other_name)
    get_store_path(cluster, "host-1").write_bytes(FOREIGN_CONTENTS)
    start_minimal_domain(cluster, tmp_path, ROOT_DISK, FIRMWARE)
    migration = migrate_domain(cluster, exit_code=None)
    cluster.run_json("vm", "stop", "minimal")
    start = cluster.run_json("vm", "start", "minimal", "--host", "host-1", exit_code=None)

    assert get_store_path(cluster, "host-1").read_bytes() == FOREIGN_CONTENTS
    assert "another domain of this host" in migration["reason"]
    assert "another domain of this host" in start["error"]["message"]


def test_a_first_boot_on_another_host_does_not_use_a_leftover_store(cluster, tmp_path):
    get_store_path(cluster, "host-1").write_bytes(FOREIGN_CONTENTS)
    define_minimal_domain(cluster.libvirtds["host-0"], tmp_path, ROOT_DISK, FIRMWARE)
    cluster.run_json("vm", "adopt", "minimal", "--host", "host-0")
    with open(get_store_path(cluster, "host-1"), "rb") as leftover:
        cluster.run_json("vm", "start", "minimal", "--host", "host-1")
        assert os.fstat(leftover.fileno()).st_nlink == 0


def test_a_migration_leaves_no_store_without_a_domain(cluster, tmp_path):
    start_minimal_domain(cluster, tmp_path, ROOT_DISK, FIRMWARE)
    migration_id = migrate_domain(cluster, "--no-wait", "--hold-phase", "converge",
                                  "--hold-duration=5m")["id"]
    wait_until(lambda: cluster.run_json("migration", "show", migration_id)["phase"] == "converge",
               "the phase is converge")
    assert get_store_path(cluster, "host-1").exists()
    cluster.run_json("migration", "cancel", migration_id)
    wait_until(lambda: not get_store_path(cluster, "host-1").exists(), "the destination has no store")

    migrate_domain(cluster)
    wait_until(lambda: not get_store_path(cluster, "host-0").exists(), "the source has removed its store")
    assert get_store_path(cluster, "host-1").exists()
