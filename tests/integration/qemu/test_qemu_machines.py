"""A VM keeps its hardware and its identifiers, and goes only to hosts that provide that hardware."""

import re
import uuid
from pathlib import Path

from harness.etcd_backup import EtcdBackup
from harness.polling import wait_until
from harness.qemu import OBSERVED_QEMU, list_qemu_processes, write_qemu_program


def create_vm(cluster, name, *options):
    cluster.run_json("disk", "create", name, "--size", "1M")
    return cluster.run_json("vm", "create", name, "--disk", name, "--driver=qemu", "--memory=32M", *options)


def start_cluster(make_cluster, *node_options):
    cluster = make_cluster().start("--hosts", 2, *(f"--node-option={option}" for option in node_options))
    for host in ("host-0", "host-1"):
        wait_until(lambda: not cluster.run_json("host", "show", host)["qemu"]["is_pending"],
                   f"{host} reports its QEMU")
    return cluster


def get_running_machine(cluster):
    wait_until(lambda: len(list_qemu_processes(cluster)) == 1, "one QEMU process is left")
    command_line = Path(f"/proc/{list_qemu_processes(cluster)[0].pid}/cmdline").read_text()
    return re.findall(r"\0-(?:machine|accel|cpu)\0([^\0]+)", command_line)


def test_the_first_boot_decides_for_migrations_and_later_boots(make_cluster):
    cluster = start_cluster(make_cluster, "host-0:qemu-cpu=Nehalem", "host-0:qemu-machine=pc-q35-7.1")
    expected_machine = ["pc-q35-7.1", "tcg", "Nehalem"]
    assert create_vm(cluster, "vm", "--host", "host-0")["spec"]["qemu"]["machine"]["cpu_model"] == "Nehalem"
    cluster.run_json("vm", "migrate", "vm", "--pause-deadline", "30s")
    assert get_running_machine(cluster) == expected_machine

    cluster.run_json("vm", "stop", "vm")
    cluster.stop()
    cluster.start()
    cluster.run_json("vm", "start", "vm", "--host", "host-1")
    assert get_running_machine(cluster) == expected_machine


def test_a_backup_from_before_the_first_boot_keeps_the_machine(make_cluster, scratch_directory):
    cluster = start_cluster(make_cluster, "host-0:qemu-cpu=Nehalem")
    create_vm(cluster, "recorded", "--stopped")
    backup = EtcdBackup(cluster, scratch_directory)
    cluster.run_json("vm", "start", "recorded", "--host", "host-0")
    create_vm(cluster, "unrecorded", "--host", "host-0")
    for name in ("recorded", "unrecorded"):
        cluster.run_json("vm", "stop", name)
    backup.restore_snapshot()
    for name in ("recorded", "unrecorded"):
        vm = cluster.wait_for_success("vm", "start", name, "--host", "host-1")
        assert vm["spec"]["qemu"]["machine"]["cpu_model"] == "Nehalem", name


def test_placement_and_the_dry_run_skip_a_host_that_lacks_the_machine(make_cluster, tmp_path):
    cluster = start_cluster(make_cluster, f"host-1:qemu-program={write_qemu_program(tmp_path / 'qemu', 10)}")
    for name in ("first", "second"):
        assert create_vm(cluster, name, "--machine", "pc-q35-9.0")["host"] == "host-1"
    create_vm(cluster, "portable", "--host", "host-0", "--cpu", "Westmere")
    cluster.run_json("vm", "migrate", "portable", "--pause-deadline", "30s")

    assert "machine type" in cluster.expect_error("vm", "migrate", "first", "--to", "host-0")
    plan = cluster.run_json("host", "drain", "host-1", "--dry-run", exit_code=None)
    assert [move["vm"] for move in plan["moves"]] == ["portable"]
    assert ["pc-q35-9.0" in blocker["reason"] for blocker in plan["hosts"][0]["blockers"]] == [True, True]

    cluster.run_json("host", "drain", "host-1", "--pause-deadline", "30s", exit_code=1)
    hosts = {vm["name"]: vm["host"] for vm in cluster.run_json("vm", "list")["vms"]}
    assert hosts == {"first": "host-1", "second": "host-1", "portable": "host-0"}


def test_a_refusal_names_what_the_host_lacks(make_cluster, tmp_path):
    program = tmp_path / "qemu"
    program.write_text('#!/bin/sh\ncase "$*" in *"-accel kvm"*) echo "no KVM module"; exit 1;; esac\n'
                       'exec qemu-system-x86_64 "$@"\n')
    program.chmod(0o755)
    cluster = start_cluster(make_cluster, f"host-1:qemu-program={program}", "host-1:qemu-accelerator=kvm")
    assert "no KVM module" in (cluster.directory / "logs/host-1.log").read_text()
    cluster.run_json("disk", "create", "root", "--size", "1M")
    for options, expected_text in [
        (["--host", "host-1"], "no KVM module"),
        (["--host", "host-0", "--accelerator", "kvm"], "qemu-accelerator"),
        (["--cpu", "Skylake-Server", "--accelerator", "tcg"], "Skylake-Server"),
        (["--machine", "q35", "--accelerator", "tcg"], "versioned"),
    ]:
        assert expected_text in cluster.expect_error("vm", "create", "vm", "--disk", "root", "--driver=qemu",
                                                     *options)
    assert create_vm(cluster, "emulated", "--host", "host-1", "--accelerator", "tcg")["state"] == "running"


def test_an_abort_names_the_error_of_the_destinations_qemu(make_cluster, tmp_path):
    firmware = tmp_path / "bios.bin"
    firmware.write_bytes(bytes(512 << 10))
    program = write_qemu_program(tmp_path / "qemu", arguments=f"-bios {firmware}")
    cluster = start_cluster(make_cluster, f"host-1:qemu-program={program}")
    create_vm(cluster, "vm", "--host", "host-0")
    # The exit of that QEMU, the source's abort and its reacquisition reach the destination in any order.
    for _ in range(10):
        migration = cluster.run_json("vm", "migrate", "vm", "--to", "host-1", "--pause-deadline", "30s",
                                     exit_code=1)
        assert "pc.bios" in migration["reason"]


def test_the_uuid_and_the_disk_serials_are_stable(make_cluster):
    def read_identity():
        wait_until(lambda: len(list_qemu_processes(cluster)) == 1, "one QEMU process is left")
        return list_qemu_processes(cluster)[0].read_identity()

    cluster = start_cluster(make_cluster, *(f"host-{index}:qemu-program={OBSERVED_QEMU}" for index in (0, 1)))
    disks = ["root", "a-name-of-more-than-20-bytes-0", "a-name-of-more-than-20-bytes-1"]
    serials = [cluster.run_json("disk", "create", disk, "--size", "1M")["serial"] for disk in disks]
    assert serials[0] == "root" and len({serial[:20] for serial in serials}) == 3
    arguments = ["vm", "create", "vm", "--driver=qemu", "--memory=32M", "--disk"]
    vm_uuid = cluster.run_json(*arguments, *disks)["spec"]["qemu"]["uuid"]
    assert uuid.UUID(vm_uuid).version == 5 and read_identity() == (vm_uuid, serials)
    cluster.run_json("vm", "migrate", "vm", "--pause-deadline", "30s")
    assert read_identity() == (vm_uuid, serials)
    cluster.run_json("vm", "delete", "vm")
    cluster.run_json(*arguments, *disks[::-1])
    assert read_identity() == (vm_uuid, serials[::-1])

    cluster.run_json("vm", "delete", "vm")
    other_uuid = create_vm(cluster, "other", "--stopped")["spec"]["qemu"]["uuid"]
    assert other_uuid != vm_uuid
    assert "vm other already has" in cluster.expect_error(*arguments, "root", "--uuid", other_uuid.upper())
    cluster.run_json(*arguments, "root", "--uuid", "1234", exit_code=2)
    cluster.run_json(*arguments, "root", "--uuid", "01234567-89AB-CDEF-0123-456789ABCDEF")
    assert read_identity() == ("01234567-89ab-cdef-0123-456789abcdef", ["root"])
