"""Guests and drains continue while controllers and etcd members fail."""

import socket
import struct
import subprocess
from urllib.request import ProxyHandler, build_opener

from harness.cluster import LONG_HANDOFF_LIMITS
from harness.nbd_client import connect_to_export, write_flushed_data
from harness.polling import wait_until
from harness.programs import get_program_path

HTTP2_PREFACE_SIZE = 24
HEADERS_FRAME, SETTINGS_FRAME = 1, 4
END_STREAM_FLAG, ACK_FLAG, END_HEADERS_FLAG = 1, 1, 4
# HPACK for ":status: 200" and the content type.
RESPONSE_HEADERS = b"\x88\x0f\x10\x10application/grpc"


def test_a_drain_continues_after_the_controller_and_etcd_leaders_die(make_cluster):
    cluster = make_cluster().start("--etcd", 3, "--controllers", 2, "--hosts", 3)
    names = [f"vm-{index}" for index in range(4)]
    for name in names:
        cluster.create_workload_vm(name, disk_count=2, requests_per_second=100, flush_interval=0,
                                   precopy_duration="1s")
    leaders = [cluster.find_leader(role) for role in ("controller", "etcd")]
    drain = cluster.run_json("host", "drain", "host-0", "--max-per-source=1", "--no-wait",
                             *LONG_HANDOFF_LIMITS)
    cluster.kill_nodes(*leaders)

    drain = cluster.wait_for_success("drain", "wait", drain["id"])
    assert (drain["migrations"]["completed"], drain["vms_left_behind"]) == (len(names), 0)
    assert cluster.find_leader("controller") not in leaders
    for name in names:
        cluster.wait_for_requests(name)
        cluster.run_json("vm", "stop", name)
    assert cluster.check_history()["boot_count"] == len(names)


def read_metrics(node):
    with build_opener(ProxyHandler({})).open(f"http://{node['metrics_address']}/metrics") as response:
        return response.read().decode()


def test_io_and_a_started_migration_continue_without_the_control_plane(cluster):
    attachment = cluster.attach_new_disk("data")
    cluster.create_workload_vm("web", disk_count=2, requests_per_second=100, precopy_duration="6s")
    source = cluster.get_nodes()["host-0"]
    migration = cluster.run_json("vm", "migrate", "web", "--to", "host-1", "--no-wait", *LONG_HANDOFF_LIMITS)
    wait_until(lambda: cluster.run_json("migration", "show", migration["id"])["phase"] != "queued",
               "the source has started the migration")
    cluster.kill_nodes("controller-0", "etcd-0", "storage-0")

    wait_until(lambda: 'migrations_total{outcome="completed"} 1' in read_metrics(source),
               "the migration has completed")
    expected = write_flushed_data(connect_to_export(attachment), 65536)

    cluster.start()
    wait_until(lambda: cluster.run_json("migration", "show", migration["id"])["outcome"] == "completed",
               "the controller has the outcome")
    assert cluster.read_workload_status("web")["host"] == "host-1"
    assert connect_to_export(cluster.transfer_disk("data", "host-2")).pread(len(expected), 0) == expected
    cluster.run_json("vm", "stop", "web")
    assert cluster.check_history()["boot_count"] == 1


def end_streams_without_status(connection):
    """Serves HTTP/2 like an etcd that is stopping. Yields after each response."""
    def send_frame(frame_type, flags, stream_id, payload=b""):
        header = len(payload).to_bytes(3, "big") + struct.pack(">BBI", frame_type, flags, stream_id)
        connection.sendall(header + payload)

    reader = connection.makefile("rb")
    reader.read(HTTP2_PREFACE_SIZE)
    send_frame(SETTINGS_FRAME, 0, 0)
    while header := reader.read(9):
        reader.read(int.from_bytes(header[:3], "big"))
        frame_type, flags, stream_id = struct.unpack(">BBI", header[3:])
        if frame_type == SETTINGS_FRAME and not flags & ACK_FLAG:
            send_frame(SETTINGS_FRAME, ACK_FLAG, 0)
        elif frame_type == HEADERS_FRAME:
            send_frame(HEADERS_FRAME, END_HEADERS_FLAG | END_STREAM_FLAG, stream_id, RESPONSE_HEADERS)
            yield


def test_the_controller_survives_a_response_of_etcd_without_a_status(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as listener, subprocess.Popen(
            [get_program_path("handoff-controller"), "--name=controller-0", f"--data-dir={tmp_path}",
             "--listen=127.0.0.1:0", "--api-listen=127.0.0.1:0",
             f"--etcd-endpoints=127.0.0.1:{listener.getsockname()[1]}"]) as controller:
        try:
            listener.settimeout(120)
            with listener.accept()[0] as connection:
                assert len(list(zip(range(10), end_streams_without_status(connection)))) == 10
                assert controller.poll() is None
        finally:
            controller.kill()
