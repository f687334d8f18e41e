"""A TCP proxy whose delay a test can change."""

import contextlib
import queue
import socket
import threading
import time


class DelayProxy:
    """Forwards connections from `address` to `target`, and delays the target's data by delay_seconds."""

    def __init__(self, address, target):
        self.delay_seconds = 0
        self.target = target
        self.listener = socket.create_server(address)
        start_thread(self.accept_connections)

    def close(self):
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            try:
                server = socket.create_connection(self.target)
            except OSError:
                client.close()
                continue
            for source, destination in [(client, server), (server, client)]:
                chunks = queue.SimpleQueue()
                start_thread(self.receive_chunks, source, chunks, source is server)
                start_thread(send_chunks, chunks, destination)

    def receive_chunks(self, source, chunks, is_delayed):
        try:
            while data := source.recv(1 << 16):
                chunks.put((time.monotonic() + self.delay_seconds * is_delayed, data))
        finally:
            chunks.put(None)


def send_chunks(chunks, destination):
    for send_time, data in iter(chunks.get, None):
        time.sleep(max(0, send_time - time.monotonic()))
        destination.sendall(data)
    destination.shutdown(socket.SHUT_RDWR)


def start_thread(function, *arguments):
    def run_until_closed():
        with contextlib.suppress(OSError):
            function(*arguments)

    threading.Thread(target=run_until_closed, daemon=True).start()
