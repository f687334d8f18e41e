"""A proxy between the nova-compute of one host and the controller's API."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import grpc

from processes import CONTROL_ADDRESS

API_PORT = 7400
PROXY_PORT = 7600


class ApiProxy(grpc.GenericRpcHandler):
    """Holds each call of held_method until `release` is set, and forwards the other calls at once."""

    def __init__(self, channel, held_method):
        self.channel = channel
        self.held_method = held_method
        self.arrival = threading.Event()
        self.release = threading.Event()

    def service(self, details):
        def forward_call(request, context):
            if details.method.endswith(f"/{self.held_method}"):
                self.arrival.set()
                self.release.wait()
            metadata = [item for item in details.invocation_metadata if item.key.startswith("handoff-")]
            try:
                return self.channel.unary_unary(details.method)(request, metadata=metadata)
            except grpc.RpcError as error:
                context.abort(error.code(), error.details())

        return grpc.unary_unary_rpc_method_handler(forward_call)


@contextlib.contextmanager
def hold_api_calls(cloud, host, method):
    """Yields an ApiProxy."""
    def read_key_pair(stem):
        return [(directory / f"{stem}.{suffix}").read_bytes() for suffix in ("key", "crt")]

    directory = cloud.cluster.directory / "tls"
    credentials = grpc.ssl_channel_credentials((directory / "ca.crt").read_bytes(),
                                               *read_key_pair("operator/openstack"))
    with grpc.secure_channel(f"{CONTROL_ADDRESS}:{API_PORT}", credentials) as channel:
        proxy = ApiProxy(channel, method)
        server = grpc.server(ThreadPoolExecutor(32), [proxy])
        server.add_secure_port(f"{CONTROL_ADDRESS}:{PROXY_PORT}",
                               grpc.ssl_server_credentials([read_key_pair("controller/controller-0")]))
        server.start()
        cloud.hosts[host].run_program(
            "nft", "table ip proxy { chain output { type nat hook output priority 0; "
            f"tcp dport {API_PORT} dnat to {CONTROL_ADDRESS}:{PROXY_PORT}; }}; }}")
        try:
            yield proxy
        finally:
            proxy.release.set()
            cloud.hosts[host].run_program("nft", "delete table ip proxy")
            server.stop(None).wait()
