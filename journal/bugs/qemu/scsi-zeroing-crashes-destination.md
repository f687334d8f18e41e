# A migration during a SCSI WRITE SAME crashed the destination's QEMU

**Found by** a model-run tester, on the real programs.

**How it showed.** With `ioeventfd='off'` on a virtio-scsi controller, the migration completed, and the guest was rebooted.

**Cause.** The source fails large requests at the stop, so that QEMU saves them. `scsi-disk` does not save the parameter data of
WRITE SAME and UNMAP.

**Fix.** The source fails none at the stop if a handoff disk is on a bus other than virtio. A migration also aborts if such a
device has a failed request for another reason.

**Cost.** The pause of such a domain waits for the queues of all its disks.

**Tests.** `test_a_migration_fails_no_request_of_a_scsi_disk`, which uses reads, because the test guests have no SCSI driver that
zeroes
