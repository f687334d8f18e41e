"""Malformed NBD and RPC messages, sent to the daemons of the test's own cluster."""

import contextlib
import errno
import random
import socket
import struct

import nbd
import pytest

from harness.nbd_client import connect_to_export, write_flushed_data

DISK_SIZE = 64 << 20
SOCKET_TIMEOUT_SECONDS = 120
NBD_REQUEST_MAGIC = 0x25609513
NBD_WRITE = 1
PEER_PREAMBLE = b"HOFF" + struct.pack("<IQ", 1, 0)
FRAME_HEADER = struct.Struct("<4sBBHQIII")
ERROR_FRAME_KIND = 3
STORAGE_METHOD_IDS = [*range(100, 113), *range(150, 156)]
APPEND_METHOD_ID = 102


@pytest.fixture
def attachment(make_cluster):
    """Yields a cluster without TLS and an attached disk. Then verifies the processes and the disk's data."""
    cluster = make_cluster().start("--no-tls", "--storage-option", "shards=1")
    document = cluster.attach_new_disk("data")
    contents = write_flushed_data(connect_to_export(document), 65536)
    pids = cluster.list_pids()
    yield cluster, document
    assert cluster.list_pids() == pids
    cluster.run_json("disk", "detach", "data")
    export = connect_to_export(cluster.run_json("disk", "attach", "data", "--host", "host-1"))
    assert export.pread(len(contents), 0) == contents
    cluster.wait_until_replicas_match()


def expect_disconnection(connection, message):
    with contextlib.suppress(ConnectionError):
        connection.sendall(message)
        assert connection.recv(1) == b""


def encode_nbd_write(length, magic=NBD_REQUEST_MAGIC):
    return struct.pack(">IHHQQI", magic, 0, NBD_WRITE, 1, 0, length)


@contextlib.contextmanager
def open_nbd_socket(document):
    """Yields a socket on which libnbd has completed the handshake."""
    export = connect_to_export(document)
    with socket.fromfd(export.aio_get_fd(), socket.AF_UNIX, socket.SOCK_STREAM) as connection:
        connection.settimeout(SOCKET_TIMEOUT_SECONDS)
        yield connection


def test_invalid_nbd_requests_fail_and_change_nothing(attachment):
    _, document = attachment
    export = connect_to_export(document)
    for method, arguments, expected_errno in [
        (export.pwrite, (bytes(512), 1), errno.EINVAL),
        (export.pwrite, (bytes(100), 0), errno.EINVAL),
        (export.pwrite, (bytes(512), 0, 0x4000), errno.EINVAL),
        (export.pwrite, (bytes(1024), DISK_SIZE - 512), errno.ENOSPC),
        (export.pwrite, (bytes(1024), 2**64 - 512), errno.ENOSPC),
        (export.zero, (DISK_SIZE + 512, 0), errno.ENOSPC),
        (export.trim, (DISK_SIZE + 512, 0), errno.EINVAL),
        (export.pread, (512, DISK_SIZE), errno.EINVAL),
        (export.pread, (48 << 20, 0), errno.EINVAL),
    ]:
        with pytest.raises(nbd.Error) as failure:
            method(*arguments)
        assert failure.value.errnum == expected_errno

    for message in (encode_nbd_write(512, magic=1) + bytes(512), encode_nbd_write(2**32 - 512)):
        with open_nbd_socket(document) as connection:
            expect_disconnection(connection, message)
    with open_nbd_socket(document) as connection:
        connection.sendall(encode_nbd_write(8192) + bytes(4096))
        connection.shutdown(socket.SHUT_WR)
        assert connection.recv(1) == b""
    with pytest.raises(nbd.Error):
        connect_to_export({"nbd_uri": document["nbd_uri"].replace("///data", "///other")})


def compute_crc32c(data):
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ 0x82F63B78 * (checksum & 1)
    return checksum ^ 0xFFFFFFFF


def encode_frame(method_id, message, payload=b"", version=1, kind=1, payload_size=None):
    header = FRAME_HEADER.pack(b"HRPC", version, kind, method_id, 1, len(message),
                               payload_size or len(payload), compute_crc32c(message))
    return header + struct.pack("<I", compute_crc32c(header)) + message + payload


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_field(number, value, fixed_size=None):
    """Encodes a protobuf field: bytes, a varint, or an integer of fixed_size bytes."""
    if fixed_size:
        return bytes([number << 3 | {8: 1, 4: 5}[fixed_size]]) + value.to_bytes(fixed_size, "little")
    if isinstance(value, bytes):
        return bytes([number << 3 | 2]) + encode_varint(len(value)) + value
    return bytes([number << 3]) + encode_varint(value)


def connect_to_node(node):
    host, port = node["address"].rsplit(":", 1)
    return socket.create_connection((host, int(port)), SOCKET_TIMEOUT_SECONDS)


def expect_rpc_error(node, frame):
    """Returns the error's text."""
    with connect_to_node(node) as connection, connection.makefile("rb") as replies:
        connection.sendall(PEER_PREAMBLE + frame)
        _, _, kind, _, _, message_size, _, _ = FRAME_HEADER.unpack_from(replies.read(32))
        assert kind == ERROR_FRAME_KIND
        return replies.read(message_size).decode()


def test_malformed_rpc_frames_close_the_connection_or_fail_the_call(attachment):
    nodes = attachment[0].get_nodes()
    frame = encode_frame(100, b"\x10\x01")
    for node in (nodes["storage-0"], nodes["host-0"]):
        for message in (b"GET / HTTP/1.1\r\n\r\n", b"HOFF" + struct.pack("<IQ", 2, 0),
                        PEER_PREAMBLE + random.randbytes(4096),
                        PEER_PREAMBLE + frame[:-1] + b"\x02",
                        PEER_PREAMBLE + encode_frame(100, b"", version=2),
                        PEER_PREAMBLE + encode_frame(100, b"", kind=9),
                        PEER_PREAMBLE + encode_frame(100, b"", payload_size=2**32 - 1)):
            with connect_to_node(node) as connection:
                expect_disconnection(connection, message)
        assert "9999" in expect_rpc_error(node, encode_frame(9999, b""))
    for method_id in STORAGE_METHOD_IDS:
        assert expect_rpc_error(nodes["storage-0"], encode_frame(method_id, b"\xff" * 16))


def test_invalid_records_are_refused_by_every_replica(attachment):
    cluster, document = attachment
    [log] = cluster.run_json("disk", "show", "data")["layout"]["disks"][0]["overlay"]["logs"]
    payload = bytes(512)
    checksum = compute_crc32c(payload)
    epoch = document["epoch"] + 3
    for offset, length, record_checksum, expected_text in [
        (0, 512, checksum ^ 1, "checksum"), (1, 512, checksum, "offset=1"),
        (0, 1024, checksum, "payload"), (2**64 - 512, 512, checksum, "offset="),
    ]:
        record = (encode_field(1, encode_field(1, epoch) + encode_field(2, 1))
                  + encode_field(2, encode_field(1, offset) + encode_field(2, length) + encode_field(3, 1))
                  + encode_field(3, record_checksum, fixed_size=4))
        for server in log["membership"]["members"]:
            request = (encode_field(1, encode_field(1, int(server["server_id"], 16), fixed_size=8))
                       + encode_field(2, log["log_id"]) + encode_field(3, 1) + encode_field(4, epoch)
                       + encode_field(5, encode_field(1, b"host-9") + encode_field(2, 1, fixed_size=8))
                       + encode_field(7, record) + encode_field(8, 1))
            assert expected_text in expect_rpc_error(server, encode_frame(APPEND_METHOD_ID, request, payload))
