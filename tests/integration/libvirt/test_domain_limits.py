"""Stops of an adopted domain whose queued requests wait for the limit of its disk."""

from harness.domain import DomainGuest, format_handoff_disk, start_libvirt_cluster
from harness.polling import wait_until
from harness.programs import get_program_path, run_program


def test_a_reload_and_virsh_destroy_do_not_wait_for_a_limit(make_cluster, make_libvirtd, tmp_path):
    cluster = start_libvirt_cluster(make_cluster(), [make_libvirtd("host-0").start()])
    cluster.run_json("disk", "create", "root", "--size", "128M", "--base", "base")
    cluster.run_json("disk", "create", "raw", "--size", "1G")
    # With this policy, which a disk also keeps in a block copy, a reload must pause the guest.
    raw_disk = format_handoff_disk("raw", "vda").replace("<driver ", "<driver error_policy='enospace' ")
    guest = DomainGuest(cluster, tmp_path, raw_disk + format_handoff_disk("root", "vdb"), raw_writer_count=32)
    guest.adopt()
    cluster.run_json("vm", "start", "linux", "--host", "host-0")
    guest.wait_for_boot()

    def stall_reads():
        cluster.run_json("disk", "limit", "raw", "--read-bandwidth", "4K")
        wait_until(lambda: all(disk["disk"] != "raw" for disk in cluster.run_json("disk", "top")["disks"]),
                   "the reads wait for the limit")

    stall_reads()
    # The host has booted this domain, so the next daemon needs a new QMP session to resume it.
    run_program(get_program_path("handoff-host"), "reload", cluster.get_nodes()["host-0"]["pid"])
    guest.wait_for_progress()
    stall_reads()
    # With this option, libvirt fails after its timeout instead of killing QEMU.
    guest.run_virsh("host-0", "destroy", "linux", "--graceful")
    wait_until(lambda: guest.get_vm()["state"] == "stopped", "the VM is stopped")
