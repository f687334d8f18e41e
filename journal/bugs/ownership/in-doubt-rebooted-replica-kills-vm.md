# A source in doubt gives up if the absent server has rebooted

**Found by** an independent test of the fix for [an unconfirmed resume](unconfirmed-resume-reboots-vm.md), model-run.

**Symptom.** The destination crashed with `RESUMED` on one replica, and the absent server returned after a reboot, without the record. The handoff
failed and the VM restarted, although it had never run on the destination.

**Cause.** A rebooted replica may have been rolled back, and only the destination has a witness of its append. The source finds `RESUMED` on the first
replica alone, and a silent destination, in both of these executions:

| Execution | The source must |
|---|---|
| The third server was down, so the record never committed, and the destination crashed. | Resume. It has the only copy. |
| The third server was only cut off from the source. It acknowledged the record, the guest ran on the destination, which is now cut off, and the server was rolled back. | Not resume. |

**No fix.** Resuming could run two copies, so the source gives up. No flushed data is lost, and the outcome is `failed`.

No safe fix was found. The source would have to prove that the rebooted replica never acknowledged the record:

| Evidence | Why not |
|---|---|
| The witnesses of peers and the controller | They bound the counter from below, and are up to 1 s old. A snapshot, the append and the rollback fit between two of them. |
| The time at which the server went down | A server that is cut off from the source, its peers and the controller can still answer the destination. |
| A mark of a clean shutdown | A cold backup contains it, and the server may have run again between that backup and its restore. |
| Waiting for the destination's run lease to end | That excludes two running copies, but the destination may have run the guest and answered its clients. The source would continue from an older memory. |
| The restarted destination | It has no record of whether its previous process resumed. Storing one first would add a local sync to every pause, and help only if that host returns within 30 s. |

**Test.** The argument was checked again, and holds: the case is in the [fault model](../../../docs/concepts/fault-model.md#cases-without-a-fix), which names the tests of both executions.
