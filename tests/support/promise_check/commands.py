"""Runs commands whose outcome the model needs."""

import json
import re

from harness.polling import wait_until
from promise_check.faults import log_event

PENDING_EXIT_CODE = 3
OUTCOME_TIMEOUT_SECONDS = 280


def run_until_outcome(cluster, counts, *arguments):
    """Returns the error code, or "" after a success. It waits for the outcome of a pending command."""
    def run_command(*command):
        result = cluster.run_text("--json", *command, exit_code=None)
        assert result.returncode in (0, 1, PENDING_EXIT_CODE), result
        error = json.loads(result.stdout).get("error") or {}
        log_event(cluster, f"{' '.join(map(str, command))} returned {result.returncode} {error}")
        return error

    def wait_for_command(command_id):
        error = run_command("command", "wait", command_id, "--timeout", "20s")
        return error.get("code") != "pending" and [error]

    log_event(cluster, " ".join(map(str, arguments)))
    error = run_command(*arguments)
    if match := re.search(r"'handoff command wait (\d+)'", error.get("message", "")):
        counts["pending"] += 1
        [error] = wait_until(lambda: wait_for_command(match[1]), f"{arguments} has an outcome",
                             OUTCOME_TIMEOUT_SECONDS)
    modes = [option[2:] for option in ("--since", "--snapshot", "--vm") if option in arguments]
    counts["_".join(["failed"] * bool(error) + [*arguments[:2], *modes])] += 1
    return error.get("code", "")
