"""Clients that stop during their TLS handshakes."""

import contextlib
import resource
import select
import socket
import ssl
import struct

import pytest

from harness.timeouts import select_timeout

PEER_PREAMBLE = b"HOFF" + struct.pack("<IQ", 1, 0)
TLS_HANDSHAKE_RECORD_TYPE = b"\x16"


def create_client_hello():
    output = ssl.MemoryBIO()
    client = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).wrap_bio(ssl.MemoryBIO(), output, server_hostname="peer")
    with pytest.raises(ssl.SSLWantReadError):
        client.do_handshake()
    return output.read()


@pytest.mark.known_bug("handshake_stall", "a new client's handshake does not start")
def test_stalled_handshakes_do_not_block_a_new_client(make_cluster, request):
    def connect_and_send(message):
        connection = cleanup.enter_context(socket.create_connection((host, int(port))))
        connection.sendall(PEER_PREAMBLE + message)
        return connection

    cluster = make_cluster().start("--hosts", 1, "--storage-option=shards=1")
    host, port = cluster.get_nodes()["storage-0"]["address"].split(":")
    client_hello = create_client_hello()
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(resource.setrlimit, resource.RLIMIT_NOFILE, limits)
        for batch_index in range(24):
            connection = connect_and_send(client_hello)
            poller = select.poll()
            poller.register(connection, select.POLLIN)
            # The stalled handshakes time out after 10 s.
            is_started = poller.poll(1000 * select_timeout(request, 2)) and \
                connection.recv(1) == TLS_HANDSHAKE_RECORD_TYPE
            assert is_started or batch_index < 8, f"a new client's handshake does not start: {batch_index=}"
            for _ in range(256):
                connect_and_send(client_hello[:1])
