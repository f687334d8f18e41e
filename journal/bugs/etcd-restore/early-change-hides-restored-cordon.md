# A cordon change right after a restore dropped a cordon that the backup lacked

**Found by** a review of the [cordon versions](second-restore-forgets-cordon.md), model-run, and reproduced in the simulation.

**How it showed.** The operator cordoned a host that a rollout held, after the etcd backup. After the restore, the rollout released the host before the host or a
storage server had reported, which normally takes a second. The operator's cordon did not return.

**Cause.** One version covers all owners of a host's cordons. The change got a version above that of the copies, which were then taken as outdated.

**Fix.** A host's record has the version at which each rollout removed its cordon, and the version up to which all copies are outdated. An older copy now adds
the owners that were not removed after it. That second version rises with `host uncordon`, with the adoption of a newer copy, and to the oldest removal when there
are more than 8. After a change by an older controller it is the record's version, which is the previous behaviour.

**Cost.** One optional field in the host's etcd record. The copies are unchanged.

**Tests.** `RestoreRunbookTest.CordonChangeBeforeTheFirstReportsKeepsACordonThatTheBackupLacks` and `EarlyCordonChangeTest`.
`OutdatedCordonCopyTest` checks that a removed cordon does not return.

**Since replaced or removed:** `RestoreRunbookTest.CordonChangeBeforeTheFirstReportsKeepsACordonThatTheBackupLacks`, `EarlyCordonChangeTest`, `OutdatedCordonCopyTest`. See [the index](../../README.md#tests-that-no-longer-exist).
