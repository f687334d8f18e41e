# The aged-pool scenario

**Problem.** Every tested pool was minutes old. The scenario needs 5 million extents in a shard within 40 GB and 15 minutes.

**Aging.** Random overwrites with a mean length of L sectors leave 2 / (L + 1) extents for each sector. With 4 KiB writes that takes
11.5 GB of live data on each server, and with 512-byte writes 15 million requests (both calculated). Passes with falling sizes, of which
the last write every second sector, reach 5.5 million extents with 2.7 GiB and 6.8 million requests.

**What it found.** The first run failed 8 guest writes with the pool 63% live; see [full servers](full-servers.md).

**What it did not find.** With the fix for RocksDB's lost iterator status removed, one run still passed. The index had four table files,
the audit reads across each boundary once, and the bug needs the block before the boundary cached and the one after it not. The
promise check with shrunk thresholds is the test for that bug. Reading in ascending order with gaps should meet the condition more often
without starting readahead, but has not been tried.
