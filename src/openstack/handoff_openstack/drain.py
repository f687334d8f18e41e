"""Disables a host's nova-compute, and live-migrates its instances through Nova's API.

It can be interrupted and repeated. It exits with 0 once no instance runs on the host.
"""

import argparse
import sys
import time
from collections import Counter
from datetime import UTC, datetime, timedelta
from typing import Any

import openstack
from keystoneauth1.exceptions import ClientException

API_VERSION = "2.68"
DISABLED_REASON = "handoff-openstack-drain"
POLL_INTERVAL_SECONDS = 1
MOVABLE_STATUSES = ("ACTIVE", "PAUSED")
# Nova's numbers for running and paused.
LIVE_POWER_STATES = (1, 3)
FINAL_MIGRATION_STATUSES = ("completed", "error", "failed", "cancelled")
# The record of a migration whose host has crashed never becomes final.
MAX_MIGRATION_IDLE_TIME = timedelta(minutes=10)


class DrainError(Exception):
    pass


class ComputeHost:
    def __init__(self, name: str) -> None:
        self.name = name
        self._api = openstack.connect(api_timeout=600, connect_retries=5).compute

    def call_nova(self, method: str, path: str, **options: Any) -> Any:
        response = self._api.request(path, method, microversion=API_VERSION, raise_exc=False, **options)
        if not response.ok:
            raise DrainError(f"{method} {path} returned {response.status_code}: {response.text}")
        return response.json() if response.content else None

    def get_service(self) -> Any:
        query = {"binary": "nova-compute", "host": self.name}
        if not (services := self.call_nova("GET", "/os-services", params=query)["services"]):
            raise DrainError(f"Nova has no compute service with host={self.name}")
        return services[0]

    def list_servers(self) -> list[Any]:
        servers: list[Any] = []
        query = {"host": self.name, "all_tenants": "true"}
        while page := self.call_nova("GET", "/servers/detail", params=query)["servers"]:
            servers += page
            query["marker"] = page[-1]["id"]
        return servers

    def has_active_migration(self) -> bool:
        """Nova cleans up the source after it has recorded an instance's new host. This includes arrivals."""
        query = {"host": self.name, "migration_type": "live-migration",
                 "changes-since": (datetime.now(UTC) - MAX_MIGRATION_IDLE_TIME).isoformat(timespec="seconds")}
        return any(migration["status"] not in FINAL_MIGRATION_STATUSES
                   for migration in self.call_nova("GET", "/os-migrations", params=query)["migrations"])

    def describe_last_failure(self, server: Any) -> str:
        path = f"/servers/{server['id']}/os-instance-actions"
        action = self.call_nova("GET", path, params={"limit": 1})["instanceActions"][0]
        events = self.call_nova("GET", f"{path}/{action['request_id']}")["instanceAction"]["events"]
        failed_events = [event["event"] for event in events if event["result"] == "Error"]
        return f"request_id={action['request_id']} failed_events={failed_events}"


def drain_host(host: ComputeHost, max_concurrent: int, max_attempts: int, timeout_seconds: int) -> None:
    service = host.get_service()
    if service["status"] == "enabled":
        host.call_nova("PUT", f"/os-services/{service['id']}",
                       json={"status": "disabled", "disabled_reason": DISABLED_REASON})
    attempt_counts: Counter[str] = Counter()
    refusals: dict[str, str] = {}
    deadline = time.monotonic() + timeout_seconds
    while True:
        servers = host.list_servers()
        busy = [server for server in servers if server["OS-EXT-STS:task_state"]]
        running = [server for server in servers if server not in busy and (
            server["status"] in MOVABLE_STATUSES or server["OS-EXT-STS:power_state"] in LIVE_POWER_STATES)]
        movable = [server for server in running
                   if server["status"] in MOVABLE_STATUSES and attempt_counts[server["id"]] < max_attempts]
        if not (busy or movable or host.has_active_migration()):
            break
        if time.monotonic() > deadline:
            raise DrainError(f"timed out after {timeout_seconds} s: {len(busy + running)} instances remain, "
                             "and the started migrations continue")
        migrating_count = sum(server["status"] == "MIGRATING" for server in busy)
        movable.sort(key=lambda server: attempt_counts[server["id"]])
        for server in movable[:max(max_concurrent - migrating_count, 0)]:
            attempt_counts[server["id"]] += 1
            print(f"migrating {server['id']}, attempt {attempt_counts[server['id']]}", file=sys.stderr)
            try:
                refusals.pop(server["id"], None)
                host.call_nova("POST", f"/servers/{server['id']}/action",
                               json={"os-migrateLive": {"host": None, "block_migration": "auto"}})
            except DrainError as error:
                refusals[server["id"]] = str(error)
        time.sleep(POLL_INTERVAL_SECONDS)
    if running:
        raise DrainError(f"{len(running)} instances remain on {host.name}:" + "".join(
            f"\n  {server['id']}: status={server['status']} attempt_count={attempt_counts[server['id']]} "
            f"{refusals.get(server['id']) or host.describe_last_failure(server)}" for server in running))
    print(f"no instance runs on {host.name}; {len(servers)} stopped instances stay there")


def enable_host(host: ComputeHost) -> None:
    service = host.get_service()
    if service["state"] != "up":
        raise DrainError(f"the compute service of {host.name} is {service['state']}")
    if service["disabled_reason"] == DISABLED_REASON:
        host.call_nova("PUT", f"/os-services/{service['id']}", json={"status": "enabled"})


def parse_positive_integer(text: str) -> int:
    if not text.isdecimal() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"{text!r} is not a positive integer")
    return int(text)


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter,
        epilog="An administrator's credentials come from OS_CLOUD or other OS_* variables.")
    parser.add_argument("host", help="the host's name in Nova")
    parser.add_argument("--enable", action="store_true",
                        help="instead, enable a service that this program has disabled, once it is up")
    for name, default, description in [("--max-concurrent", 8, "migrations that are requested at once"),
                                       ("--max-attempts", 8, "migrations of one instance"),
                                       ("--timeout-seconds", 7200, "limit of the whole drain")]:
        parser.add_argument(name, type=parse_positive_integer, default=default, metavar="N", help=description)
    options = parser.parse_args()
    try:
        host = ComputeHost(options.host)
        if options.enable:
            enable_host(host)
        else:
            drain_host(host, options.max_concurrent, options.max_attempts, options.timeout_seconds)
    except (DrainError, ClientException, openstack.exceptions.SDKException) as error:
        print(f"error: {error}", file=sys.stderr)
        return 1
    return 0
