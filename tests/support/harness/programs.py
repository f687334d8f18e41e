"""Runs the programs in HANDOFF_BUILD_DIR, which defaults to build/."""

import contextlib
import json
import os
import subprocess
from pathlib import Path

from harness.polling import wait_until

BUILD_DIRECTORY = Path(os.environ.get("HANDOFF_BUILD_DIR", Path(__file__).parents[3] / "build")).resolve()
COMMAND_TIMEOUT_SECONDS = 300


def get_program_path(name, program_directory="bin"):
    return BUILD_DIRECTORY / program_directory / name


def make_environment(**variables):
    inherited = {name: value for name, value in os.environ.items() if name not in ("HANDOFF_CONFIG", "TERM")}
    return inherited | {name: str(value) for name, value in variables.items()}


def run_program(*arguments, exit_code=0, environment=None):
    """Returns the CompletedProcess. Asserts that it ended with exit_code, unless that is None."""
    result = subprocess.run(
        [str(argument) for argument in arguments], stdin=subprocess.DEVNULL, capture_output=True, text=True,
        errors="replace", timeout=COMMAND_TIMEOUT_SECONDS, env=make_environment(**(environment or {})))
    assert exit_code in (None, result.returncode), f"{result.args}\n{result.stdout}\n{result.stderr}"
    return result


class Cli:
    """The handoff program. program_directory="test-bin" selects the build whose guards can be removed."""

    def __init__(self, config_path=None, program_directory="bin"):
        self.command = [get_program_path("handoff", program_directory)]
        if config_path:
            self.command += ["--config", config_path]

    def run_text(self, *arguments, **run_options):
        return run_program(*self.command, *arguments, **run_options)

    def run_json(self, *arguments, **run_options):
        """Adds --json, and returns the one document on stdout."""
        return json.loads(self.run_text("--json", *arguments, **run_options).stdout)

    def expect_error(self, *arguments, exit_code=1):
        """Returns the error message, which must be in the JSON document and on stderr."""
        result = self.run_text("--json", *arguments, exit_code=exit_code)
        message = json.loads(result.stdout)["error"]["message"]
        assert message in result.stderr
        return message

    def wait_for_success(self, *arguments):
        """Repeats a command until it succeeds, and returns its document."""
        documents = []

        def run_command():
            documents[:] = [self.run_json(*arguments, exit_code=None)]
            return "error" not in documents[0]

        with contextlib.suppress(AssertionError):
            wait_until(run_command, "the command succeeds")
        assert "error" not in documents[0], f"{arguments} keeps failing: {documents[0]}"
        return documents[0]

    def start_process(self, *arguments, stderr=subprocess.PIPE):
        # Under nohup, the process would inherit an ignored SIGHUP.
        command = ["env", "--default-signal=HUP", *self.command, *arguments]
        return subprocess.Popen([str(argument) for argument in command],
                                stdout=subprocess.PIPE, stderr=stderr, text=True, env=make_environment())
