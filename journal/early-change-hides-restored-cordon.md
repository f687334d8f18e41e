# A cordon change right after a restore drops a cordon that the backup lacks

**Found by** a review of the [cordon versions](second-restore-forgets-cordon.md), model-run, and reproduced in the simulation. It has no script.

**How it showed.** The operator cordoned a host that a rollout held, after the etcd backup. After the restore, the rollout released the host before the host or a
storage server had reported, which normally takes a second. The operator's cordon did not return.

**Cause.** One version covers all owners of a host's cordons. The change gets a version above that of the copies, which are then taken as outdated.

**Still open.** Merging an older copy would undo uncordons. A fix needs a version for each owner, in etcd and in the copies. No code was tried.
Check `handoff host list` after a restore, and cordon the host again.

**Test.** `RestoreRunbookTest.CordonChangeBeforeTheFirstReportsKeepsACordonThatTheBackupLacks`, an expected failure.
