# Full servers

**Problem.** A disk got `ENOSPC` at half of the pool's capacity, because each shard had a fixed share. A full server also held its
hosts' whole dirty limit, and `vm delete` dropped acknowledged writes to get out of that state.

**Shared space.** Shards now add their used bytes to atomic sums, and all apply the same thresholds to the device's free space. That
alone is not enough: the garbage can be in an idle shard while another needs the space. Each shard therefore publishes whether it
has anything to collect and how far its pass is, and all appends are throttled against one floor. The collecting shard's appends wake
first and would take all new space, so an append that has waited 20 ms gets an eighth of the reserve as slack.
Polling the free space in every shard was simpler, but broke the rule that an idle engine has no timer. Only a shard with
garbage or released files polls.

**Full means that nothing can be collected.** The first run of `scenarios/aged-pool.toml` failed 8 guest writes with the pool 63%
live. The server's log had no trace of it; the suspected cause is that it reported being full whenever its free space dipped below
two reserves, even in the middle of a pass. Appends now wait in that case.

**Sizes of logs.** Placement by bytes needs them. RocksDB's approximate size of a key range is off by up to a factor of 9 between
sequential and 4 KiB extents, and a scan at each start would read up to 650 GB. Checkpoints now keep a count for each map. An older
index is counted once from a snapshot, and the difference to that snapshot's stored counts is added later, so writes continue meanwhile.

A rebalance with one load figure (bytes plus a weight for each replica) gave 48, 48, 32 and 64 MiB where 48 each was possible:
empty logs outweighed the data. It now balances the large logs by bytes first, and the small ones afterwards.

**Dirty limit.** Refusing a blocked disk's writes early does not help, because a fast writer is already at the limit when its server
fills. A fixed share of a reserve for each disk fails when disks are attached one after another: the shares of 1, 2, 3... disks add up
to more than the reserve. A disk may therefore hold an equal share of what is *left* of the reserve.

**Not chosen: writing past a full replica.** Two servers are a quorum, but the third could never catch up, and the loss of
redundancy would last as long as the server is full.

## Records in flight when a server fills

A capacity test hung in a flush. The host had checked for space, and the server then refused records that were already in flight.
A log cannot skip a record, so the host resent them forever. `--discard-unflushed` waited for the same records.

A task that waits for a record older than 500 ms now checks for space again, and fails with `ENOSPC`. The record stays in flight, so
nothing is lost. After a discard, the host gives up the detachment record after 5 s, and the next owner recovers the logs as after
a crash. Writing that record over undrained logs was rejected, because a detachment states that the logs are drained.

A guest's discard still waits behind the refused record. Reserving space with the credit might remove both the wait and the second
check, and has not been tried.

## A reserve of one record

With shrunk thresholds, a pool of 64 MiB returned `ENOSPC` after 45 or 48 MiB in 2 of 6 runs, and after 57 MiB in the others. Segments of
512 KiB had made the reserve 1.3 MiB, so one record of 1 MiB and the unused end of a segment passed from the throttled level to the full one.
The reserve now has room for four records, as it always had with default segments: 51 to 54 MiB in 7 runs.

A test expected all three servers to report that they are full. Their garbage differs by a few MiB, and the host stops at the first full one, so
the test was wrong. It now requires that each server is full or holds the flushed data, and that at least one is reported full, with the disk.
