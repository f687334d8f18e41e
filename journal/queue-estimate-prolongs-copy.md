# A flapping admission could prolong a memory copy without limit

**Found by** an independent test of the admission, model-run. Script: `queue_estimate_prolongs_copy.py`.

**How it showed.** A guest with 1 MiB of queued writes, in a QEMU process of an earlier release, was migrated with `--bandwidth 5M`. Its
estimate varied around the budget, and the copy took 110 to 170 s instead of 33 s.

**Causes.** Each check that passed restarted the timeout, so nothing limited how long the copy was paused. The queue was slow only because
of the bandwidth limit's throttle, which continued while such a process waited for its queue: it reports the stop only afterwards.
The estimate also counted that throttle for other processes, where it ends at the stop, and so refused guests with hundreds of small writes.

**Fix.** Paused time accumulates, and each second of copying offsets 10 s of it. The throttle is suspended while such a process does not
answer. Throttled writes count with their own latency and their time in the final flush, whose rate is the highest that writeback has reached in
this migration, lowered by any later rise in latency. The script's migration then took 37 s, with a pause of 60 ms.

**Failed attempt.** The limit on paused time alone left the copy paused for 70 to 80% of the time. A stricter one would have refused the guest.

**Not changed.** A copy still waits while the admission fails for another reason, such as an outage of storage, because QEMU may stop the guest
at any time. It is refused if it waits for over 91% of the time, so outages that are each shorter than the converge timeout can make it take up to
11 times as long, plus that timeout. That is an accepted cost, and the fix does not remove it. The pause promise says that a migration on unhealthy
storage is delayed or refused, and [the outcomes](../docs/handoff.md#outcomes) promise a refusal only after a whole converge timeout without an
admission. No promise limits the total duration.

An expected-failure test had demanded that a copy with such outages be prolonged by at most the converge timeout. That limit was removed, not met:
it needs either a refusal of a copy that advances, or a copy that runs while a stop would abort.

**Tests.** `BandwidthLimitTest.ThrottledQueue*`, `FlappingAdmissionTest.*`
