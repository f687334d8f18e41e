"""Private system instances of libvirtd, one for each host of a local cluster."""

import contextlib
import functools
import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

from harness.polling import wait_until
from harness.programs import run_program

SCRIPT_DIRECTORY = Path(__file__).parents[3] / "scripts"
# 9 is the installed libvirt with QEMU 7.2. 11 comes with QEMU 10 from Debian's backports.
DEFAULT_VERSION = int(os.environ.get("HANDOFF_LIBVIRT_VERSION", 9))
LOG_TAIL_LINE_COUNT = 8


@functools.cache
def get_libvirt11_tree():
    return Path(run_program(SCRIPT_DIRECTORY / "unpack-libvirt11.sh").stdout.strip())


class Libvirtd:
    """`directory` has the instance's run, var and etc/libvirt. It sees every other path as the test does."""

    def __init__(self, host_name, version=DEFAULT_VERSION, qemu_user="root"):
        self.host_name = host_name
        # The paths of libvirt's sockets would be too long in tmp_path.
        self.directory = Path(tempfile.mkdtemp(prefix="libvirt-", dir="/tmp"))
        self.socket_path = self.directory / "run/libvirt/libvirt-sock"
        self.uri = f"qemu+unix:///system?socket={self.socket_path}"
        self.command = [SCRIPT_DIRECTORY / "run-libvirtd.sh", self.directory, host_name, qemu_user,
                        *([get_libvirt11_tree()] if version == 11 else [])]
        self.process = None

    def start(self):
        """Also restarts a killed instance, which reconnects to its running domains."""
        log_path = self.directory / "libvirtd.log"
        with open(log_path, "a") as log:
            self.process = subprocess.Popen(self.command, stdout=log, stderr=log, env={"PATH": os.defpath})

        def is_ready():
            assert self.process.poll() is None, log_path.read_text()
            return self.run_virsh("list", exit_code=None).returncode == 0

        wait_until(is_ready, f"libvirtd answers on {self.host_name}")
        return self

    def get_pid(self):
        return int((self.directory / "run/libvirtd.pid").read_text())

    def kill(self):
        """The domains keep running."""
        os.kill(self.get_pid(), signal.SIGKILL)
        self.process.wait()

    def destroy(self):
        if self.process and self.process.poll() is None:
            self.kill()
        for pid in self.list_qemu_pids():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        shutil.rmtree(self.directory, ignore_errors=True)

    def run_virsh(self, *arguments, **run_options):
        return run_program("virsh", "--quiet", "--connect", self.uri, *arguments, **run_options)

    def list_domains(self, *options):
        """Returns the names of the active domains, or of those that the options of `virsh list` select."""
        return self.run_virsh("list", "--name", *options).stdout.split()

    def list_qemu_pids(self):
        """Does not need libvirtd."""
        pids = []
        for path in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                is_qemu = (path / "comm").read_text().startswith("qemu-system")
                if is_qemu and (path / "root/run").samefile(self.directory / "run"):
                    pids.append(int(path.name))
        return pids

    def format_log_tails(self):
        lines = []
        patterns = ("libvirtd.log", "var/log/libvirt/qemu/*.log")
        for path in [path for pattern in patterns for path in self.directory.glob(pattern)]:
            lines += [f"--- {self.host_name} {path.name}"]
            lines += path.read_text(errors="replace").splitlines()[-LOG_TAIL_LINE_COUNT:]
        return "\n".join(lines)
