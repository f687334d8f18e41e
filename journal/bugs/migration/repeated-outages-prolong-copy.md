# Repeated outages prolong a memory copy

**Found by** the simulation that was written for [a flapping admission](queue-estimate-prolongs-copy.md), model-run.

**How it shows.** A destination reaches storage for 1 s in every 8 s. A copy of 20 s has not ended after 80 s, although the converge timeout is 30 s.
The guest keeps running, and its pause is short.

**Cause.** The copy waits while the admission fails, because QEMU may stop the guest at any time. It was refused only if it waited for over 91% of
the time, so it could take up to 11 times as long, plus the converge timeout.

**Options.** Storage is reachable for only 10 of those 80 s. To complete in time, the copy would have to run during the outages, and
could then stop the guest for an attempt that must abort. The first fix instead let each second of copying offset 10 s of waiting, to spare a
migration that advances. That left the guest throttled, and its slot of the drain taken, for a time that no option bounded.

**Fix.** The waits add up, and the migration is refused when their sum reaches the converge timeout. A copy is prolonged by at most that timeout.

**Cost.** A copy of an hour is also refused after 30 s of scattered waits. It needs a longer `--converge-timeout`.

**Tests.** `FlappingAdmissionTest.MemoryCopyIsProlongedByAtMostTheConvergeTimeout` expected a completion within 1 s of the outages' end, which is
not possible. It now expects the refusal, without a pause, within the copy's own time plus the timeout.
`MemoryCopyOutlastsOutagesWhoseSumIsBelowTheConvergeTimeout` shows that shorter waits still end in a completion.
