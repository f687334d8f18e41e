"""Snapshots of an adopted domain."""

from harness.domain import DomainGuest, start_libvirt_cluster
from harness.polling import wait_until


def test_a_snapshot_has_the_flushed_writes_of_a_domain_or_is_refused(make_cluster, make_libvirtd, tmp_path):
    cluster = start_libvirt_cluster(make_cluster(), [make_libvirtd("host-0").start()])
    guest = DomainGuest.start_on_handoff_disks(cluster, tmp_path)
    synced_version = guest.wait_for_progress()["synced_version"]
    cluster.run_json("snapshot", "create", "complete", "--vm", "linux")
    guest.wait_for_progress()
    cluster.run_json("vm", "stop", "linux")
    for name in ("raw", "root"):
        cluster.run_json("disk", "revert", name, "--snapshot", "complete")
    cluster.run_json("vm", "start", "linux")
    assert guest.wait_for_boot()["recovered_version"] >= synced_version

    guest.run_virsh("host-0", "snapshot-create-as", "linux", "--disk-only", "--no-metadata", "--diskspec",
                    "vda,snapshot=no", "--diskspec", f"vdb,file={tmp_path}/overlay.qcow2")
    wait_until(lambda: guest.get_domain()["blockers"], "the controller knows the overlay")
    assert "overlay.qcow2" in cluster.expect_error("snapshot", "create", "partial", "--vm", "linux")
    cluster.run_json("snapshot", "create", "partial", "--disk", "raw")
    guest.wait_for_progress()
