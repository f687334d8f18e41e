# A guest with a deep write queue was paused until the deadline in every attempt

**Found by** an independent test of the pause, model-run.

**How it showed.** A guest with 64 writes of 512 KiB outstanding was paused for 260 to 670 ms, and never migrated.

**Cause.** QEMU stopped the vCPUs, waited for the guest's whole queue, and only then reported the stop, so it waited for
replies that the throttle still delayed. It sends only 16 requests at once, so the admission could not see the rest, and the
deadline started anew at the report.

**Fix.** Disks run without `ioeventfd`, with which QEMU reports the stop first. The source then releases the delayed replies
and fails the rest of the queue, which QEMU migrates and repeats. The deadline starts when QEMU ceases to answer.

**Rejected.** Releasing the replies alone moves the queue into the final flush, which takes as long. Failing requests
whenever the monitor is slow would stop a guest in the middle of the copy.

**Cost.** A vCPU submitted its disk requests itself, until [a trace replaced that option](../../decisions/ioeventfd.md). A QEMU process of an earlier release
still has `ioeventfd`. The admission [estimates the time for its whole queue](small-reads-extend-pause.md), and refuses the migration
before the stop if that does not fit.

**Tests.** `PauseTest.DeepWriteQueueAddsNothingToThePause`, `test_the_requests_of_a_deep_queue_are_repeated_after_the_pause`,
`test_a_deep_queue_in_a_qemu_without_a_trace_is_refused_without_a_pause`
