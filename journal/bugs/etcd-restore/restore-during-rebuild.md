# A restore during a rebuild gave two memberships one number

**Found by** an independent test of the storage side, model-run.

**How it showed.** Up to 19 logs were never repaired.

**Cause.** A move went on after the members had shown a newer membership.

**Fix.** The repair adopts that membership and stops, and a replacement checks its probes. A stored joint membership that a majority of the
old members rejects is replaced with theirs, which ends existing cases.

**Cost.** None.

**Tests.** `JointMembershipRestoreTest` in `storage_restore_test.cc`.
