# `storage recover` listed no log although every takeover timed out

**Found by** model-run tests of 0.3.0.

**How it showed.** Two servers were rolled back while the third had copied a part of the erased writes. All three then had that partial copy, and refused the new epoch.

**Cause.** The recovery saw a trusted quorum, and did not look for partial copies.

**Fix.** A log also needs a recovery if all of its most advanced replicas mix in newer sectors, and a second survey shows that none has advanced.

The first attempt read only the replica's `is_partly_copied`. It failed on real processes, so it now also looks for versions beyond the replica's position.
The first simulation test passed without any fix, because its copy ran long enough for a witness to expose the rollback.

**Cost.** `storage recover` makes one more request for each healthy log. `cluster status` still counts such a log as healthy.

**Tests.** `PartialCopyTest.RecoveryListsALogWhoseMembersAreAllPartlyCopied`
