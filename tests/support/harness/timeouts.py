"""Bounded waits, for tests of operations that may never end."""

import concurrent.futures
import json
import re
import subprocess
import threading
import time

from harness.polling import wait_until

DEFAULT_TIMEOUT_SECONDS = 120


def select_timeout(request, known_bug_seconds=8):
    """A test with the marker known_bug always waits for its whole timeout, so it gets a short one."""
    return known_bug_seconds if request.node.get_closest_marker("known_bug") else DEFAULT_TIMEOUT_SECONDS


def select_symptom_timeout(request, fixed_seconds=8):
    """For an event that a bug causes. It is certain with the marker known_bug, and may be absent without."""
    return DEFAULT_TIMEOUT_SECONDS if request.node.get_closest_marker("known_bug") else fixed_seconds


def poll_condition(condition, timeout_seconds, interval_seconds=0.1):
    """Returns the first true value of condition(), or its false value after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(interval_seconds)
    return value


def call_with_timeout(function, description, timeout_seconds):
    """Returns function(). After a timeout, its thread continues until the cluster is destroyed."""
    future = concurrent.futures.Future()

    def set_outcome():
        try:
            future.set_result(function())
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=set_outcome, daemon=True).start()
    wait_until(future.done, description, timeout_seconds)
    return future.result()


def find_pending_command_id(document):
    """Returns the ID in the result of a pending command, or None."""
    match = re.search(r"'handoff command wait (\d+)'", document.get("error", {}).get("message", ""))
    return match and match[1]


def run_to_outcome(cluster, timeout_seconds, *arguments):
    """Returns the command's final document, which may have an error. It also waits for a pending command."""
    deadline = time.monotonic() + timeout_seconds
    description = " ".join(arguments[:2])
    while True:
        with cluster.start_process("--json", *arguments, stderr=subprocess.DEVNULL) as process:
            try:
                document = json.loads(process.communicate(timeout=deadline - time.monotonic())[0])
            except subprocess.TimeoutExpired:
                process.kill()
                raise AssertionError(f"`{description}` has no outcome after {timeout_seconds} s") from None
        if not (command_id := find_pending_command_id(document)):
            return document
        arguments = ("command", "wait", command_id)
