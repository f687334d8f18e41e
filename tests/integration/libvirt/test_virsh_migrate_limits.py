"""A guest whose queued requests wait for the limit of its disk."""

from harness.polling import wait_until
from harness.virsh_migration import VirshGuest, start_virsh_cluster


def test_the_pause_does_not_wait_for_a_limit(make_cluster, make_libvirtd, tmp_path):
    cluster = start_virsh_cluster(make_cluster(), make_libvirtd)
    guest = VirshGuest.start_on_handoff_disks(cluster, tmp_path, raw_writer_count=32, interval_ms=0)

    def has_stalled():
        return all(disk["disk"] != "raw" or disk["write"]["iops"] == 0
                   for disk in cluster.run_json("disk", "top", "--vm", "linux")["disks"])

    # At this limit, the guest's queue would need longer than the pause deadline.
    cluster.run_json("disk", "limit", "raw", "--write-bandwidth", "4K")
    wait_until(has_stalled, "the writes wait for the limit")
    migration_id = guest.announce_migration()
    guest.run_migrate("--p2p")
    guest.wait_for_outcome(migration_id, "completed")
    guest.swap_hosts()
    wait_until(has_stalled, "the writes wait for the limit on the destination")

    cluster.run_json("disk", "limit", "raw", "--replace")
    guest.assert_runs_on_source()
    guest.assert_file_system_is_clean()
