"""A blocking QMP client."""

import json
import socket
import time
from pathlib import Path
from typing import Any

TIMEOUT_SECONDS = 120


class Monitor:
    def __init__(self, socket_path: Path) -> None:
        """Waits until QEMU listens on socket_path."""
        self._socket = socket.socket(socket.AF_UNIX)
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while self._socket.connect_ex(str(socket_path)) != 0:
            if time.monotonic() > deadline:
                raise TimeoutError(f"no QEMU listens on {socket_path}")
            time.sleep(0.01)
        self._socket.settimeout(TIMEOUT_SECONDS)
        self._reader = self._socket.makefile()
        self._events: list[dict[str, Any]] = []
        self.execute_command("qmp_capabilities")

    def send_command(self, command: str, arguments: dict[str, Any] | None = None) -> None:
        self._socket.sendall(json.dumps({"execute": command, "arguments": arguments or {}}).encode())

    def execute_command(self, command: str, arguments: dict[str, Any] | None = None) -> Any:
        self.send_command(command, arguments)
        while "return" not in (message := self._receive_message()):
            if "error" in message:
                raise RuntimeError(f"{command} failed: {message['error']['desc']}")
        return message["return"]

    def wait_for_event(self, name: str, status: str | None = None) -> float:
        """Discards the events up to the first match, and returns its time in seconds since the epoch."""
        while True:
            while not self._events:
                self._receive_message()
            event = self._events.pop(0)
            if event["event"] == name and event.get("data", {}).get("status") == status:
                return float(event["timestamp"]["seconds"] + event["timestamp"]["microseconds"] / 1e6)

    def list_event_names(self) -> list[str]:
        """Returns the events so far that wait_for_event has not discarded."""
        self.execute_command("query-status")
        return [event["event"] for event in self._events]

    def _receive_message(self) -> dict[str, Any]:
        line = self._reader.readline()
        if not line:
            raise ConnectionError("QEMU closed its monitor")
        message: dict[str, Any] = json.loads(line)
        if "event" in message:
            self._events.append(message)
        return message
