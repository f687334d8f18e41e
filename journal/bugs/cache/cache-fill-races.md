# Keeping stale fills out of the cache

## Problem

A storage read can return after its range was written, committed and evicted, or after a delta changed it.
Sector masks protect only blocks that are still cached.

## Options

| Option | Assessment |
|---|---|
| Pin placeholder blocks during each fill | Not built: a read could block on memory, and it does not cover the allocation map. |
| Stamp fills with a log position and retain deltas | Not built: it needs a history as old as the oldest fill. |
| Each fill in flight records which of its parts became outdated | Built. The state is bounded by the fills in flight, and a block needs no version. |

A reader copies from the fill's result, so it completes even if nothing can be cached. It joins an earlier fill
only for a range that is not outdated. A read that spans a delta restarts as a whole, because it may already
have copied a changed block from the cache while it waited for another.

Discards are appended at once instead of being cached as dirty ranges. The log then orders them against writes,
and a flush needs no rule for a write that a later discard superseded. The cost is one record for each discard.

A delta can include a commit that the cache has not processed yet. The allocation map that is sent with it
therefore omits the ranges of records in flight.

## Evidence

The model test (three guests, two shards, caches from 64 KiB, random latencies, lost deltas, aborts) passed 1,000
seeds, which is 24,000 handoff attempts. Each of these rules was removed in turn:

| Removed rule | First failing seed |
|---|---|
| A commit marks overlapping fills as outdated | 1 |
| A new fill excludes uncommitted discards | 3 |
| A delta discards overlapping fills | 1 |
| The sent map omits records in flight | 1 |
