#!/usr/bin/python3
"""Starts OpenStack on handoff, boots verifying guests from volumes on three hosts, and drains one host.

scripts/demo.sh --openstack runs it under scripts/run-with-openstack.sh.
"""

import argparse
import shutil
import sys
import tempfile
import time
from functools import partial
from pathlib import Path

from cloud import Cloud, Instance
from processes import CloudError, run_concurrently, wait_until

PAUSE_DEADLINE_MS = 250
BOOT_HOSTS = ["host-0", "host-0", "host-0", "host-1", "host-2"]


def report_step(text: str) -> None:
    print(text, file=sys.stderr, flush=True)


def run_demo(directory: Path, guest_directory: Path) -> None:
    report_step("Starting handoff, MariaDB, RabbitMQ, Keystone, Placement, Glance, Neutron, Cinder and Nova")
    cloud = Cloud(directory)
    cloud.start(guest_directory, PAUSE_DEADLINE_MS)

    report_step(f"Booting {len(BOOT_HOSTS)} instances from volumes of one Glance image")
    instances = run_concurrently(*(partial(Instance, cloud, f"guest-{index}", host)
                                   for index, host in enumerate(BOOT_HOSTS)))

    report_step("Draining host-0 through Nova")
    start_time = time.monotonic()
    cloud.cluster.run_command("host", "cordon", "host-0")
    result = cloud.run_as_operator("handoff-openstack-drain", "host-0")
    if result.returncode != 0:
        raise CloudError(result.stderr)
    wait_until(lambda: bool(cloud.cluster.run_command("host", "show", "host-0")["is_safe_to_reboot"]),
               "host-0 is safe to reboot")
    drain_seconds = time.monotonic() - start_time

    report_step("Checking the guests")
    print("INSTANCE  FROM    TO      ATTEMPTS  LONGEST PAUSE ms  VERIFIED READS")
    for instance, boot_host in zip(instances, BOOT_HOSTS):
        host = instance.get_host()
        instance.check_location(host)
        read_count = instance.check_progress()["reads"]
        handoffs = instance.wait_for_handoffs()
        pause = f"{max(handoff['pause_ms'] or 0 for handoff in handoffs):.0f}" if handoffs else "-"
        print(f"{instance.name:10}{boot_host:8}{host:8}{len(handoffs):<10}{pause:18}{read_count}")
    print(f"host-0 is safe to reboot after {drain_seconds:.0f} s. Each guest booted once, runs where Nova "
          "reports it, and has read no wrong block.")


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/demo.sh --openstack",
                                     description=(__doc__ or "").splitlines()[0])
    parser.add_argument("--guest", type=Path, required=True, help=argparse.SUPPRESS)
    options = parser.parse_args()
    directory = Path(tempfile.mkdtemp(prefix="handoff-"))
    try:
        run_demo(directory, options.guest)
    except CloudError as error:
        logs = shutil.move(directory / "logs", tempfile.mkdtemp(prefix="handoff-"))
        report_step(f"FAILED: {error}\nThe logs are in {logs}")
        return 1
    finally:
        shutil.rmtree(directory, ignore_errors=True)
    return 0


if __name__ == "__main__":
    sys.exit(main())
