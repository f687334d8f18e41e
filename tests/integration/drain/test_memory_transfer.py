"""Compression of guest RAM, the migration network, and the warning about huge pages."""

import re
import socket
from pathlib import Path

import pytest

from harness.cluster import LONG_HANDOFF_LIMITS
from harness.polling import wait_until
from harness.programs import get_program_path, run_program
from harness.qemu import LONG_PAUSE_DEADLINE, QemuGuest, start_qemu_cluster, write_qemu_program

MIB = 1 << 20
PR_SET_THP_DISABLE = 41


def read_host_counter(cluster, host, name):
    return float(re.search(rf"^handoff_host_{name}_total (\S+)$", cluster.read_metrics(host), re.M)[1])


def migrate_vm(cluster, host, *options):
    return cluster.run_json("vm", "migrate", "web", "--to", host, "--pause-deadline", LONG_PAUSE_DEADLINE,
                            *options)


def test_only_a_source_with_compression_shrinks_the_ram_and_the_estimate(make_cluster):
    cluster = make_cluster().start("--hosts", 2, "--node-option", "host-0:memory-compression=always",
                                   "--node-option", "host-1:memory-compression=off")
    cluster.create_workload_vm("web", populated_memory="128M", compressible_memory="true",
                               memory_dirty_rate=0)

    def estimate_seconds(host):
        arguments = ["host", "drain", host, "--dry-run", "--bandwidth", "4MiB/s"]
        return cluster.run_json(*arguments)["estimated_duration_ms"] / 1000

    wait_until(lambda: estimate_seconds("host-0") < 24, "the host has reported the VM's RAM")
    # The destination verifies every page.
    migrate_vm(cluster, "host-1")
    assert read_host_counter(cluster, "host-0", "memory_compression_saved_bytes") > 64 * MIB
    assert read_host_counter(cluster, "host-0", "migration_sent_bytes") < 64 * MIB
    wait_until(lambda: estimate_seconds("host-1") >= 32, "the new host has reported the VM's RAM")
    migrate_vm(cluster, "host-0")
    assert read_host_counter(cluster, "host-1", "memory_compression_saved_bytes") == 0
    assert read_host_counter(cluster, "host-1", "migration_sent_bytes") >= 128 * MIB


def count_connections(address):
    """Returns the established TCP connections to an IPv4 address and port."""
    host, port = address.split(":")
    remote = f"{socket.inet_aton(host)[::-1].hex()}:{int(port):04x}".upper()
    return sum(line.split()[2:4] == [remote, "01"] for line in Path("/proc/net/tcp").read_text().splitlines())


def find_free_address(ip_address):
    with socket.create_server((ip_address, 0)) as server:
        return "{}:{}".format(*server.getsockname())


def test_ram_takes_the_migration_network_between_hosts_that_both_have_one(make_cluster):
    addresses = {f"host-{index}": find_free_address(f"127.0.77.{index + 1}") for index in (0, 1)}
    cluster = make_cluster().start("--hosts", 3, *(f"--node-option={host}:migration-address={address}"
                                                   for host, address in addresses.items()))
    cluster.create_workload_vm("web", populated_memory="32M")
    assert cluster.run_json("host", "drain", "host-0", "--to", "host-1", "--dry-run")["is_feasible"]

    def count_channels_of_a_slow_copy(host):
        migration_id = migrate_vm(cluster, host, "--bandwidth", "256KiB/s", "--no-wait")["id"]
        wait_until(lambda: (cluster.run_json("migration", "show", migration_id)["memory"] or {})
                   .get("sent_bytes", 0) > 0, "RAM has been sent")
        count = count_connections(addresses[host])
        cluster.run_json("migration", "cancel", migration_id)
        cluster.run_json("migration", "wait", migration_id, exit_code=None)
        return count

    assert count_channels_of_a_slow_copy("host-1") == 1
    migrate_vm(cluster, "host-1")
    migrate_vm(cluster, "host-2")
    assert count_channels_of_a_slow_copy("host-0") == 0
    migrate_vm(cluster, "host-0")


def test_the_dry_run_warns_of_an_unreachable_migration_address(make_cluster):
    # A host can listen on the loopback network's broadcast address, but TCP cannot connect to it.
    addresses = [find_free_address("127.0.77.1"), find_free_address("127.255.255.255")]
    cluster = make_cluster().start("--hosts", 2, *(f"--node-option=host-{index}:migration-address={address}"
                                                   for index, address in enumerate(addresses)))
    cluster.create_workload_vm("web")
    assert addresses[1] in str(cluster.run_json("host", "drain", "host-0", "--dry-run")["warnings"])
    migration = cluster.run_json("vm", "migrate", "web", exit_code=1)
    assert migration["pause_ms"] == 0 and addresses[1] in migration["reason"]


def test_a_busy_guest_with_its_own_bandwidth_limit_leaves_the_link_to_other_vms(make_cluster):
    cluster = make_cluster().start("--hosts", 3, "--host-option", "memory-compression=off")
    cluster.create_workload_vm("web", populated_memory="96M", memory_dirty_rate="14MiB/s")
    cluster.create_workload_vm("quiet", populated_memory="32M")
    migration_id = migrate_vm(cluster, "host-1", "--bandwidth", "16MiB/s", "--no-wait")["id"]
    wait_until(lambda: (cluster.run_json("migration", "show", migration_id)["memory"] or {})
               .get("pass_count", 0) > 1, "the limited copy is in its second pass")
    cluster.run_json("vm", "migrate", "quiet", "--to", "host-2", *LONG_HANDOFF_LIMITS)
    assert cluster.run_json("migration", "show", migration_id)["outcome"] == "pending"


@pytest.mark.parametrize(("option", "expected_text"), [
    ("--memory-compression=lz4", "auto, always or off"),
    ("--migration-address=0.0.0.0:7405", "a specific address and port"),
    ("--migration-address=[::0]:7405", "a specific address and port"),
    ("--migration-address=unix:memory.sock", "a specific address and port"),
    ("--migration-address=127.0.0.1:00", "a specific address and port"),
    ("--migration-address=127.0.0.1:0", "a specific address and port"),
    ("--listen=0:7400", "--advertise is required")])
def test_a_host_refuses_an_invalid_transfer_option(tmp_path, option, expected_text):
    result = run_program(get_program_path("handoff-host"), "--name=host", "--data-dir", tmp_path, option,
                         exit_code=2)
    assert expected_text in result.stderr


def test_a_guest_without_huge_pages_gets_a_warning_and_moves_compressed(make_cluster, tmp_path):
    program = tmp_path / "qemu"
    program.write_text(f"""#!/usr/bin/python3
import ctypes, os, sys
ctypes.CDLL(None).prctl({PR_SET_THP_DISABLE}, *map(ctypes.c_ulong, (1, 0, 0, 0)))
os.execv("{write_qemu_program(tmp_path / 'qemu10', 10)}", sys.argv)
""")
    program.chmod(0o755)
    cluster = start_qemu_cluster(make_cluster(), program=program, compression="always")
    guest = QemuGuest(cluster, options=("--memory", "512M"), rewrite_memory_mib=4)
    wait_until(lambda: "vm linux has no huge pages"
               in str(cluster.run_json("host", "drain", "host-0", "--dry-run")["warnings"]),
               "the dry run warns")
    assert "disabled for QEMU's process" in (cluster.directory / "logs/host-0.log").read_text()
    guest.migrate_to("host-1")
    assert read_host_counter(cluster, "host-0", "memory_compression_saved_bytes") > 8 * MIB
    guest.assert_file_system_is_clean()
