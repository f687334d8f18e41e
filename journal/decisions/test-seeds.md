# Tests that hold on any seed

**Problem.** Seven environment variables and `--gtest_shuffle` selected seeds, and most simulated tests had the seed 1 built in.

**Decision.** `HANDOFF_SEED` selects all of them. A test with several runs takes the block of seeds that belongs to that value, so two values never
repeat a run. A first seed and a count were rejected: one count does not suit tests whose runs take 1 ms and 3 s. CI uses another seed under
AddressSanitizer, which costs nothing, and three more for the simulated bounds. Test names no longer contain a seed, because CTest caches its filters,
and a filter without a match passes.

## What about 20 other seeds found

| Test | Seeds that failed | Cause | Change |
|---|---|---|---|
| `DeviceChangeTest` | 1 | After a device's fixed cost fell, its median needed three probes, 32 batches apart. Urgent commits took 12.8 ms against a limit of 10.9. | **The system:** a much lower sample is confirmed after one batch. |
| `FleetFaultTest` | 1 | See below. | The fault schedule |
| `ForwardingTest`, automatic route | 1 | It required forced forwarding to be over 5% slower, to show that its bound detects it. | It counts the forwarded bytes. The bound stays. |
| Two `LargePoolAdmissionTest`s, one `DegradedStorageTest` | 3, 6 | They assumed a placement. | They create VMs until one has it. |
| `GuestTest`, overload | 11 | The backlog is 15/16 s to 1 s by design, and the test expected 0.95 to 1.05 s. | 0.93 to 1.01 s |
| `GuestTest`, aborted pause | 1 | The probe drew the block of the write in flight. | That write ends earlier. |
| `EngineModelTest`, defragmentation | 2 | A fixed number of crashes missed a path. | It continues until every path is covered. |
| `DefragmenterTest`, free space | 4 | Nothing was rewritten, and the read cost met its limit. We infer that garbage collection had sorted the data. | A rewrite is required only if the disk is still fragmented. |

`SlowReplicaTest` failed on none.

## A wrong read outside the fault model

Fault seed 174 rolled a server back without a witness. Before any reinstatement, the next fault froze the only other server with the last writes, for longer than that
fleet's `storage_down_timeout` of 6 s. The server counted as lost, and a takeover read an older version. That is the first case of
[what is not detected](../../docs/concepts/quarantine.md#what-is-not-detected). The schedule already excluded it during the rollback, but not just after it. With a short timeout, the next fault
now waits up to 8 s for the reinstatement. With the default of 10 minutes, faults follow at once, as before.
