"""Starts programs and waits for conditions. The PID namespace of scripts/run-with-openstack.sh ends them."""

import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

CONTROL_ADDRESS = "192.168.78.1"
TIMEOUT_SECONDS = 600
POLL_INTERVAL_SECONDS = 0.3
LATEST_DAEMONS: dict[str, "Daemon"] = {}

T = TypeVar("T")


class CloudError(Exception):
    pass


def run_program(*arguments: object) -> str:
    """Returns the standard output."""
    result = subprocess.run([str(argument) for argument in arguments], stdin=subprocess.DEVNULL, text=True,
                            capture_output=True, timeout=TIMEOUT_SECONDS)
    if result.returncode != 0:
        raise CloudError(f"{result.args} exited with {result.returncode}:\n{result.stdout}{result.stderr}")
    return result.stdout


def wait_until(condition: Callable[[], T | None], description: str) -> T:
    """Returns the first true value of condition()."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise CloudError(f"timed out after {TIMEOUT_SECONDS} s waiting until {description}")
        time.sleep(POLL_INTERVAL_SECONDS)
    return value


def run_concurrently(*functions: Callable[[], T]) -> list[T]:
    with ThreadPoolExecutor(len(functions)) as executor:
        return [future.result() for future in [executor.submit(function) for function in functions]]


class Daemon:
    """A background process. Its output is appended to logs/NAME.log in `directory`."""

    def __init__(self, directory: Path, name: str, *arguments: object) -> None:
        self.name = name
        self.directory = directory
        self.arguments = arguments
        LATEST_DAEMONS[name] = self
        self._log_path = directory / f"logs/{name}.log"
        self._log_path.parent.mkdir(exist_ok=True)
        with self._log_path.open("a") as log:
            self._log_offset = log.tell()
            self.process = subprocess.Popen([str(argument) for argument in arguments], cwd=directory,
                                            stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def read_log(self) -> str:
        """Omits the output of earlier processes."""
        return self._log_path.read_bytes()[self._log_offset:].decode(errors="replace")

    def wait_until_ready(self, is_ready: Callable[[], object]) -> None:
        def check_daemon() -> bool:
            if self.process.poll() is not None:
                raise CloudError(f"{self.name} has exited:\n{self.read_log()[-4000:]}")
            return bool(is_ready())

        wait_until(check_daemon, f"{self.name} is ready")

    def wait_for_port(self, port: int) -> None:
        self.wait_until_ready(lambda: run_program("ss", "-Hlnt", f"sport = {port}"))
