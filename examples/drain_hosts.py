"""Drains hosts through the gRPC API. docs/reference/api.md explains how to generate the `api` package."""

import argparse
import sys
from pathlib import Path

import grpc
from api import controller_pb2, controller_pb2_grpc, migration_pb2


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--address", required=True, help="API address of the leading controller")
    for option in ["--tls-ca", "--tls-key", "--tls-cert"]:
        parser.add_argument(option, type=Path, required=True)
    parser.add_argument("hosts", nargs="+")
    arguments = parser.parse_args()

    credentials = grpc.ssl_channel_credentials(
        arguments.tls_ca.read_bytes(), arguments.tls_key.read_bytes(), arguments.tls_cert.read_bytes())
    with grpc.secure_channel(arguments.address, credentials, [("grpc.enable_http_proxy", 0)]) as channel:
        controller = controller_pb2_grpc.ControllerStub(channel)
        drain = controller.StartDrain(migration_pb2.DrainRequest(hosts=arguments.hosts), timeout=30)
        while drain.state == migration_pb2.DRAIN_STATE_RUNNING:
            print(f"{drain.remaining_vm_count} of {drain.vm_count_at_start} VMs remain")
            request = controller_pb2.OperationRequest(id=drain.id, wait_ns=10**9)
            drain = controller.GetDrain(request, timeout=30)

    for host in drain.hosts:
        print(host.name, "is safe to reboot" if host.is_safe_to_reboot else f"is blocked: {host.blockers}")
    return 0 if drain.state == migration_pb2.DRAIN_STATE_COMPLETED else 1


if __name__ == "__main__":
    sys.exit(main())
