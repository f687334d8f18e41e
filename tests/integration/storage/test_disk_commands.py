import random
import signal

import nbd
import pytest

from harness.nbd_client import connect_to_export
from harness.programs import run_program

OLD_BLOCK = b"\x11" * 4096
NEW_BLOCK = b"\x22" * 4096


def test_create_list_show_and_delete(cluster):
    sizes = {"64M": 64 << 20, "64MiB": 64 << 20, "1g": 1 << 30, "512": 512, "16T": 16 << 40}
    for text in sizes:
        cluster.run_json("disk", "create", text, "--size", text)
    assert {disk["name"]: disk["size"] for disk in cluster.run_json("disk", "list")["disks"]} == sizes
    lines = cluster.run_text("disk", "list").stdout.splitlines()
    assert [line.split()[:2] for line in lines[:2]] == [["NAME", "SIZE"], ["16T", "16TiB"]]
    assert cluster.run_json("disk", "show", "1g")["owner"] is None
    assert "1g" in cluster.expect_error("disk", "create", "1g", "--size", "1M")
    cluster.run_json("disk", "delete", "1g")
    assert cluster.run_json("disk", "show", "1g", exit_code=1)["error"]["code"] == "not_found"


def test_a_name_may_be_that_of_a_command(cluster):
    for name in ["disk", "list"]:
        cluster.run_json("disk", "create", name, "--size", "1M")
    vm = cluster.run_json("vm", "create", "vm", "--disk", "disk", "list", "--driver", "workload", "--stopped")
    assert (vm["name"], vm["disks"]) == ("vm", ["disk", "list"])


def test_refusals_name_their_cause_and_lose_nothing(cluster):
    export = connect_to_export(cluster.attach_new_disk("data"))
    export.pwrite(OLD_BLOCK, 0)
    for arguments, expected_text in [
        ("disk attach data --host host-1", "host-0"),
        ("disk attach data --host host-9", "host-9"),
        ("disk attach missing --host host-1", "missing"),
        ("disk transfer data --to host-9", "host-9"),
        ("disk transfer data --to host-0", "host-0"),
        ("disk delete data", "host-0"),
        ("disk create odd --size 1000", "512"),
        ("disk create clone --base missing", "missing"),
        ("vm create web --disk data --driver workload", "host-0"),
        ("host delete host-0", "host-0"),
        ("storage delete storage-0", "storage-0"),
    ]:
        assert expected_text in cluster.expect_error(*arguments.split())
    assert export.pread(4096, 0) == OLD_BLOCK


def test_transfer_turns_the_incoming_connection_into_the_owner(make_cluster):
    cluster = make_cluster().start("--hosts", 3, "--host-option", "max-dirty-age=1h")
    attachment = cluster.attach_new_disk("data")
    source = connect_to_export(attachment)
    source.pwrite(OLD_BLOCK, 0)
    source.flush()
    incoming = cluster.attach_incoming("data", "host-1")
    destination = connect_to_export(incoming)
    assert destination.pread(4096, 0) == OLD_BLOCK
    with pytest.raises(nbd.Error):
        destination.pwrite(NEW_BLOCK, 4096)
    source.pwrite(NEW_BLOCK, 0)
    assert cluster.run_json("host", "stats", "host-0")["dirty_bytes"] == 4096
    stats = cluster.run_json("host", "stats", "host-1")
    assert stats["cached_bytes"] >= 4096 and stats["storage_read_bytes"] >= 4096

    transfer = cluster.transfer_disk("data", "host-1")
    assert transfer["nbd_uri"] == incoming["nbd_uri"]
    assert transfer["epoch"] > attachment["epoch"]
    assert destination.pread(8192, 0) == NEW_BLOCK + bytes(4096)
    destination.pwrite(OLD_BLOCK, 4096)
    with pytest.raises(nbd.Error):
        source.pread(4096, 0)

    cluster.run_json("disk", "detach", "data")
    reattached = connect_to_export(cluster.run_json("disk", "attach", "data", "--host", "host-2"))
    assert reattached.pread(8192, 0) == NEW_BLOCK + OLD_BLOCK


def test_takeover_fences_a_frozen_owner(cluster):
    attachment = cluster.attach_new_disk("data")
    stale_export = connect_to_export(attachment)
    stale_export.pwrite(OLD_BLOCK, 0)
    stale_export.flush()
    cluster.signal_nodes(signal.SIGSTOP, "host-0")
    takeover = cluster.run_json("disk", "attach", "data", "--host", "host-1", "--takeover")
    assert takeover["epoch"] > attachment["epoch"]
    assert connect_to_export(takeover).pread(4096, 0) == OLD_BLOCK
    assert "host-0" in cluster.expect_error("host", "stats", "host-0")
    cluster.signal_nodes(signal.SIGCONT, "host-0")
    with pytest.raises(nbd.Error):
        stale_export.pread(4096, 0)


def test_standard_clients_read_their_data_after_a_transfer(cluster, scratch_directory):
    def transfer_disk(host):
        return cluster.transfer_disk("data", host)["nbd_uri"]

    source_path, copy_path = scratch_directory / "source.raw", scratch_directory / "copy.raw"
    contents = random.randbytes(8 << 20)
    source_path.write_bytes(contents)
    uri = cluster.attach_new_disk("data", size="8M")["nbd_uri"]
    run_program("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", source_path, uri)
    uri = transfer_disk("host-1")
    run_program("qemu-img", "compare", "-f", "raw", "-F", "raw", source_path, uri)
    run_program("qemu-io", "-f", "raw", "-c", "write -P 7 512 512", "-c", "discard 64k 64k", uri)
    uri = transfer_disk("host-0")
    run_program("nbdcopy", uri, copy_path)
    expected = contents[:512] + b"\7" * 512 + contents[1024:64 << 10] + bytes(64 << 10) + contents[128 << 10:]
    assert copy_path.read_bytes() == expected

    fio = ["fio", "--name=verify", "--ioengine=nbd", "--rw=randwrite", "--bs=4k", "--iodepth=16",
           "--verify=crc32c", "--verify_state_save=0"]
    run_program(*fio, f"--uri={uri}", "--do_verify=0")
    run_program(*fio, f"--uri={transfer_disk('host-2')}", "--verify_only")
