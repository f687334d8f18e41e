# Pacing, ordering and finishing repairs

## A replaced member's last intact copy

A block that was corrupt on two members became a lost extent when the third was replaced while down. On its return the controller deleted
that replica, with the only intact copy. Refusing the replacement would leave the whole log with two replicas for the sake of one block. Instead, the new
members copy their lost extents from the old replica before it is removed, only with an equal version and from the same history. A stored flag
spares the scan for a replica that never had a lost extent.

## Windows

A catch-up had one page in flight under credits. It now lists extents first, and fetches several pages under a window for each source. Pages finish
in any order, so the cursor stays at the first unfinished one; `specs/copy.pml` finds a violation without that guard.

| Share of the devices' bandwidth | Credits | Windows |
|---|---|---|
| Rebuild on 8 real servers of 30 MiB/s | 76% | 75%, 74%, 76% |
| The same at 120 MiB/s | Not measured | 65% |
| Simulated rebuild, 8 servers of 3 MiB/s, logs of 1 to 4 MiB | Not measured | 54% to 57% |
| Simulated copy of one log, 400 MiB/s, 2 ms each way | Not measured | 59% |

The windows showed **no gain** where both were measured. They stay because repair and writeback then share one mechanism. The simulated rows began as
tests that expected 70%, never passed, and were removed. In the simulated rebuild the servers finished between 22 and 30 s: 56 of about 74 data logs
are assigned at once, so little remains to even out the load. Selecting the less loaded source has not been tried.

## A rebalance delayed rebuilds

Separate queues were not enough, because a log runs one repair at a time. With a slow rebalance destination, 263 of 269 and 244 of 249 replicas were
rebuilt in 30 s. Cancelling a rebalance move when another member of its log is lost gave 255 of 255 in 11.5 s.

## Two sources

A timeline of each device showed all of them saturated for 8 s of an 11.4 s rebuild. The rest was one server that had been chosen as the source of too
many logs, and so had fallen behind as a destination. Each page now comes from the source whose window admits it first.

| 3.4 GiB lost, 8 servers of 120 MiB/s | Share |
|---|---|
| One source, shared machine | 69%, 72% |
| Two sources, shared machine | 83% |
| With the varied replica sets below, idle machine, and the fullest server lost | 91%, 86% |

A log still has one destination, which it keeps 95% busy. Only smaller logs would change that.

## Fixed replica sets

A simulation test of the rebuild order began to fail, and its log showed that all but 6 of 761 moves had gone to three of five servers. A disk adds two replicas to each of its
servers, and the random term of placement spanned one, so disks that were created in sequence alternated between two fixed sets. The term now spans six replicas.

## The flush of 250 ms

A host pinged an unreachable server with a backoff of up to 250 ms, and so noticed its return that late. A benchmark with a random outage, and with the missed
write in a range of 65,536 extents, also showed that the source scanned that range once for the listing and again for the data.

| 3 million extents, shared machine | Median of 10 | Maximum |
|---|---|---|
| Before | 249 ms | 857 ms |
| Backoff of at most 40 ms, and one scan; not measured apart | 66 ms | 98 ms |

Polling only while a quorum needs the server would take a timer for each log of a dead server, instead of one for each shard.
