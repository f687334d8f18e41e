"""Pings guests at a fixed rate, and records the replies on this machine's clock."""

import select
import socket
import struct
import threading
import time

INTERVAL_SECONDS = 0.005
ECHO_REPLY = 0
ECHO_REQUEST = 8


def make_echo_request(sequence: int) -> bytes:
    checksum = 0xFFFF - ((ECHO_REQUEST << 8) + sequence) % 0xFFFF
    return struct.pack("!BBHHH", ECHO_REQUEST, 0, checksum, 0, sequence)


class PingClient:
    """A context manager that pings from a thread. It needs CAP_NET_RAW."""

    def __init__(self, addresses: list[str]) -> None:
        self._reply_times: dict[str, list[float]] = {address: [] for address in addresses}
        self._socket = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP)
        self._stop = threading.Event()
        self._thread = threading.Thread(target=self._send_and_receive)

    def __enter__(self) -> "PingClient":
        self._thread.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self._stop.set()
        self._thread.join()
        self._socket.close()

    def get_longest_gap_ms(self, address: str, start_time: float, end_time: float) -> float:
        """Returns the longest time without a reply between two values of time.monotonic()."""
        reply_times = [reply for reply in self._reply_times[address] if start_time < reply < end_time]
        times = [start_time, *reply_times, end_time]
        return 1000 * max(later - earlier for earlier, later in zip(times, times[1:]))

    def _send_and_receive(self) -> None:
        sequence = 0
        while not self._stop.is_set():
            sequence = (sequence + 1) % 0x8000
            next_send_time = time.monotonic() + INTERVAL_SECONDS
            for address in self._reply_times:
                self._socket.sendto(make_echo_request(sequence), (address, 0))
            while select.select([self._socket], [], [], max(next_send_time - time.monotonic(), 0))[0]:
                packet, (address, _) = self._socket.recvfrom(1500)
                header_size = (packet[0] & 0xF) * 4
                if packet[header_size] == ECHO_REPLY and address in self._reply_times:
                    self._reply_times[address].append(time.monotonic())
