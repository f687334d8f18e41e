#!/usr/bin/python3
"""Adopts a running libvirt domain with PostgreSQL, moves its disk into handoff, and migrates it both ways.

scripts/demo.sh --libvirt runs it in a network namespace with the bridge br0 at 192.168.77.1/24.
"""

import argparse
import contextlib
import os
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from debian_guest import DebianGuest, DemoError, run_program, wait_until
from demo import SETTLING_SECONDS, Cluster, report_step
from ping_client import PingClient

SCRIPT_DIRECTORY = Path(__file__).resolve().parents[2] / "scripts"
GUEST_ADDRESS = "192.168.77.10"
BOOT_ID_COMMAND = "cat /proc/sys/kernel/random/boot_id"


class Host:
    """A private libvirtd, and the handoff-host in its mount namespace."""

    def __init__(self, name: str, directory: Path) -> None:
        self.name = name
        self.directory = directory
        self.uri = f"qemu+unix:///system?socket={directory}/run/libvirt/libvirt-sock"

    def run_virsh(self, *arguments: object, allows_failure: bool = False) -> str:
        return run_program("virsh", "-q", "-c", self.uri, *arguments, allows_failure=allows_failure).stdout

    def start(self, cluster: Cluster, options: argparse.Namespace, cleanup: contextlib.ExitStack) -> None:
        [socket_directory] = Path(os.environ["HANDOFF_RUNTIME_DIR"]).glob(f"*/{self.name}")
        for parent in socket_directory.parents[:2]:
            parent.chmod(0o711)
        hook_path = self.directory / "etc/libvirt/hooks/qemu.d/handoff"
        hook_path.parent.mkdir(parents=True)
        hook = [f"{options.handoff}-libvirt-hook", "--socket", f"{socket_directory}/libvirt-hook.sock"]
        hook_path.write_text(f'#!/bin/sh\nexec {shlex.join(hook)} "$@"\n')
        hook_path.chmod(0o755)
        build_directory = Path(options.handoff).resolve().parents[1]
        (self.directory / "lock-driver").symlink_to(build_directory / "lock-driver")

        command = [f"{SCRIPT_DIRECTORY}/run-libvirtd.sh", str(self.directory), self.name, "libvirt-qemu"]
        if not options.installed:
            command.append(run_program(SCRIPT_DIRECTORY / "unpack-libvirt11.sh").stdout.strip())
        libvirtd = cleanup.enter_context(
            subprocess.Popen(command, stderr=subprocess.DEVNULL, start_new_session=True))
        cleanup.callback(libvirtd.terminate)
        cleanup.callback(self.run_virsh, "destroy", "db", allows_failure=True)
        wait_until(lambda: libvirtd.poll() is not None or bool(self.run_virsh("uri", allows_failure=True)),
                   "libvirtd answers")

        [pid] = [node["pid"] for node in cluster.run_command("cluster", "status")["nodes"]
                 if node["name"] == self.name]
        os.kill(pid, signal.SIGTERM)
        wait_until(lambda: not Path(f"/proc/{pid}/exe").exists(), f"{self.name} has stopped")
        run_program("nsenter", "--target", libvirtd.pid, "--mount", options.handoff, "cluster", "up",
                    "--dir", cluster.directory, f"--node-option={self.name}:libvirt-uri=qemu:///system",
                    f"--node-option={self.name}:qemu-user=libvirt-qemu")


class Operator:
    """Prints each command, and runs it."""

    def __init__(self, program: Path, cluster: Cluster) -> None:
        self._command = [program, "--config", cluster.directory / "config.toml"]

    def run_handoff(self, *arguments: object, allows_failure: bool = False) -> str:
        report_step(f"  $ handoff {shlex.join(map(str, arguments))}")
        return run_program(*self._command, *arguments, allows_failure=allows_failure).stdout

    def run_virsh(self, host: Host, *arguments: object) -> None:
        report_step(f"  {host.name}# virsh {shlex.join(map(str, arguments))}")
        host.run_virsh(*arguments)


def run_demo(options: argparse.Namespace, directory: Path, cleanup: contextlib.ExitStack) -> None:
    report_step("Starting a cluster with TLS, and a libvirtd for each of its 2 hosts")
    cluster = Cluster(options.handoff, directory / "cluster")
    cleanup.callback(run_program, options.handoff, "cluster", "down", "--dir", cluster.directory,
                     "--timeout", 0, allows_failure=True)
    cluster.run_command("cluster", "up", "--dir", cluster.directory, "--hosts", 2)
    first, second = (Host(name, directory / name) for name in ("host-0", "host-1"))
    for host in (first, second):
        host.start(cluster, options, cleanup)
    operator = Operator(options.handoff, cluster)

    report_step("Booting Debian through UEFI from a qcow2 file, without handoff, and starting pgbench")
    shutil.copy(options.guest / "uefi.qcow2", directory / "db.qcow2")
    template = Path(__file__).with_name("domain.xml").read_text()
    (directory / "db.xml").write_text(template.replace("@DIRECTORY@", str(directory)))
    operator.run_virsh(first, "define", directory / "db.xml")
    operator.run_virsh(first, "start", "db")
    guest = DebianGuest("db", GUEST_ADDRESS, options.guest / "id_ed25519")
    guest.start_load(fill_mebibytes=256)
    boot_id = guest.run_shell(f"test -d /sys/firmware/efi; {BOOT_ID_COMMAND}")

    def adopt_domain() -> None:
        operator.run_handoff("vm", "adopt", "db", "--host", "host-0")
        plan = operator.run_handoff("host", "drain", "host-0", "--dry-run", allows_failure=True)
        report_step("\n".join(f"  {line}" for line in plan.splitlines() if "cannot leave" in line))

    def move_disk() -> None:
        size = first.run_virsh("domblkinfo", "db", "vda").split()[1]
        operator.run_handoff("disk", "create", "db-root", "--size", size)
        (directory / "disk.xml").write_text(operator.run_handoff("vm", "attach-disk", "db", "db-root"))
        operator.run_virsh(first, "blockcopy", "db", "vda", "--xml", directory / "disk.xml",
                           "--reuse-external", "--transient-job", "--wait", "--pivot")
        (directory / "db.qcow2").unlink()

    def drain_host() -> None:
        operator.run_handoff("host", "drain", "host-0")
        operator.run_handoff("host", "uncordon", "host-0")

    def migrate_back() -> None:
        operator.run_virsh(second, "migrate", "--live", "--p2p", "--persistent", "--undefinesource", "db",
                           first.uri, "--migrateuri", "tcp://127.0.0.1")

    rows = []
    with PingClient([GUEST_ADDRESS]) as client:
        for title, run_step, host in [("Adopting the domain", adopt_domain, first),
                                      ("Moving its disk into handoff", move_disk, first),
                                      ("Draining host-0", drain_host, second),
                                      ("Moving it back with virsh", migrate_back, first)]:
            report_step(title)
            start_time = time.monotonic()
            run_step()
            seconds = time.monotonic() - start_time
            time.sleep(SETTLING_SECONDS)
            gap_ms = client.get_longest_gap_ms(GUEST_ADDRESS, start_time, time.monotonic())
            locations = [other.name for other in (first, second) if other.run_virsh("list", "--name").strip()]
            if locations != [host.name] or cluster.run_command("vm", "show", "db")["host"] != host.name:
                raise DemoError(f"libvirt or the controller does not have the guest on {host.name} alone")
            rows.append(f"{title:30}{host.name:8}{seconds:<9.1f}{gap_ms:.0f}")

    report_step("Checking the guest's memory and database")
    transaction_count = guest.stop_load()
    guest.check_memory_and_database()
    if guest.run_shell(BOOT_ID_COMMAND) != boot_id:
        raise DemoError("the guest has rebooted")
    print(f"{'STEP':30}HOST    SECONDS  LONGEST PING GAP ms", *rows, sep="\n")
    print(f"The guest booted once. Its memory and all {transaction_count} transactions are intact.")


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/demo.sh --libvirt",
                                     description=(__doc__ or "").splitlines()[0])
    for name in ("--handoff", "--guest"):
        parser.add_argument(name, type=Path, required=True, help=argparse.SUPPRESS)
    parser.add_argument("--installed", action="store_true",
                        help="use the installed libvirt and QEMU instead of 11 and 10 from backports")
    options = parser.parse_args()
    with contextlib.ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="handoff-", dir="/tmp")))
        # QEMU runs as libvirt-qemu.
        directory.chmod(0o711)
        os.environ["HANDOFF_RUNTIME_DIR"] = str(directory / "run")
        try:
            run_demo(options, directory, cleanup)
        except DemoError as error:
            report_step(f"FAILED: {error}")
            return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
