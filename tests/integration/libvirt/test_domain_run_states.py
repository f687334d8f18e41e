"""The run state that a domain's guest or a client of libvirt has chosen survives handoff's operations."""

import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.domain import DomainGuest, format_handoff_disk
from harness.polling import wait_until
from harness.timeouts import poll_condition, select_symptom_timeout
from harness.virsh_migration import start_virsh_cluster

DOMAIN_RUNS = "the paused domain runs"
# Prints "T" on the serial port, waits for a key, and powers the machine off through ACPI.
POWER_OFF_BOOT_SECTOR = bytes.fromhex("baf803 b054 ee b400 cd16 ba0406 b80020 ef f4").ljust(510, b"\0")
BOOT_SECTOR_DOMAIN = """<domain type='qemu'><name>linux</name><memory unit='MiB'>16</memory>
  <os><type arch='x86_64' machine='pc'>hvm</type></os><features><acpi/></features>
  <devices><serial type='pty'><log file='{console_path}'/></serial>{disk}</devices></domain>"""


@pytest.fixture
def cluster(make_cluster, make_libvirtd):
    """From libvirt 9.2 on, a resize does not pause the guest."""
    return start_virsh_cluster(make_cluster(), make_libvirtd, version=9, hosts=["host-0"])


def assert_domain_stays_paused(request, cluster):
    assert not poll_condition(lambda: cluster.libvirtds["host-0"].list_domains("--state-running"),
                              select_symptom_timeout(request, 5)), DOMAIN_RUNS


@pytest.mark.known_bug("adoption_resumes_paused_domain", DOMAIN_RUNS)
def test_an_adoption_does_not_resume_a_domain_that_was_started_paused(request, cluster, tmp_path):
    guest = DomainGuest.define_on_file(cluster, tmp_path)
    guest.run_virsh("host-0", "start", "linux", "--paused")
    guest.adopt()
    assert_domain_stays_paused(request, cluster)


@pytest.fixture
def nbd_server(tmp_path):
    """A qemu-nbd that listens on nbd.sock in tmp_path."""
    command = ["qemu-nbd", "--persistent", "--socket", tmp_path / "nbd.sock", "--image-opts",
               "driver=null-co,size=64M,read-zeroes=on"]
    with subprocess.Popen(command) as process:
        try:
            wait_until((tmp_path / "nbd.sock").exists, "qemu-nbd listens")
            yield process
        finally:
            process.kill()


@pytest.mark.known_bug("resize_undoes_suspend", DOMAIN_RUNS)
def test_a_resize_does_not_resume_a_domain_that_was_suspended_in_its_pause(request, cluster, nbd_server,
                                                                           tmp_path):
    """QEMU flushes every disk when it stops the guest, so a frozen server of vdc prolongs the pause."""
    libvirtd = cluster.libvirtds["host-0"]
    guest = DomainGuest.start_on_handoff_disks(cluster, tmp_path, f"""<disk type='network'>
      <source protocol='nbd'><host transport='unix' socket='{tmp_path}/nbd.sock'/></source>
      <target dev='vdc'/></disk>""")
    assert not guest.run_virsh("host-0", "qemu-monitor-command", "linux", "--hmp",
                               'qemu-io -d virtio-disk2/virtio-backend "write -q 0 512"').strip()
    nbd_server.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor() as executor:
        resize = executor.submit(cluster.run_json, "disk", "resize", "raw", "--size", "5G")
        poll_condition(lambda: libvirtd.list_domains("--state-paused"), select_symptom_timeout(request))
        suspension = executor.submit(libvirtd.run_virsh, "suspend", "linux", exit_code=None)
        poll_condition(suspension.done, select_symptom_timeout(request))
        nbd_server.send_signal(signal.SIGCONT)
    resize.result()
    if suspension.result().returncode == 0:
        assert_domain_stays_paused(request, cluster)


@pytest.mark.known_bug("transient_domain_reboots_after_power_off", "the VM has restarted")
def test_a_transient_domain_that_powers_off_during_a_restart_of_the_daemon_stays_off(cluster, tmp_path):
    def find_final_vm():
        vm = cluster.run_json("vm", "show", "linux")
        return (vm["state"] == "stopped" or vm["restart_count"] > 0) and vm

    libvirtd = cluster.libvirtds["host-0"]
    console_path, xml_path = tmp_path / "console.log", tmp_path / "linux.xml"
    cluster.import_image("boot", (POWER_OFF_BOOT_SECTOR + b"\x55\xaa").ljust(1 << 20, b"\0"))
    cluster.run_json("disk", "create", "root", "--size", "64M", "--base", "boot")
    xml_path.write_text(BOOT_SECTOR_DOMAIN.format(console_path=console_path,
                                                  disk=format_handoff_disk("root", "vda")))
    libvirtd.run_virsh("define", xml_path)
    cluster.run_json("vm", "adopt", "linux", "--host", "host-0")
    cluster.run_json("vm", "start", "linux", "--host", "host-0")
    wait_until(lambda: console_path.read_text().endswith("T"), "the guest waits for a key")
    libvirtd.run_virsh("undefine", "linux")

    cluster.kill_nodes("host-0", signal_number=signal.SIGTERM)
    libvirtd.run_virsh("send-key", "linux", "KEY_ENTER", exit_code=None)
    wait_until(lambda: not libvirtd.list_domains("--all"), "the guest has powered off")
    cluster.start()
    vm = wait_until(find_final_vm, "the controller knows of the exit")
    assert vm["restart_count"] == 0, f"the VM has restarted: last_crash={vm['last_crash']}"
