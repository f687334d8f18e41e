# A flapping admission could prolong a memory copy without limit

**Found by** an independent test of the admission, model-run. Script: `queue_estimate_prolongs_copy.py`.

**How it showed.** A guest with 1 MiB of queued writes, in a QEMU process of an earlier release, was migrated with `--bandwidth 5M`. Its
estimate varied around the budget, and the copy took 110 to 170 s instead of 33 s.

**Cause.** The estimate is right: such a process waits for its queue at the throttled rate, and the pauses took 153 to 207 ms. But each
check that passed restarted the timeout, so nothing limited how long the copy was paused.

**Fix.** Paused time accumulates, and each second of copying offsets 10 s of it. A copy that is paused for over 91% of the time is refused.

**Still open.** The script's copy is paused for 70 to 80% of the time, so it is still only delayed, and the script, which allows 100 s,
still fails. A stricter limit would refuse a guest that moves within the bound, and a larger budget during the copy would let
its pause reach the deadline.

**Tests.** `FlappingAdmissionTest.*`, of which `MemoryCopyIsProlongedByAtMostTheConvergeTimeout` is an expected failure.
