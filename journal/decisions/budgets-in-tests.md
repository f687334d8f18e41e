# Tests cross the budgets

## Problem

[A stale read](../bugs/cache/full-layer-maps-return-stale-data.md) survived because only one test reached the layer maps' budget, with reads of single blocks.
Other budgets might have no test at all.

## Method

A temporary build logged the first crossing of 20 limits in each process. It ran `cache_test`, `nbd_test` and 182 seeds of the random simulation.
The other rows come from reading the tests. Limits of concurrency, of input and of the length of a listing are omitted, and so are the storage engine's thresholds.

## Options

A `Threshold` puts a limit under every fault of the random runs, but also shrinks it in all tests on real processes, some of which count warmed blocks or catch-ups.
It is therefore used only where a small value changes nothing but the number of steps or of lookups. The other limits got a directed test at their default value.

## Limits

| Limit | Reached before by | Now also |
|---|---|---|
| Entries of the layer maps (`kMinLayerEntryCount`, `kMapEntriesPerBlock`) | `LayerTest` | `Threshold`; random runs erase maps and stop background loads |
| Addresses of the base layer before a sweep | `LayerTest` | `Threshold`; random runs |
| Cached blocks under one zero record | Nothing | `Threshold`; random runs |
| Blocks freed in one step after a close | Not determined | `Threshold` |
| Entries of an overlay's allocation map | Nothing | `CacheBudgetTest` |
| Entries in one pass of a block status | Nothing | `CacheBudgetTest` |
| Used ranges of the base in one generation | Nothing | `CacheBudgetTest` |
| Size of one offer of base blocks | Nothing | `CacheBudgetTest` |
| Zero descriptors | Nothing | `CacheBudgetTest` |
| Group records of a host | `GroupLimitsTest` | |
| Cache capacity, dirty bytes, reinsertions in an eviction, recent writes | `cache_test`; the first two also by random runs | |
| Blocks to warm | `cache_test` and random runs, but only below its ceiling of 256 MiB | |
| Retained records of a log; changed ranges; backlog of discards; hedged reads | `Threshold` or `replication_simulation_test` | |
| Retained records of a host | Not by random runs | `RetentionBudgetTest` |
| Unacknowledged lease changes; staged payloads | `LeaseTableTest`, `StagedPayloadTest` | |
| NBD requests, bytes and connections | `nbd_test` | |
| Descriptors in an NBD reply | Nothing | `NbdClientTest` |
| A host's migration outcomes | Random runs | |
| Finished commands; events of VMs | `CommandRecordTest`, `VmEventStoreTest` | |
| Finished migrations | `test_host_failures.py` | `HistoryLimitTest` |
| Finished drains; audit events | Not by random runs | `HistoryLimitTest` |

None of the new crossings found a defect.

## Not crossed

No test is known to reach these: dropped leases of a shard (16,384), lease holders of a server (262,144), groups and periods of a host's I/O waits (1,024 and 32),
archived consoles (256), chunks of load samples (1,440), and queued batches before the audit log skips an event (10,000).
