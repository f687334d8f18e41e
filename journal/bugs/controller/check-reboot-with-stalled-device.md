# `check-reboot` approved a reboot beside a stalled device

**Found by** an independent test of the storage side, model-run.

**How it showed.** The check said safe, and flushes hung during the reboot.

**Cause.** Listings and pings are answered from memory.

**Fix.** Every shard of the remaining members must complete a write. It does not raise the durable counter, so it causes no quarantine of an
idle copy.

**Cost.** One new request and one write for each shard; a stalled server delays the check by 5 s. An older server is not tested.

**Tests.** `RebootIsUnsafeWhileAnIdleMemberCannotWrite` in `replica_health_test.cc`.
