"""Guest networking in a cluster that runs as an unprivileged user, as under the systemd units."""

import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness.cluster import LONG_HANDOFF_LIMITS, Cluster
from harness.polling import wait_until
from harness.programs import BUILD_DIRECTORY, run_program
from harness.qemu import QemuGuest, get_guest_directory, list_qemu_processes, wait_for_state

RUN_WITH_BRIDGE = Path(__file__).parents[3] / "scripts/run-with-bridge.sh"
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
# Replaces the helper in the directory $0. Its output goes to a file in the directory of the calling host.
HELPER_SETUP = """
    echo "allow br1" >>/etc/qemu/bridge.conf
    cp "$0/qemu-bridge-helper" "$0/original"
    /usr/sbin/setcap cap_net_admin+ep "$0/original"
    cat >"$0/wrapper" <<'END'
#!/bin/sh
case $(readlink /proc/$$/fd/2) in */host-1/*) set -- "$@" --br=br1 ;; esac
exec "${0%/*}/original" "$@"
END
    chmod 755 "$0/wrapper"
    mv "$0/wrapper" "$0/qemu-bridge-helper"
"""
SMALL_GUEST = ("--driver", "qemu", "--memory", "16M", "--network", "br0")

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="namespaces and another user need root")


class UnprivilegedCluster(Cluster):
    """Its commands and daemons run as `nobody`, in the namespaces of the process namespace_pid."""

    def __init__(self, home, namespace_pid):
        super().__init__(home / "cluster")
        self.home = home
        self.enter_command = ["nsenter", "--target", namespace_pid, "--net", "--mount"]
        self.user_command = [*self.enter_command, "setpriv", "--reuid=nobody", "--regid=nogroup",
                             "--clear-groups"]
        self.command = [*self.user_command, home / "bin/handoff", "--config", self.config_path]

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
                                    f"qemu-bridge-helper={home}/helper/qemu-bridge-helper", "--host-option",
                                    f"libvirt-uri=qemu+unix:///session?socket={home}/libvirt/libvirt-sock")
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
        # The source's metric ends at the resume, and the controller's at the guest's first response.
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
    # A probe's temporary tap device would change the numbering.
    wait_until(lambda: not any(host["qemu"]["bridge_list"]["bridges"][0]["helper_error"]
                               for host in cluster.run_json("host", "list")["hosts"]), "the probes succeed")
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


def run_ip(cluster, *commands):
    for command in commands:
        run_program(*cluster.enter_command, "ip", *command.split())


@pytest.fixture
def split_cluster(cluster):
    """The bridge br0 of host-1 is br1. The veth pair of uplink0 and uplink1 connects the two."""
    run_ip(cluster, "link add br1 up type bridge", "link add uplink0 type veth peer name uplink1",
           "link set uplink0 up master br0", "link set uplink1 up master br1")
    run_program(*cluster.enter_command, "sh", "-ec", HELPER_SETUP, cluster.home / "helper")
    return cluster


@pytest.fixture(params=["qemu", "libvirt"])
def driver(request, split_cluster):
    """For libvirt, it runs a libvirtd as the cluster's user."""
    if request.param == "qemu":
        yield request.param
        return
    home = split_cluster.home
    (home / "libvirt").mkdir()
    shutil.chown(home / "libvirt", "nobody")
    (home / "libvirt/qemu.conf").write_text(
        f'stdio_handler = "file"\nbridge_helper = "{home}/helper/original"\n')
    environment = dict.fromkeys(["HOME", "XDG_CONFIG_HOME", "XDG_CACHE_HOME", "XDG_RUNTIME_DIR"], home)
    with subprocess.Popen(map(str, [*split_cluster.user_command, "/usr/sbin/libvirtd"]),
                          env=environment | {"PATH": os.defpath}) as daemon:
        try:
            wait_until((home / "libvirt/libvirt-sock").exists, "libvirtd listens")
            yield request.param
        finally:
            daemon.terminate()


def get_tap_name(cluster, device_index):
    (process,) = list_qemu_processes(cluster)
    descriptor = re.findall(r'"fd":"(\d+)"', Path(f"/proc/{process.pid}/cmdline").read_text())[device_index]
    return re.search(r"iff:\t(\S+)", Path(f"/proc/{process.pid}/fdinfo/{descriptor}").read_text())[1]


def wait_for_dry_run(cluster, expected_blocker):
    """An expected_blocker of None means that the drain of host-0 is feasible."""
    def is_expected():
        result = cluster.run_text("host", "drain", "host-0", "--dry-run", exit_code=None)
        if expected_blocker is None:
            return result.returncode == 0
        return result.returncode == 1 and expected_blocker in result.stdout

    wait_until(is_expected, f"the dry run's blocker is {expected_blocker}")


def test_no_guest_moves_to_a_bridge_that_does_not_serve_it(split_cluster):
    cluster = split_cluster
    cluster.run_json("disk", "create", "root", "--size", "1M")
    vm = cluster.run_json("vm", "create", "vm", "--disk", "root", *SMALL_GUEST, "--host", "host-0")
    address = vm["spec"]["qemu"]["network_devices"][0]["mac_address"]
    assert f'"mac":"{address}"' in Path(f"/proc/{list_qemu_processes(cluster)[0].pid}/cmdline").read_text()

    cases = [("link set br1 mtu 1280", "link set br1 mtu 1500", "above 1280 bytes"),
             ("link set br1 down", "link set br1 up", "it is down"),
             ("link set uplink0 down", "link set uplink0 up", "has no carrier"),
             ("link set uplink1 nomaster", "link set uplink1 master br1", "has no uplink")]
    for fault, repair, cause in cases:
        run_ip(cluster, fault)
        wait_for_dry_run(cluster, cause)
        migration = cluster.run_json("vm", "migrate", "vm", "--to", "host-1", exit_code=1)
        assert cause in migration["reason"] and migration["pause_ms"] == 0
        run_ip(cluster, repair)
        wait_for_dry_run(cluster, None)

    run_program(*cluster.enter_command, "sed", "-i", "/br1/d", "/etc/qemu/bridge.conf")
    wait_for_dry_run(cluster, "access denied by acl file")


def test_a_guest_whose_second_tap_device_has_left_its_bridge_is_disconnected(split_cluster, driver):
    cluster = split_cluster
    cluster.run_json("disk", "create", "root", "--size", "1M")
    cluster.run_json("vm", "create", "vm", "--disk", "root", "--driver", driver, "--memory", "16M",
                     "--network", "br0", "--network", "br0", "--host", "host-0")
    tap_name = get_tap_name(cluster, device_index=1)
    run_ip(cluster, f"link set {tap_name} nomaster")
    assert tap_name in wait_for_state(cluster, "vm", "disconnected")
    run_ip(cluster, f"link set {tap_name} master br0")
    wait_for_state(cluster, "vm", "running")

    cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    run_ip(cluster, f"link set {tap_name} nomaster")
    cluster.start()
    assert tap_name in wait_for_state(cluster, "vm", "disconnected")
    cluster.wait_for_success("vm", "migrate", "vm", "--to", "host-1", *LONG_HANDOFF_LIMITS)
    wait_for_state(cluster, "vm", "running")


def test_a_restarted_daemon_remembers_the_bridge_of_a_tap_device(split_cluster):
    cluster = split_cluster
    cluster.run_json("disk", "create", "root", "--size", "1M")
    cluster.run_json("vm", "create", "vm", "--disk", "root", *SMALL_GUEST, "--host", "host-0")
    tap_name = get_tap_name(cluster, device_index=0)
    cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    run_ip(cluster, f"link set {tap_name} master br1")
    cluster.start()
    assert 'is not a port of bridge "br0"' in wait_for_state(cluster, "vm", "disconnected")
    run_ip(cluster, f"link set {tap_name} master br0")
    wait_for_state(cluster, "vm", "running")


def test_a_guest_resumes_only_when_its_port_forwards(split_cluster):
    cluster = split_cluster
    cluster.run_json("disk", "create", "root", "--size", "1M")
    cluster.run_json("vm", "create", "vm", "--disk", "root", *SMALL_GUEST, "--host", "host-0")
    run_ip(cluster, "link set br1 type bridge forward_delay 3000 stp_state 1")
    migration_id = cluster.run_json("vm", "migrate", "vm", "--to", "host-1", "--no-wait",
                                    *LONG_HANDOFF_LIMITS)["id"]

    def get_migration():
        return cluster.run_json("migration", "show", migration_id)

    wait_until(lambda: "spanning tree" in get_migration()["reason"], "the migration waits for the port")
    assert get_migration()["phase"] == "prepare"
    # This stands for the end of the delay.
    run_ip(cluster, "link set br1 type bridge stp_state 0")
    ports = run_program(*cluster.enter_command, "ip", "-json", "link", "show", "master", "br1").stdout
    for port in json.loads(ports):
        run_ip(cluster, f"link set {port['ifname']} type bridge_slave state 3")
    wait_until(lambda: get_migration()["outcome"] != "pending", "the migration ends")
    assert get_migration()["outcome"] == "completed"


def test_only_a_start_by_an_operator_accepts_a_smaller_mtu(split_cluster):
    cluster = split_cluster
    cluster.run_json("disk", "create", "root", "--size", "1M")
    cluster.run_json("vm", "create", "vm", "--disk", "root", *SMALL_GUEST, "--host", "host-0")
    cluster.run_json("host", "cordon", "host-0")
    run_ip(cluster, "link set br1 mtu 1280")
    os.kill(list_qemu_processes(cluster)[0].pid, signal.SIGKILL)
    assert "above 1280 bytes" in wait_for_state(cluster, "vm", "disconnected")

    cluster.run_json("vm", "stop", "vm")
    vm = cluster.run_json("vm", "start", "vm")
    assert vm["spec"]["qemu"]["machine"]["boot"]["bridges"][0]["mtu"] == 1280
    wait_for_state(cluster, "vm", "running")
