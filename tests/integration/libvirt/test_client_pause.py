"""A client of libvirt pauses a domain whose requests wait for storage."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness.domain import format_handoff_disk
from harness.polling import wait_until
from harness.virsh_migration import VirshGuest, start_virsh_cluster

# Ten times the delay after which a stop that QEMU does not explain may count as a disk error.
STALL_SECONDS = 1


def test_a_pause_in_a_storage_stall_fails_no_request(make_cluster, make_libvirtd, tmp_path):
    cluster = start_virsh_cluster(make_cluster(), make_libvirtd)
    cluster.run_json("disk", "create", "root", "--size", "128M", "--base", "base")
    # The guest sees a failed request, and QEMU reports a stop before it waits for the guest's requests.
    settings = "error_policy='report' ioeventfd='off' cache="
    guest = VirshGuest(cluster, tmp_path, format_handoff_disk("root", "vda").replace("cache=", settings))
    guest.adopt()
    cluster.run_json("vm", "start", "linux", "--host", "host-0")
    guest.wait_for_boot()
    guest.wait_for_progress()

    pids = cluster.signal_nodes(signal.SIGSTOP, "storage-0", "storage-1")
    with ThreadPoolExecutor() as executor:
        try:
            time.sleep(STALL_SECONDS)
            pause = executor.submit(guest.run_virsh, "host-0", "suspend", "linux")
            wait_until(lambda: not guest.list_run_state_changes()[-1][2], "QEMU stops the guest")
            time.sleep(STALL_SECONDS)
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
        pause.result()
    guest.run_virsh("host-0", "resume", "linux")
    for _ in range(2):
        guest.wait_for_progress()
