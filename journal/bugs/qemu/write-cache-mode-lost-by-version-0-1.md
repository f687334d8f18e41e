# A write-through guest that version 0.1 had migrated could still lose synced writes

**Found by** a model-run review of the documented limits, and reproduced in a test.

**How it showed.** After the upgrade and a host crash, the guest found version 186 of its data, although it had synced version 419.

**Cause.** Version 0.1 [turned the write cache on](../../decisions/qemu-write-cache.md) in a migration. The repair at the upgrade relies on a byte of
the device's configuration, which QEMU overwrites when the guest reads it. The guest then sends no flushes, and QEMU adds no FUA.

**Fix.** The host treats each write to such a guest's disks as FUA, until `query-blockstats` shows a flush by the guest or the guest
resets. The set of disks is part of the state that migrates and that survives a graceful restart.

**Rejected.** Turning QEMU's cache off, and on again after a flush, would race with a guest that turns it off itself.

**Cost.** A guest of version 0.1 that never flushes writes at the speed of storage until it reboots. The optional field
`GuestState.unverified_disks` is new; a host that does not know it ends the protection.

**Tests.** `test_synced_writes_survive_a_mode_that_version_0_1_has_lost`, `test_a_flush_ends_the_write_through_of_a_guest_of_version_0_1`

This fix and its tests were deleted after version 0.2.0, because [later hosts refuse such guests](cleanup-freezes-reading-old-guest.md).
