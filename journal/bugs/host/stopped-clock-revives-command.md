# A host that was paused with its clock executed a failed command

[Pending commands](../../decisions/command-outcomes.md) have replaced the fix below, and ended the open part. The tests are `StoppedClockCommandTest`.

**Found by** an independent test of the core, model-run.

**Symptom.** A `disk attach --takeover` failed because its host was paused, as a virtual machine is. That host continued 15 s later and executed the
request in its socket. The healthy owner lost its unflushed writes.

**Cause.** A command expired by `CLOCK_BOOTTIME` alone.

**Fix.** The wall clock expires a command too. The controller's answers name the first report after a silence of the node timeout, and every
older command ends. A forced takeover waits for such an answer after its fence, so it needs no clock. A new leader does not know of the silence, so that
answer also names the opens that no record awaits. A later pause of that
length lets a running owner reacquire; a frozen one ends as in [any takeover that loses its answer](../ownership/unfinished-takeover-ends-owner.md).

**Cost.** A forward step of a host's wall clock can fail a command in progress. A forced takeover, also the one after a crash of the owner's daemon, needs an answer of a controller, and can
take up to 1 s longer if the owner's lease has ended.

**Failed attempts.** At first only a takeover with a lease wait was confirmed. An independent test, model-run, froze the owner too, which then lost
its writes. The wall clock also failed an open after its ownership record, so a step ended both owners; such an open now asks the controller.

**Still open.** If all clocks stop, a start, an attach, a stop, a power button or a migration in the socket runs before the first answer arrives. It loses no data.
The host's state equals that of one that was never paused; only a
confirmation of each command could tell them apart, and a pause directly after that confirmation would have the same effect.

**Test.** `ClockStepTest` and `StoppedClockCommandTest`. `StopExpiresWithoutAnyClock` is the expected failure.

**Since replaced or removed:** `StopExpiresWithoutAnyClock`. See [the index](../../README.md#tests-that-no-longer-exist).
