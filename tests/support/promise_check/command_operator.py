"""Keeps changing what one name means, and records each command and query."""

import collections
import json
import re
import time

from harness.polling import wait_until
from promise_check.command_model import Call, NameState, find_command_violation
from promise_check.faults import log_event

MIB = 1 << 20
REUSED_NAME = "reused"
VM_DISK_NAME = "reused-vm-disk"
# No disk of a DiskOperator uses this host, so its cordon hinders no transfer.
CORDONED_HOST = "host-3"
OUTCOMES = {0: "succeeded", 1: "rejected", 3: "pending"}


class CommandOperator:
    """A subclass has the command lines of one noun."""

    noun = ""
    name = REUSED_NAME
    operations = ("create", "delete")
    initial_state = NameState()

    def __init__(self, cluster, generator):
        self.cluster = cluster
        self.generator = generator
        self.calls = []

    def list_arguments(self, operation, state):
        raise NotImplementedError

    def read_state(self):
        """Returns a JSON document, and a function that converts a successful one to a NameState."""
        raise NotImplementedError

    def run_json(self, *arguments):
        return self.cluster.run_json(self.noun, *arguments, exit_code=None)

    def send_command(self, operation):
        is_enabled = "enable" in self.operations and self.generator.random() < 0.5
        state = NameState(len(self.calls) + 1, is_enabled) if operation == "create" else NameState()
        start_time = time.monotonic()
        arguments = self.list_arguments(operation, state)
        result = self.cluster.run_text("--json", self.noun, *arguments, exit_code=None)
        error = json.loads(result.stdout).get("error") or {}
        log_event(self.cluster, f"{self.noun} {operation} {state} returned {result.returncode} {error}")
        assert (result.returncode == 3) == (error.get("code") == "pending"), result
        wait_command = re.search(r"'handoff command wait (\d+)'", error.get("message", ""))
        assert bool(wait_command) == (result.returncode == 3), result
        self.calls.append(Call(operation, state, OUTCOMES[result.returncode], error.get("code", ""),
                               start_time, int(wait_command[1]) if wait_command else 0))

    def send_query(self):
        """Returns whether the controller has answered."""
        start_time = time.monotonic()
        document, convert = self.read_state()
        error_code = document.get("error", {}).get("code")
        if error_code in (None, "not_found"):
            state = NameState() if error_code else convert(document)
            self.calls.append(Call("query", state, "succeeded", start_time=start_time))
        return error_code in (None, "not_found")

    def resolve_pending_commands(self):
        """A command that ends as rejected must have had no effect at any time."""
        for call in self.calls:
            if call.command_id:
                def read_final_state():
                    command = self.cluster.wait_for_success("command", "show", call.command_id)
                    return command["state"] != "pending" and command["state"]

                if wait_until(read_final_state, f"{call} has an outcome") == "rejected":
                    call.outcome = "rejected"

    def run_until(self, faults_ended):
        """Returns the violations, and the counts of the outcomes."""
        while not faults_ended.wait(self.generator.uniform(0, 0.3)):
            if self.generator.random() < 0.5:
                self.send_query()
            else:
                self.send_command(self.generator.choice(self.operations))
        counts = collections.Counter("queries" if call.operation == "query" else call.outcome
                                     for call in self.calls)
        self.resolve_pending_commands()
        wait_until(self.send_query, f"the controller shows the {self.noun}")
        violation = find_command_violation(self.calls, self.initial_state)
        return [("wrong_answer", f"{self.noun}: {violation}")] if violation else [], counts


class DiskNameOperator(CommandOperator):
    """The version is the size in MiB."""

    noun = "disk"

    def list_arguments(self, operation, state):
        return [operation, self.name] + ["--size", state.version * MIB] * (operation == "create")

    def read_state(self):
        return self.run_json("show", self.name), lambda disk: NameState(disk["size"] // MIB)


class ImageNameOperator(CommandOperator):
    """The version is the contents."""

    noun = "image"

    def list_arguments(self, operation, state):
        if operation == "delete":
            return ["delete", self.name]
        path = self.cluster.directory / "reused-import.raw"
        path.write_text(f"{state.version:4096}")
        return ["import", self.name, path, "--format", "raw"]

    def read_state(self):
        path = self.cluster.directory / "reused-export.raw"
        return self.run_json("export", self.name, path, "--force"), lambda _: NameState(int(path.read_text()))


class VmNameOperator(CommandOperator):
    """The version is the memory in MiB. Each VM is a workload that verifies the same disk."""

    noun = "vm"
    operations = ("create", "delete", "enable", "disable")

    def __init__(self, cluster, generator):
        super().__init__(cluster, generator)
        cluster.run_json("disk", "create", VM_DISK_NAME, "--size", "64M")

    def list_arguments(self, operation, state):
        if operation != "create":
            return [{"delete": "delete", "enable": "start", "disable": "stop"}[operation], self.name]
        return ["create", self.name, "--disk", VM_DISK_NAME, "--driver", "workload", "--memory",
                state.version * MIB, *["--stopped"] * (not state.is_enabled)]

    def read_state(self):
        return self.run_json("show", self.name), lambda vm: NameState(
            vm["spec"]["memory_bytes"] // MIB, vm["state"] not in ("stopped", "stopping"))


class CordonOperator(CommandOperator):
    noun = "host"
    name = CORDONED_HOST
    operations = ("enable", "disable")
    initial_state = NameState(1)

    def list_arguments(self, operation, state):
        return ["cordon" if operation == "enable" else "uncordon", self.name]

    def read_state(self):
        return self.run_json("show", self.name), lambda host: NameState(1, host["is_cordoned"])


COMMAND_OPERATORS = (DiskNameOperator, ImageNameOperator, VmNameOperator, CordonOperator)
