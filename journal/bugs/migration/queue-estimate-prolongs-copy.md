# A flapping admission could prolong a memory copy without limit

**Found by** an independent test of the admission, model-run.

**How it showed.** A guest with 1 MiB of queued writes, in a QEMU process of an earlier release, was migrated with `--bandwidth 5M`. Its
estimate varied around the budget, and the copy took 110 to 170 s instead of 33 s.

**Causes.** Each check that passed restarted the timeout, so nothing limited how long the copy was paused. The queue was slow only because
of the bandwidth limit's throttle, which continued while such a process waited for its queue: it reports the stop only afterwards.
The estimate also counted that throttle for other processes, where it ends at the stop, and so refused guests with hundreds of small writes.

**Fix.** Paused time accumulates, and each second of copying offsets 10 s of it. The throttle is suspended while such a process does not
answer. Throttled writes count with their own latency and their time in the final flush, whose rate is the highest that writeback has reached in
this migration, lowered by any later rise in latency. The script's migration then took 37 s, with a pause of 60 ms.

**Failed attempt.** The limit on paused time alone left the copy paused for 70 to 80% of the time. A stricter one would have refused the guest.

**Still open.** [Repeated outages prolong a copy](repeated-outages-prolong-copy.md).

**Tests.** `BandwidthLimitTest.ThrottledQueue*`, `FlappingAdmissionTest.MemoryCopyThatIsAlmostAlwaysPausedIsRefused`
