# `storage recover` was refused after a controller restart

**Found by** an independent test of the storage side, model-run.

**How it showed.** With two servers lost, a new leader refused every recovery because its inventory was incomplete.

**Cause.** The command required a complete search for unknown logs, which two absent servers prevent. It only needs current memberships.

**Fix.** It requires a scan that has listed every server that is neither retired nor declared lost, and names the others. Destructive steps
keep the strict condition.

**Cost.** One scan.

**Tests.** `RecoveryWorksAfterAControllerRestart` in `lost_member_test.cc`.
