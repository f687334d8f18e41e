# A forward jump of a host's clock restarted storage shards again and again

**Found by** a review of the [pool time](../../decisions/declared-platform.md), model-run, and reproduced in the simulation.

**Symptom.** After a host's `CLOCK_BOOTTIME` had jumped ahead, shards that it used became unconfirmed after every report.

**Cause.** The host's lower bound stays too high for 100 times the length of the jump, so only a new clock ID ends its effect. The leader takes one when a server stops following its
clock, but a report named the clock as long as any shard followed it.

**Fix.** A report names no clock while an online shard has none.

**Cost.** The jump still makes each shard unconfirmed once. That cannot be avoided safely: a shard that is told of a later time sees the same after a revert of its own machine.

**Test.** `ClockJumpTest`.

**Since replaced or removed:** `ClockJumpTest`. See [the index](../../README.md#tests-that-no-longer-exist).
