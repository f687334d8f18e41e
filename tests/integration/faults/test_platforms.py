"""Hosts and storage servers that declare the platform `virtual`."""

import glob
import signal
import time

import nbd
import pytest

from harness.nbd_client import connect_to_export, wait_for_reply, write_flushed_data
from harness.polling import wait_until


def list_platforms(cluster):
    nodes = cluster.get_nodes()
    return [nodes[name]["platform"] for name in ("host-0", "host-1", "storage-0")]


def test_a_local_cluster_is_physical_unless_it_is_told_otherwise(make_cluster):
    cluster = make_cluster().start()
    assert list_platforms(cluster) == ["physical"] * 3

    cluster.stop()
    cluster.start("--platform", "virtual", "--node-option", "host-1:platform=physical")
    assert list_platforms(cluster) == ["virtual", "physical", "virtual"]


@pytest.mark.parametrize("request_kind", ["read", "write"])
def test_a_virtual_host_whose_clocks_stopped_answers_no_request(make_cluster, tmp_path, request_kind):
    offset_path = tmp_path / "clock-offset"
    offset_path.write_text("+0\n")
    cluster = make_cluster().start("--platform", "virtual")
    cluster.kill_nodes("host-0")
    cluster.start(environment={
        "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        "FAKETIME_TIMESTAMP_FILE": str(offset_path), "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "0"})
    old_export = connect_to_export(cluster.attach_new_disk("data"))
    old_data = write_flushed_data(old_export, 4096)
    assert old_export.pread(4096, 0) == old_data

    cluster.signal_nodes(signal.SIGSTOP, "host-0")
    pause_time = time.monotonic()
    write_flushed_data(
        connect_to_export(cluster.run_json("disk", "attach", "data", "--host", "host-1", "--takeover")), 4096)
    buffer = nbd.Buffer(4096)
    cookie = old_export.aio_pread(buffer, 0) if request_kind == "read" else old_export.aio_pwrite(buffer, 0)
    offset_path.write_text(f"-{time.monotonic() - pause_time:.3f}\n")
    cluster.signal_nodes(signal.SIGCONT, "host-0")

    with pytest.raises(nbd.Error):
        wait_for_reply(old_export, cookie)


def test_a_takeover_on_two_virtual_servers_waits_until_the_third_is_declared_lost(make_cluster):
    cluster = make_cluster().start("--platform", "virtual")
    data = write_flushed_data(connect_to_export(cluster.attach_new_disk("data")), 65536)
    cluster.kill_nodes("storage-2", "host-0")
    takeover = ("disk", "attach", "data", "--host", "host-1", "--takeover")
    assert "handoff storage declare-lost" in cluster.expect_error(*takeover)

    wait_until(lambda: cluster.run_json("storage", "show", "storage-2")["state"] == "down",
               "storage-2 is down")
    cluster.run_json("storage", "declare-lost", "storage-2", "--accept-data-loss")
    assert connect_to_export(cluster.wait_for_success(*takeover)).pread(len(data), 0) == data
