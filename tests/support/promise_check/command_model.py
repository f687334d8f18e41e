"""Checks the recorded commands and queries of one name, which one client has sent in sequence.

A command that succeeded is never undone, and one that was rejected never takes effect. A pending one may take
effect until a later one succeeds. Only a deletion outlasts a later stop.
"""

import dataclasses
import typing


class NameState(typing.NamedTuple):
    # Unique to the creation of an object. 0 if the name is unused.
    version: int = 0
    # A VM should run, or a host is cordoned.
    is_enabled: bool = False


@dataclasses.dataclass
class Call:
    operation: str  # "create", "delete", "enable", "disable" or "query".
    state: NameState  # What "create" makes, or what "query" returned.
    outcome: str  # "succeeded", "rejected" or "pending".
    error_code: str = ""
    start_time: float = 0
    # Of a command that was reported as pending, or 0.
    command_id: int = 0


def apply_command(call, state):
    """Returns None if the controller must reject `call` in `state`."""
    if call.operation == "create":
        return None if state.version else call.state
    if not state.version:
        return None
    return NameState() if call.operation == "delete" else NameState(state.version, call.operation == "enable")


def add_pending_effects(states, pending_calls):
    while True:
        next_states = states | {apply_command(call, state) or state
                                for call in pending_calls for state in states}
        if next_states == states:
            return states
        states = next_states


def find_command_violation(calls, initial_state=NameState()):
    """Returns a description of the first call that contradicts the earlier ones, or None."""
    states = {initial_state}
    pending_calls = []
    for call in calls:
        if call.operation == "query":
            is_valid = call.state in states
        elif call.outcome == "succeeded":
            next_states = {apply_command(call, state) for state in states} - {None}
            pending_calls = [pending for pending in pending_calls
                             if (pending.operation, call.operation) == ("delete", "disable")]
            is_valid, states = bool(next_states), add_pending_effects(next_states or states, pending_calls)
        elif call.outcome == "pending":
            # The deletion of a VM stops it first.
            stops = [dataclasses.replace(call, operation="disable")] * (call.operation == "delete")
            pending_calls += [call, *stops]
            is_valid, states = True, add_pending_effects(states, pending_calls)
        else:
            # Of a pending command, the rejection may come from a later state.
            denies_state = not call.command_id and call.error_code == (
                "already_exists" if call.operation == "create" else "not_found")
            is_valid = not denies_state or any(apply_command(call, state) is None for state in states)
        if not is_valid:
            return f"{call}, but the commands so far allow only {sorted(states)}"
    return None
