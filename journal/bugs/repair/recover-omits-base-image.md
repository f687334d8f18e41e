# `storage recover --disk` omitted the base image

**Found by** model-run tests of the repair; it has no script.

**How it showed.** The command succeeded, and transfers of the disk still aborted.

**Cause.** It covered only the disk's own logs and its ownership log.

**Fix.** It covers the base image too.

**Cost.** None.

**Tests.** `RecoveryOfADiskIncludesItsBaseImage` in `lost_member_test.cc`.
