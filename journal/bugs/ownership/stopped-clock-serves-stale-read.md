# A host that was paused with its clock served a stale cache hit

**Found by** an independent test of the storage side, model-run.

**Symptom.** A host was stopped, another took its disk over, and libfaketime subtracted the pause. The first host then answered a read from its cache.

**Cause.** The storage lease ended by `CLOCK_BOOTTIME` alone, which stops in a paused virtual machine.

**Fix, in part.** The wall clock ends the storage lease too. That covers a hypervisor that corrects the guest's wall clock before it continues.
Run leases ignore the wall clock, so a step stops no guest.

**Cost.** After a forward step of more than 2 s, requests wait for the next heartbeat, at most 500 ms.

**What clocks left open.** If all clocks stop, as in the script, the host's state equals that of one that was never paused. Only a message that is sent after
the request has arrived can tell them apart. A prototype made each batch of reads wait for a probe of the ownership log's quorum. These are the
mean latencies of random 4 KiB reads with fio's NBD engine, over loopback, in three alternating runs of 2 s on a loaded 32-core machine:

| Queue depth | Hit | Hit after a round trip | Miss |
|---|---|---|---|
| 1 | 25 to 29 µs | 156 to 217 µs | 216 to 667 µs |
| 32 | 394 to 522 µs | 447 to 570 µs | 1,228 to 1,926 µs |

A single hit would be 6 to 9 times slower, and only 1.4 to 3 times faster than a miss. A real network adds the same round trip to both. Each such hit
would also send three requests to storage, where a miss sends one. That removes the purpose of the cache, so the prototype was dropped.

**End.** Hosts now [declare their platform](../../decisions/declared-platform.md). Only a virtual one pays that round trip, and leases no longer read the wall clock.

**Test.** `VirtualHostTest` and `tests/integration/test_platforms.py`.
