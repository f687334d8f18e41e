"""A minimal NBD client, for more connections and requests than the Python binding of libnbd can send."""

import re
import socket
import struct

READ, WRITE, TRIM = 0, 1, 4
REQUEST_MAGIC = 0x25609513
REPLY_HEADER_SIZE = 16


def connect_raw_socket(attachment):
    """Returns a socket in the transmission phase, for a JSON document with nbd_uri."""
    name, path = re.fullmatch(r"nbd\+unix:///(.*)\?socket=(.*)", attachment["nbd_uri"]).groups()
    connection = socket.socket(socket.AF_UNIX)
    connection.connect(path)
    connection.recv(18, socket.MSG_WAITALL)
    connection.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(name)) + name.encode())
    assert len(connection.recv(10, socket.MSG_WAITALL)) == 10
    return connection


def encode_request(command, offset, length):
    header = struct.pack(">IHHQQI", REQUEST_MAGIC, 0, command, offset, offset, length)
    return header + (b"a" * length if command == WRITE else b"")


def receive_replies(connection, reply_count, payload_size=0):
    """Raises ConnectionError unless every request has succeeded."""
    reply_size = REPLY_HEADER_SIZE + payload_size
    replies = connection.recv(reply_count * reply_size, socket.MSG_WAITALL)
    errors = {replies[index * reply_size + 4:index * reply_size + 8] for index in range(reply_count)}
    if errors != {bytes(4)}:
        raise ConnectionError(f"a request has failed or has no reply: errors={errors}")
