"""A client of the controllers' gRPC API, for services that run on eventlet."""

import time
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Any

import grpc
from eventlet import tpool
from google.protobuf import symbol_database  # type: ignore[import]
from oslo_concurrency import processutils

from handoff_api.api import command_pb2, controller_pb2
from handoff_api.protocol import host_pb2

DEFAULT_CONFIG_PATH = "/etc/handoff/client.toml"
CALL_TIMEOUT_SECONDS = 15
FAILOVER_TIMEOUT_SECONDS = 120
# The flush of a detachment can take 55 minutes.
COMMAND_TIMEOUT_SECONDS = 3600
RETRY_INTERVAL_SECONDS = 0.5
# The call may or may not have reached the leader.
TRANSIENT_CODES = {"unavailable", "deadline_exceeded", "cancelled", "unknown"}


class HandoffError(Exception):
    """`code` is a name such as "not_found". With "pending", the command may still take effect."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code


class Client:
    """config_path is a config file of the handoff program."""

    def __init__(self, config_path: str) -> None:
        self._config_path = Path(config_path)
        config = tomllib.loads(self._config_path.read_text(encoding="utf-8-sig"))
        tls_keys = ["tls_ca", "tls_key", "tls_cert"]
        if missing_keys := [key for key in ["controllers", *tls_keys] if not config.get(key)]:
            raise HandoffError("invalid_argument", f"{config_path} lacks {', '.join(missing_keys)}")
        self._tls_paths = [self._config_path.parent / config[key] for key in tls_keys]
        self._addresses: list[str] = config["controllers"]
        self._leader_index = 0

    def query(self, method: str, request: Any) -> Any:
        """Calls a method that may be repeated, on whichever controller leads."""
        deadline = time.monotonic() + FAILOVER_TIMEOUT_SECONDS
        while True:
            index = self._leader_index
            try:
                return self._call_controller(method, request)
            except HandoffError as error:
                if error.code not in TRANSIENT_CODES:
                    raise
                if time.monotonic() > deadline:
                    raise HandoffError(error.code, f"none of the controllers {self._addresses} has answered "
                                       f"{method} in {FAILOVER_TIMEOUT_SECONDS} s: {error}") from None
            self._leader_index = (index + 1) % len(self._addresses)
            time.sleep(RETRY_INTERVAL_SECONDS)

    def execute(self, method: str, request: Any, ignored_codes: tuple[str, ...] = ()) -> Any:
        """Runs a command once, also across failovers. Returns None after one of ignored_codes."""
        try:
            return self._execute_command(method, request)
        except HandoffError as error:
            if error.code not in ignored_codes:
                raise
            return None

    def find(self, method: str, name: str) -> Any:
        """Calls a method such as GetDisk. Returns None if the object does not exist."""
        try:
            return self.query(method, controller_pb2.NameRequest(name=name))
        except HandoffError as error:
            if error.code != "not_found":
                raise
            return None

    def wait_for_vm(self, name: str, condition: Callable[[Any], bool]) -> Any:
        """Returns the VM once it satisfies `condition`, or None if it does not exist."""
        deadline = time.monotonic() + COMMAND_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            try:
                if (vm := self.find("GetVm", name)) is None or condition(vm):
                    return vm
            except HandoffError as error:
                if error.code not in TRANSIENT_CODES:
                    raise
            time.sleep(RETRY_INTERVAL_SECONDS)
        raise HandoffError("deadline_exceeded", f"timed out after {COMMAND_TIMEOUT_SECONDS} s waiting for "
                           f"vm {name}; see 'handoff vm show {name}'")

    def run_program(self, *arguments: str) -> None:
        """For bulk data. gRPC's streams need native threads, which eventlet replaces."""
        processutils.execute("handoff", "--config", str(self._config_path), *arguments)

    def _execute_command(self, method: str, request: Any) -> Any:
        deadline = time.monotonic() + COMMAND_TIMEOUT_SECONDS
        while True:
            command_id = self.query("CheckLeader", host_pb2.Empty()).command_id
            try:
                return self._call_controller(method, request, ("handoff-command-id", str(command_id)))
            except HandoffError as error:
                if error.code not in TRANSIENT_CODES:
                    raise
            command = self._wait_for_command(command_id, deadline)
            if command.state == command_pb2.COMMAND_STATE_SUCCEEDED:
                return parse_response(method, command.response)
            # Without a method, the request has reached no leader, and can no longer take effect.
            if command.method or time.monotonic() > deadline:
                raise HandoffError(command.error_code, command.reason)

    def _wait_for_command(self, command_id: int, deadline: float) -> command_pb2.Command:
        request = controller_pb2.OperationRequest(id=command_id, wait_ns=CALL_TIMEOUT_SECONDS * 10**9 // 2)
        reason = ""
        while time.monotonic() < deadline:
            try:
                command: command_pb2.Command = self.query("GetCommand", request)
            except HandoffError as error:
                reason = str(error)
                if error.code not in TRANSIENT_CODES:
                    break
                continue
            if command.state != command_pb2.COMMAND_STATE_PENDING:
                return command
            reason = command.reason
        raise HandoffError("pending", f"command {command_id} is pending, and may have taken effect: "
                           f"{reason}; 'handoff command wait {command_id}' waits for its outcome")

    def _call_controller(self, method: str, request: Any, *metadata: tuple[str, str]) -> Any:
        address = self._addresses[self._leader_index]
        # Renewed certificates apply without a restart.
        credentials = grpc.ssl_channel_credentials(*(path.read_bytes() for path in self._tls_paths))

        # gRPC blocks its native thread, and eventlet's locks work only within one, so no channel is shared.
        def send_request() -> bytes | HandoffError:
            with grpc.secure_channel(address, credentials, [("grpc.enable_http_proxy", 0)]) as channel:
                try:
                    return bytes(channel.unary_unary(f"/handoff.v1.Controller/{method}")(
                        request.SerializeToString(), timeout=CALL_TIMEOUT_SECONDS,
                        metadata=[("handoff-client", "handoff-openstack"), *metadata]))
                except grpc.RpcError as error:
                    return HandoffError(error.code().name.lower(), error.details())

        result = tpool.execute(send_request)
        if isinstance(result, HandoffError):
            raise result
        return parse_response(method, result)


def parse_response(method: str, data: bytes) -> Any:
    descriptor = controller_pb2.DESCRIPTOR.services_by_name["Controller"].methods_by_name[method].output_type
    return symbol_database.Default().GetPrototype(descriptor).FromString(data)
