# A takeover that fails after its record ends the owner

Such a takeover is now [pending](../../decisions/command-outcomes.md), and completes. The rest is in the [fault model](../../../docs/concepts/fault-model.md#cases-without-a-fix).

**Found by** a review of [the check before a takeover](takeover-beside-lagging-member-ends-owner.md), model-run, and reproduced in the simulation.

**Symptom.** The ownership record of a forced takeover commits, and the command then fails. The former owner discards its unflushed writes.

**Cause.** That record is the takeover's commit point, and the command's answer follows it.

**Narrowed.** The checks of the data logs and of the command's expiry preceded the lease wait of up to 3 s. A takeover that was bound to fail
after a fault in that time still wrote its record. It now checks the data logs again 200 ms before the end of the wait, and the expiry directly before the
record. If either fails, it leaves only a promise, and the owner reacquires.

**Cost.** One more probe of each log. A forced takeover of an owner with a lease must be repeated if a data log has no usable quorum for about 2 s from that check.

**Failed attempt.** The owner ignored a takeover's record, and ended only on finding a later record in a data log. After 5 s it fenced the ownership log and
the data logs, and reacquired if those were untouched. The expected failure below then passed. But with the acquiring host stopped at steps of 0.25 ms
after it sent its record, the owner survived only up to 0.75 ms. At 1 ms a data log had the epoch start, the takeover had not returned, and the owner ended as before.
Also, a takeover that paused for 4 s after its record now lost to the owner that it was meant to remove. The attempt was dropped.

**Why no fix exists.** A fix needs all of these:

1. A takeover succeeds without any message from the owner, which may be dead.
2. After a reported success, the former owner neither serves nor writes again.
3. After a reported failure, the former owner's unflushed writes survive.

Take a run in which the owner has an unflushed write and is cut off. By 1 the takeover succeeds. Let M be the last message that the client receives before it reports that.
In a second run, everything is the same, but the client is cut off for good just before M arrives, and reports a failure at its timeout. In the first run,
cut it off just after M. The owner, the new holder, the controllers and storage receive the same messages in both runs, so they act alike. By 2 the owner never
serves or stores the write in the first run, and therefore not in the second. Only its memory has the write, which contradicts 3.

Another commit point thus only moves the interval. A flush by the owner when it sees the fence would not close it either: the owner may be cut off, or have more
dirty data than it can write during its lease. To move a live owner's disk without a loss, use `disk transfer`, or `disk detach` without `--takeover`.

**Tests.** `FailedTakeoverTest.OwnerSurvivesTakeoverWhoseCommandExpiresDuringTheLeaseWait` and `DataLogOutageTest` cover the narrowing.
`FailedTakeoverTest.OwnerSurvivesTakeoverThatCrashesBeforeItsDataLogsStart` is the expected failure.

**Since replaced or removed:** `FailedTakeoverTest.OwnerSurvivesTakeoverWhoseCommandExpiresDuringTheLeaseWait`, `FailedTakeoverTest.OwnerSurvivesTakeoverThatCrashesBeforeItsDataLogsStart`. See [the index](../../README.md#tests-that-no-longer-exist).
