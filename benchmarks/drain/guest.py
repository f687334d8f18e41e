"""Debian guests under handoff-guest-load, and what this machine's clock sees of them."""
import contextlib
import dataclasses
import re
import socket
import struct
import subprocess
import threading
from itertools import pairwise
from pathlib import Path

from data_path.system import wait_until
from debian_guest import DebianGuest, run_program

BRIDGE = "br0"
SUBNET = "192.168.77"
CLIENT_ADDRESS = f"{SUBNET}.1"
SO_TIMESTAMPNS = 35
# QEMU's trace of a change of the run state, with the new state.
RUN_STATE_PATTERN = re.compile(r"@([\d.]+):runstate_set .* new_state \d+ \(([\w-]+)\)")


@dataclasses.dataclass(frozen=True)
class Workload:
    writes_per_second: int
    writes_per_flush: int = 0
    flush_interval_ms: int = 0
    has_storm: bool = False


class LoadedGuest(DebianGuest):
    def __init__(self, name: str, index: int, image_directory: Path) -> None:
        super().__init__(name, f"{SUBNET}.{10 + index}", image_directory / "id_ed25519")
        self.mac_address = f"52:54:00:00:00:{index:02x}"
        self.kernel_arguments = (f"root=/dev/vda console=ttyS0 net.ifnames=0 no_timer_check quiet "
                                 f"address={self.address}/24 systemd.mask=postgresql@15-main.service")
        # The arrival time of each heartbeat, which follows a completed write.
        self.write_times: list[float] = []

    def start_program(self, stack: contextlib.ExitStack, program: Path, populated_mebibytes: int,
                      directories: list[str]) -> None:
        """Waits for the boot, and returns once the guest has filled its RAM with the files of `directories`,
        or with random bytes if there are none."""
        wait_until(lambda: run_program(*self.ssh_command, "true", allows_failure=True).returncode == 0,
                   f"the boot of {self.name}")
        with program.open("rb") as file:
            subprocess.run([*self.ssh_command, "cat >/run/load"], stdin=file, check=True)
        receiver = stack.enter_context(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
        receiver.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        receiver.bind((CLIENT_ADDRESS, 0))
        threading.Thread(target=self._receive_heartbeats, args=[receiver], daemon=True).start()
        self.run_shell("install /run/load /root/load; sync")
        command = f"/root/load /dev/vdb {CLIENT_ADDRESS} {receiver.getsockname()[1]} {populated_mebibytes}"
        self._process = stack.enter_context(subprocess.Popen(
            [*self.ssh_command, command, *directories], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
            bufsize=0))
        stack.callback(self._process.kill)
        self._read_line()

    def start_workload(self, workload: Workload) -> None:
        self.write_times.clear()
        self._write_line(
            f"start {workload.writes_per_second} {workload.writes_per_flush} {workload.flush_interval_ms}")

    def stop_workload(self) -> int:
        """Returns the number of blocks that the guest verified."""
        self._write_line("stop")
        return int(self._read_line())

    def verify_memory(self) -> None:
        self._process.communicate()
        if self._process.returncode != 0:
            raise RuntimeError(f"the RAM of {self.name} did not verify: exit_code={self._process.returncode}")

    def get_longest_stall_ms(self, start_time: float, end_time: float) -> float:
        times = [start_time, *(time for time in self.write_times if start_time < time < end_time), end_time]
        return 1000 * max(later - earlier for earlier, later in pairwise(times))

    def get_write_rate(self, start_time: float, end_time: float) -> float:
        return sum(start_time < time < end_time for time in self.write_times) / (end_time - start_time)

    def get_write_lag_ms(self, workload: Workload, start_time: float, end_time: float) -> float:
        """Returns how far the guest fell behind its schedule of writes between start_time and end_time."""
        completed_share = self.get_write_rate(start_time, end_time) / workload.writes_per_second
        return 1000 * (end_time - start_time) * (1 - completed_share)

    def _write_line(self, line: str) -> None:
        assert self._process.stdin
        self._process.stdin.write(f"{line}\n".encode())

    def _read_line(self) -> bytes:
        assert self._process.stdout
        if not (line := self._process.stdout.readline()):
            raise RuntimeError(f"the load of {self.name} failed: exit_code={self._process.wait()}")
        return line

    def _receive_heartbeats(self, receiver: socket.socket) -> None:
        while True:
            _, [(_, _, timestamp)], _, _ = receiver.recvmsg(64, 64)
            seconds, nanoseconds = struct.unpack("qq", timestamp)
            self.write_times.append(seconds + nanoseconds / 1e9)


def write_tracing_launcher(qemu_program: str, directory: Path) -> Path:
    """Returns a QEMU program whose processes write their run states to directory/GUEST_NAME.PID."""
    directory.mkdir()
    path = directory / "qemu-system-x86_64"
    path.write_text(f"""#!/bin/sh
for argument; do case $argument in guest=*) name=${{argument#guest=}};; esac; done
exec "{qemu_program}" "$@" -msg timestamp=on -trace runstate_set -D "{directory}/${{name:-probe}}.$$"
""")
    path.chmod(0o755)
    return path


def list_stops(trace_directory: Path, guest_name: str, start_time: float) -> list[tuple[float, float]]:
    """Returns the time of each stop for a migration, aborted ones included, and of the following resume."""
    changes = sorted((float(time), state) for path in trace_directory.glob(f"{guest_name}.*")
                     for time, state in RUN_STATE_PATTERN.findall(path.read_text())
                     if float(time) > start_time and state in ("finish-migrate", "running"))
    return [(stop_time, resume_time) for (stop_time, state), (resume_time, _) in pairwise(changes)
            if state == "finish-migrate"]
