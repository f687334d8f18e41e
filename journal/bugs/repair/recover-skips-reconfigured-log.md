# `storage recover` skipped a log whose membership etcd lacked

**Found by** a review of the forced recovery, model-run, and reproduced in the simulation.

**Symptom.** The command exited with 0 and did not list an unavailable log, until a scan had adopted the log's newer membership.

**Cause.** Every failure of the survey counted as a deleted log.

**Fix.** The plan adopts the membership and surveys again. If it cannot, the log is listed as blocked.

**Cost.** A dry run can store that membership, as the scan would.

**Test.** `RecoverySourceTest.LogIsListedIfItsReplicaHasAMembershipThatEtcdLacks`.
