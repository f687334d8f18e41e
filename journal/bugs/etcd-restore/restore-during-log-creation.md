# A backup during a log's creation left its disk unattachable

**Found by** an independent test of the storage side, model-run.

**How it showed.** Every attach failed, while the status and `storage verify` showed health.

**Cause.** The restored record said that the log did not exist yet, so the scan and the verification skipped it, and its creation failed on
tombstones. A member that had forgotten the log could also become a confirmed, empty voter.

**Fix.** A leader resumes every creation that it inherits. It first probes the members, and treats the log as an ordinary one if they show
any use. It calls the log new only if all of them answer. The scan adopts a newer membership of such a log, and the verification includes
it.

**Cost.** After a failover during a creation, with a member down, servers that have ever rebooted wait for that member.

**Tests.** `*BeingCreated*` in `storage_restore_test.cc`.
