# After a restore of etcd, VMs that had only migrated counted as crashes

**Found by** an independent test of the operator's tools, model-run.

**How it showed.** A soaking host failed with "vm vm-3 crashed on the host during the soak", although no VM had restarted.

**Cause.** The [crash counter](../rollout/soak-misses-early-crash.md) rose as soon as the recorded owner reported without the VM.

**Fix.** A VM that its host no longer has counts once storage shows that it may be restarted. A guest whose exit the host reports still counts at once.

**Failed attempt.** Counting at the restart [blamed a later soak](../rollout/soak-blames-earlier-crash.md).

**Cost.** The former is counted a few seconds later.

**Test.** `RestoredOwnershipTest.VmThatLeftAHostAfterTheBackupIsNoCrashOfThatHost`
