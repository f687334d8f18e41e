# `disk detach` needed `--takeover` although the owner had restarted without the disk

This ended with [pending commands](../../decisions/command-outcomes.md): the next leader completes the attach, so the owner is known.

**Found by** an independent test of the [fix for hidden owners](unanswered-attachment-hides-frozen-owner.md), model-run.

**How it showed.** The controller and a host crashed after the host had executed a `disk attach`, and before the controller had the answer. After both had restarted, `disk detach` failed with "etcd does not record its owner".

**Cause.** The command refuses every unrecorded owner whose lease has expired, without asking that host whether it still has the disk.

**Failed attempt.** It asked the host that the ownership log names, and proceeded if that host answered without the disk. But after a revoked transfer, the log names the
destination while the source serves. An independent test, model-run, partitioned that source, and the command dropped its unflushed writes. That is worse, so the change was undone. Excluding only the records of handoffs was not tried.

**Test.** `UnansweredCommandTest.DetachmentNeedsNoTakeoverIfTheUnrecordedOwnerHasRestarted` is the expected failure.
