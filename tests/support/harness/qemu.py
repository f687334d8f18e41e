"""The self-verifying Linux guest in a local cluster."""

import contextlib
import functools
import re
from dataclasses import dataclass
from pathlib import Path

from qemu_monitor import Monitor

from harness.polling import wait_until
from harness.programs import get_program_path, run_program

OBSERVED_QEMU = Path(__file__).parents[3] / "benchmarks/qemu/observed-qemu.sh"
# No test depends on how fast a loaded machine completes a switchover.
LONG_PAUSE_DEADLINE = "30s"
# Prints "T" on the serial port at each timer interrupt.
TICKING_BOOT_SECTOR = bytes.fromhex("fb f4 baf803 b054 ee ebf7").ljust(510, b"\0") + b"\x55\xaa"


@functools.cache
def get_guest_directory():
    return Path(run_program(get_program_path("handoff-build-guest")).stdout.strip())


@functools.cache
def get_accelerator():
    """Returns "kvm" if a guest boots with it on this machine, and otherwise "tcg"."""
    return run_program(get_program_path("handoff-select-accelerator")).stdout.strip()


@functools.cache
def get_qemu10_program():
    return Path(run_program(Path(__file__).parents[3] / "scripts/unpack-qemu10.sh").stdout.strip())


def write_qemu_program(path, version=7, arguments=""):
    """Writes a value for the host option qemu-program: an observed QEMU 7 or 10 with more arguments."""
    program = get_qemu10_program() if version == 10 else "qemu-system-x86_64"
    path.write_text(f'#!/bin/sh\nQEMU_PROGRAM={program} exec {OBSERVED_QEMU} {arguments} "$@"\n')
    path.chmod(0o755)
    return path


def start_qemu_cluster(cluster, *arguments, program=OBSERVED_QEMU, accelerator=None, compression="off",
                       **run_options):
    """Starts 2 hosts, and imports the guest's disk as the image "base". A test of the emulator's own
    behavior passes the accelerator "tcg". Tests prolong a copy with --bandwidth, and the default of
    --memory-compression would make its duration depend on the machine's load."""
    cluster.start("--hosts", 2, "--host-option", f"qemu-program={program}",
                  "--host-option", f"qemu-accelerator={accelerator or get_accelerator()}",
                  *(["--host-option", f"memory-compression={compression}"] if compression else []),
                  *arguments, **run_options)
    cluster.run_json("image", "import", "base", get_guest_directory() / "root.img")
    return cluster


def boot_sector(cluster, contents, *options, driver="qemu"):
    cluster.import_image("boot", contents.ljust(1 << 20, b"\0"))
    cluster.run_json("disk", "create", "root", "--size", "1G", "--base", "boot")
    cluster.run_json("vm", "create", "vm", "--disk", "root", "--driver", driver, "--memory=32M",
                     "--host=host-0", *options)


def wait_for_state(cluster, name, expected_state):
    """Returns the VM's reason."""
    def find_vm():
        vm = cluster.run_json("vm", "show", name)
        return vm["state"] == expected_state and vm

    return wait_until(find_vm, f"the VM's state is {expected_state}")["reason"]


def wait_for_output(cluster, name):
    """Waits until the VM's console has grown."""
    def read_console():
        return cluster.run_json("vm", "console", name, exit_code=None).get("output", "")

    size = len(wait_until(read_console, "the console has output"))
    wait_until(lambda: len(read_console()) > size, "the console grows")


@dataclass
class QemuProcess:
    pid: int
    directory: Path

    def get_host(self):
        return self.directory.parents[1].name

    def connect_monitor(self):
        return Monitor(self.directory / "observer")

    def get_run_state(self):
        return self.connect_monitor().execute_command("query-status")["status"]

    def read_identity(self):
        """Returns the UUID, and the serial numbers of the disks in their order."""
        monitor = self.connect_monitor()
        parent = "/machine/peripheral-anon"
        names = [child["name"] for child in monitor.execute_command("qom-list", {"path": parent})
                 if "virtio-blk" in child["type"]]
        serials = [monitor.execute_command("qom-get", {"path": f"{parent}/{name}", "property": "serial"})
                   for name in sorted(names)]
        return monitor.execute_command("query-uuid")["UUID"], serials


def list_qemu_processes(cluster):
    processes = []
    for pid in cluster.list_pids():
        with contextlib.suppress(OSError):
            if match := re.search(r"\0-pidfile\0([^\0]+)/pid\0", Path(f"/proc/{pid}/cmdline").read_text()):
                processes.append(QemuProcess(pid, Path(match[1])))
    return [process for process in processes if process.directory.name != "probe"]


class QemuGuest:
    """A VM named "linux", which boots on host-0. `settings` are kernel arguments of the verifier."""

    def __init__(self, cluster, image="base", driver="qemu", options=("--memory", "160M"), directory=None,
                 **settings):
        self.cluster = cluster
        directory = directory or get_guest_directory()
        cluster.run_json("disk", "create", "root", "--size", "128M", "--base", image)
        cluster.run_json("disk", "create", "raw", "--size", "1G")
        arguments = ["console=ttyS0 quiet no_timer_check", *(f"{key}={settings[key]}" for key in settings)]
        cluster.run_json("vm", "create", "linux", "--host", "host-0", "--disk", "raw", "root",
                         "--driver", driver, *options, "--kernel", directory / "vmlinuz",
                         "--initrd", directory / "initrd", "--append", " ".join(arguments))
        self.boot_id = None
        self.wait_for_boot()

    def get_vm(self):
        return self.cluster.run_json("vm", "show", "linux")

    def read_console(self):
        """Returns an empty string while the console is unavailable."""
        return self.cluster.run_json("vm", "console", "linux", exit_code=None).get("output", "")

    def read_status(self):
        """Returns the numbers of the last status line. Asserts that the guest has found no error."""
        console = self.read_console()
        assert not re.search(r"error\W|errors=[1-9]|panic|Oops", console), console
        lines = re.findall(r"verifier: state=.*\n", console) or [""]
        return {key: int(value) for key, value in re.findall(r"(\w+)=(\d+)", lines[-1])}

    def wait_for_boot(self):
        """Waits for a boot other than the last known one, and returns its status."""
        wait_until(lambda: self.read_status().get("boot_id") not in (None, self.boot_id), "the guest boots")
        status = wait_until(self.read_status, "the console is available")
        self.boot_id = status["boot_id"]
        return status

    def wait_for_progress(self):
        """Waits until the guest has read, written and flushed, without a reboot. Returns its status."""
        previous = wait_until(self.read_status, "the console is available")

        def get_later_status():
            status = self.read_status() or previous
            assert status["boot_id"] == self.boot_id
            has_read = status["reads"] > previous["reads"] + 200
            return has_read and status["synced_version"] > previous["synced_version"] and status

        return wait_until(get_later_status, "the guest has read and flushed")

    def find_process(self, host):
        """Waits until `host` has exactly one QEMU process, and returns it."""
        def find_only_process():
            matches = [process for process in list_qemu_processes(self.cluster) if process.get_host() == host]
            return len(matches) == 1 and matches[0]

        return wait_until(find_only_process, f"{host} has one QEMU process")

    def assert_runs_only_on(self, host):
        wait_until(lambda: [process.get_host() for process in list_qemu_processes(self.cluster)] == [host],
                   f"the only QEMU process is on {host}")
        wait_until(lambda: (vm := self.get_vm())["host"] == host and vm["state"] == "running",
                   f"the controller reports the VM on {host}")
        self.wait_for_progress()

    def start_migration(self, host, *arguments, pause_deadline=LONG_PAUSE_DEADLINE):
        return self.cluster.run_json("vm", "migrate", "linux", "--to", host, "--no-wait",
                                     "--pause-deadline", pause_deadline, *arguments)["id"]

    def start_limited_migration(self, source_host, host, *arguments, **options):
        """Returns the migration ID and the source's monitor once QEMU is sending memory.

        QEMU sends 2 MiB/s until the caller raises its parameter max-bandwidth.
        """
        source = self.find_process(source_host).connect_monitor()
        source.execute_command("migrate-set-parameters", {"max-bandwidth": 2 << 20})
        migration_id = self.start_migration(host, *arguments, **options)
        source.wait_for_event("MIGRATION", "active")
        return migration_id, source

    def hold_migration(self, host, phase, duration, **options):
        """Starts a migration that waits on entering `phase`, and returns its ID once it is there."""
        arguments = ["--hold-phase", phase, "--hold-duration", duration]
        migration_id = self.start_migration(host, *arguments, **options)
        wait_until(lambda: self.get_migration(migration_id)["phase"] == phase, f"the phase is {phase}")
        return migration_id

    def get_migration(self, migration_id):
        return self.cluster.run_json("migration", "show", migration_id)

    def wait_for_outcome(self, migration_id, expected_outcome):
        """Returns the migration."""
        wait_until(lambda: self.get_migration(migration_id)["outcome"] != "pending", "the migration ends")
        migration = self.get_migration(migration_id)
        assert migration["outcome"] == expected_outcome, migration
        return migration

    def migrate_to(self, host):
        migration = self.wait_for_outcome(self.start_migration(host), "completed")
        self.assert_runs_only_on(host)
        return migration

    def assert_file_system_is_clean(self):
        """Lets the guest verify and unmount its files, stops it, and runs e2fsck on an export."""
        self.cluster.run_json("vm", "shutdown", "linux")
        wait_until(lambda: "verifier: unmounted" in self.read_console(), "the guest has unmounted its disk")
        assert self.read_status()["boot_id"] == self.boot_id
        self.cluster.run_json("vm", "stop", "linux")
        wait_until(lambda: not list_qemu_processes(self.cluster), "no QEMU process is left")
        path = self.cluster.directory / "data/export.raw"
        self.cluster.run_json("disk", "export", "root", path)
        assert "? no" not in run_program("/usr/sbin/e2fsck", "-fn", path).stdout
        path.unlink()
