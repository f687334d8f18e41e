# An idle log blocked the writes to a recovered disk

**Found by** an independent test of the minimum epoch, model-run.

**How it showed.** After `storage recover`, a FUA write to a disk with several logs hung while its host reached storage but no controller.

**Cause.** An owner below the [minimum epoch](recovery-reuses-forgotten-epochs.md) reacquires once every log has a reachable quorum. It judged an idle log by the old membership,
because only the reply to an append, or the controller, brought the new one. A log whose pending records the remaining member had accepted was as silent.

**Fix.** The check that heartbeats drive probes each data log without a responsive quorum, also during a detach or release. The probe adopts the membership.

**Cost.** One probe per second for each such log.

**Tests.** `MinEpochTest.IdleLogNeedsNoLayoutUpdate` and `MinEpochTest.PendingDetachCompletesWithoutALayoutUpdate`
