"""Guest networking in a cluster that runs as an unprivileged user, as under the systemd units."""

import json
import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.polling import wait_until
from harness.programs import BUILD_DIRECTORY, run_program
from harness.qemu import QemuGuest, get_guest_directory, list_qemu_processes

RUN_WITH_BRIDGE = Path(__file__).parents[2] / "scripts/run-with-bridge.sh"
GUEST_ADDRESS = "192.168.77.2"
# In the private mount namespace, $0 gets the programs, and a tun device with the mode that udev gives it.
NAMESPACE_SETUP = f"""
    mount --bind {BUILD_DIRECTORY}/bin "$0/bin"
    mount -t tmpfs tmpfs "$0/helper"
    cp /usr/lib/qemu/qemu-bridge-helper "$0/helper"
    mount -t tmpfs tmpfs /dev/net
    mknod -m 666 /dev/net/tun c 10 200
    echo ready
    read -r line"""

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="namespaces and another user need root")


class UnprivilegedCluster(Cluster):
    """Its commands and daemons run as `nobody`, in the namespaces of the process namespace_pid."""

    def __init__(self, home, namespace_pid):
        super().__init__(home / "cluster")
        self.home = home
        self.enter_command = ["nsenter", "--target", namespace_pid, "--net", "--mount"]
        self.command = [*self.enter_command, "setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups",
                        home / "bin/handoff", "--config", self.config_path]

    def is_guest_reachable(self):
        ping = run_program(*self.enter_command, "ping", "-c", 1, "-W", 1, GUEST_ADDRESS, exit_code=None)
        return ping.returncode == 0


@pytest.fixture
def cluster(request):
    # The user cannot enter pytest's directories, and perhaps not the build directory.
    with tempfile.TemporaryDirectory(prefix="handoff-", dir="/tmp") as directory:
        home = Path(directory)
        shutil.chown(home, "nobody")
        shutil.copytree(get_guest_directory(), home / "guest")
        (home / "bin").mkdir()
        (home / "helper").mkdir()
        with subprocess.Popen([RUN_WITH_BRIDGE, "br0", "192.168.77.1/24", "sh", "-ec", NAMESPACE_SETUP, home],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as namespace:
            assert namespace.stdout.readline() == "ready\n"
            cluster = UnprivilegedCluster(home, namespace.pid)
            try:
                yield cluster.start("--hosts", 2, "--host-option",
                                    f"qemu-bridge-helper={home}/helper/qemu-bridge-helper")
            finally:
                cluster.destroy()


def test_a_guest_of_an_unprivileged_host_answers_pings_across_migrations(cluster):
    cluster.run_json("image", "import", "base", cluster.home / "guest/root.img")
    cluster.run_json("disk", "create", "spare", "--size", "1M")
    create_arguments = ["vm", "create", "refused", "--disk", "spare", "--driver", "qemu", "--network"]
    assert "CAP_NET_ADMIN" in cluster.expect_error(*create_arguments, "br0")

    run_program(*cluster.enter_command, "/usr/sbin/setcap", "cap_net_admin+ep",
                cluster.home / "helper/qemu-bridge-helper")
    assert "access denied by acl file" in cluster.expect_error(*create_arguments, "br1")
    guest = QemuGuest(cluster, options=("--memory", "160M", "--network", "br0"),
                      directory=cluster.home / "guest", address=GUEST_ADDRESS)
    for host in ("host-1", "host-0"):
        wait_until(cluster.is_guest_reachable, "the guest answers")
        migration = guest.migrate_to(host)
        # The source's figure ends at the resume, and the controller's at the guest's first response.
        source_log = (cluster.directory / f"logs/{migration['source_host']}.log").read_text()
        assert migration["pause_ms"] > float(re.search(r"pause_ms=(\S+)", source_log)[1]) + 1
    wait_until(cluster.is_guest_reachable, "the guest answers")

    status = Path(f"/proc/{list_qemu_processes(cluster)[0].pid}/status").read_text()
    assert "NoNewPrivs:\t1" in status and "CapEff:\t0000000000000000" in status
    tap_devices = run_program(*cluster.enter_command, "ip", "-o", "link", "show", "master", "br0").stdout
    assert tap_devices.count("\n") == 1


def test_a_destination_announces_the_mac_address_only_after_the_commit(cluster):
    """The guest's device is down, so only QEMU's announcements reach the bridge."""
    def count_frames(tap_name):
        output = run_program(*cluster.enter_command, "ip", "-json", "-stats", "link", "show", tap_name).stdout
        return json.loads(output)[0]["stats64"]["rx"]["packets"]

    cluster.run_json("image", "import", "base", cluster.home / "guest/root.img")
    run_program(*cluster.enter_command, "/usr/sbin/setcap", "cap_net_admin+ep",
                cluster.home / "helper/qemu-bridge-helper")
    guest = QemuGuest(cluster, options=("--memory", "160M", "--network", "br0"),
                      directory=cluster.home / "guest")
    migration_id = guest.hold_migration("host-1", "commit", "5m")
    assert count_frames("tap1") == 0
    cluster.run_json("migration", "cancel", migration_id)
    guest.wait_for_outcome(migration_id, "cancelled")
    guest.assert_runs_only_on("host-0")

    guest.migrate_to("host-1")
    wait_until(lambda: count_frames("tap1") > 0, "the destination announces the guest")


def test_a_host_reports_an_address_that_its_machine_got_after_the_start(cluster):
    def list_addresses():
        return cluster.run_json("host", "show", "host-0")["machine_addresses"]

    assert list_addresses() == ["192.168.77.1"]
    run_program(*cluster.enter_command, "ip", "address", "add", "192.168.78.1/24", "dev", "br0")
    wait_until(lambda: "192.168.78.1" in list_addresses(), "the host reports the new address")
