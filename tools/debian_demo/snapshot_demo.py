#!/usr/bin/python3
"""Takes snapshots of Debian guests under pgbench during a drain, and checks the database in a clone of each.

scripts/demo.sh --snapshots runs it in a network namespace with the bridge br0 at 192.168.77.1/24.
"""

import argparse
import json
import sys
import time
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

from debian_guest import DebianGuest, DemoError
from demo import Cluster, boot_guest, create_guest, parse_options, report_step, run_in_cluster, start_cluster

# It makes the drain long enough for each guest to answer a query first.
DRAIN_BANDWIDTH = "100M"
FIRST_CLONE_INDEX = 100


def create_snapshot(cluster: Cluster, guest: DebianGuest, drain: Future[Any]) -> dict[str, Any]:
    min_count = guest.count_transactions()
    state = cluster.run_command("vm", "show", guest.name)["state"]
    if drain.done():
        raise DemoError(f"the drain has ended before the snapshot of {guest.name}")
    start_time = time.monotonic()
    cluster.run_command("snapshot", "create", guest.name, "--vm", guest.name)
    return {"name": guest.name, "state": state, "seconds": round(time.monotonic() - start_time, 1),
            "transactions_before": min_count, "transactions_after": guest.count_transactions()}


def check_clone(cluster: Cluster, options: argparse.Namespace, index: int, row: dict[str, Any]) -> None:
    name = f"clone-{index}"
    cluster.run_command("disk", "create", name, "--snapshot", row["name"])
    cluster.run_command("snapshot", "delete", row["name"])
    clone = boot_guest(cluster, options, name, FIRST_CLONE_INDEX + index, "host-1")
    row["transactions_in_clone"] = clone.check_database()
    if not row["transactions_before"] <= row["transactions_in_clone"] <= row["transactions_after"]:
        raise DemoError(f"{name} has the wrong number of transactions: {row}")


def run_demo(cluster: Cluster, options: argparse.Namespace) -> dict[str, Any]:
    start_cluster(cluster, options)
    with ThreadPoolExecutor(options.guests + 1) as pool:
        report_step(f"Booting {options.guests} guests, and starting pgbench")
        guests = list(pool.map(lambda index: create_guest(cluster, options, index), range(options.guests)))
        report_step("Draining host-0, and taking a snapshot of each guest meanwhile")
        drain = pool.submit(cluster.run_command, "host", "drain", "host-0", "--timeout", "10m",
                            "--bandwidth", DRAIN_BANDWIDTH)
        rows = list(pool.map(lambda guest: create_snapshot(cluster, guest, drain), guests))
        drain.result()
        report_step("Checking the guests' memory and databases")
        list(pool.map(DebianGuest.stop_load, guests))
        list(pool.map(DebianGuest.check_memory_and_database, guests))
        for guest in guests:
            cluster.run_command("vm", "stop", guest.name)
        report_step("Booting a clone of each snapshot, and checking its database")
        list(pool.map(lambda index: check_clone(cluster, options, index, rows[index]), range(len(rows))))
    return {"snapshots": rows}


def main() -> int:
    options = parse_options("--snapshots", __doc__ or "")
    result = run_in_cluster(run_demo, options)
    if result is None:
        return 1
    if options.json:
        print(json.dumps(result))
        return 0
    for row in result["snapshots"]:
        print(f"{row['name']} was {row['state']}, with {row['transactions_before']} committed transactions."
              f" Its snapshot took {row['seconds']} s, and the clone has {row['transactions_in_clone']}.")
    return 0


if __name__ == "__main__":
    sys.exit(main())
