"""The self-verifying guest on two hosts with a libvirtd each, moved by `virsh migrate`."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

from harness.domain import DomainGuest, start_libvirt_cluster
from harness.libvirt import DEFAULT_VERSION
from harness.polling import wait_until
from harness.programs import BUILD_DIRECTORY, COMMAND_TIMEOUT_SECONDS, get_program_path
from harness.qemu import QemuGuest

HOSTS = ("host-0", "host-1")
# Makes QEMU log each start and stop of its guest.
TRACING = """<qemu:commandline xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'>
  <qemu:arg value='-trace'/><qemu:arg value='vm_state_notify'/></qemu:commandline>"""


def install_hook(libvirtd, cluster):
    arguments = Path(f"/proc/{cluster.get_nodes()[libvirtd.host_name]['pid']}/cmdline").read_text()
    socket_path = re.search(r"--socket-dir[=\0]([^\0]+)", arguments)[1] + "/libvirt-hook.sock"
    path = libvirtd.directory / "etc/libvirt/hooks/qemu.d/handoff"
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(f"#!/bin/sh\nexec {get_program_path('handoff-libvirt-hook')} "
                    f"--socket {socket_path} \"$@\"\n")
    path.chmod(0o755)
    shutil.copytree(BUILD_DIRECTORY / "lock-driver", libvirtd.directory / "lock-driver", dirs_exist_ok=True)
    return path


@contextlib.contextmanager
def relay_socket(listen_path, target_path):
    """Yields a function that signals the relay. SIGSTOP is a partition, and SIGKILL a reset."""
    # A killed QEMU leaves its socket.
    listen_path.unlink(missing_ok=True)
    command = ["socat", f"UNIX-LISTEN:{listen_path},fork", f"UNIX-CONNECT:{target_path}"]
    with subprocess.Popen(command, start_new_session=True, stderr=subprocess.DEVNULL) as process:
        try:
            wait_until(listen_path.exists, "the relay listens")
            yield lambda signal_number: os.killpg(process.pid, signal_number)
        finally:
            os.killpg(process.pid, signal.SIGKILL)
            listen_path.unlink(missing_ok=True)


def start_virsh_cluster(cluster, make_libvirtd, *arguments, qemu_user="root", version=DEFAULT_VERSION,
                        hosts=HOSTS, **run_options):
    libvirtds = [make_libvirtd(host, qemu_user=qemu_user, version=version) for host in hosts]
    start_libvirt_cluster(cluster, libvirtds, *arguments, **run_options)
    for libvirtd in libvirtds:
        libvirtd.hook_path = install_hook(libvirtd, cluster)
        libvirtd.start()
    return cluster


def start_slow_migration(guest):
    """Returns the ID of a `vm migrate` from host-0 to host-1, once QEMU is sending memory at 1 MiB/s."""
    def run_hmp(command):
        return guest.run_virsh("host-0", "qemu-monitor-command", "linux", "--hmp", command)

    # The option --bandwidth would also slow the phases before the copy.
    run_hmp("migrate_set_parameter max-bandwidth 1M")
    migration_id = guest.start_migration("host-1")
    wait_until(lambda: re.search(r"(?i)status:\s+active", run_hmp("info migrate")), "QEMU copies the RAM")
    return migration_id


class VirshMigrations:
    """A mixin for a QemuGuest. `source` is the libvirtd that runs the domain."""

    hosts = HOSTS

    @property
    def source(self):
        return self.cluster.libvirtds[self.hosts[0]]

    @property
    def destination(self):
        return self.cluster.libvirtds[self.hosts[1]]

    def get_domain_name(self):
        return self.source.list_domains()[0]

    def announce_migration(self, *arguments, **options):
        """Sets the options of the next `virsh migrate`, and returns the migration ID."""
        return self.start_migration(self.destination.host_name, "--external", *arguments, **options)

    def start_migrate(self, *arguments, destination_uri=None, memory_uri=None):
        memory_uri = memory_uri or f"unix://{self.destination.directory}/run/memory"
        command = ["virsh", "--connect", self.source.uri, "migrate", "--live", *arguments,
                   self.get_domain_name(), destination_uri or self.destination.uri,
                   *([] if "--tunnelled" in arguments else ["--migrateuri", memory_uri])]
        return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                                stderr=subprocess.STDOUT, text=True)

    def run_migrate(self, *arguments, exit_code=0):
        """Returns the output of `virsh migrate`."""
        process = self.start_migrate(*arguments)
        output = process.communicate(timeout=COMMAND_TIMEOUT_SECONDS)[0]
        assert process.returncode == exit_code, output
        return output

    def migrate_with_virsh(self, *arguments):
        migration_id = self.announce_migration()
        self.run_migrate(*arguments)
        migration = self.wait_for_outcome(migration_id, "completed")
        self.swap_hosts()
        self.assert_runs_on_source()
        return migration

    def swap_hosts(self):
        self.hosts = self.hosts[::-1]

    def assert_runs_on_source(self):
        self.assert_runs_only_on(self.source.host_name)
        wait_until(lambda: self.source.list_domains("--state-running")
                   and not self.destination.list_domains(),
                   f"libvirt reports one domain, which runs on {self.source.host_name}")


class GeneratedVirshGuest(VirshMigrations, QemuGuest):
    def __init__(self, cluster, **settings):
        super().__init__(cluster, driver="libvirt", **settings)


class VirshGuest(VirshMigrations, DomainGuest):
    def __init__(self, *arguments, **options):
        super().__init__(*arguments, elements=TRACING, **options)
        self.trace_start_time = 0

    def list_run_state_changes(self):
        """Returns (time in seconds, host, is_running) from trace_start_time on, oldest first."""
        pattern = re.compile(r"@([\d.]+):vm_state_notify running (\d)")
        return sorted((float(time), libvirtd.host_name, state == "1")
                      for libvirtd in (self.source, self.destination)
                      for path in libvirtd.directory.glob("var/log/libvirt/qemu/*.log")
                      for time, state in pattern.findall(path.read_text())
                      if float(time) >= self.trace_start_time)

    def have_two_copies_run(self):
        changes = self.list_run_state_changes()
        assert changes
        running_hosts = set()
        for _, host, is_running in changes:
            (running_hosts.add if is_running else running_hosts.discard)(host)
            if len(running_hosts) > 1:
                return True
        return False
