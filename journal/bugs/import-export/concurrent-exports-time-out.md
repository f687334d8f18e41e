# Concurrent exports over a slow link all failed

**Found by** an independent test of imports and exports, model-run.

**How it showed.** 24 exports through a link of 12 MiB/s all ended with a timeout of a read.

**Cause.** Each export had 16 MiB in flight, and the timeout included the time behind the other exports' reads.

**Fix.** All exports share the 16 reads that one had, and a read's timeout starts when it is admitted.

**Rejected or failed.** With 32 shared reads, three of nine exports still timed out at 4 MiB/s.

**Cost.** The export of an unavailable disk can delay the others for 30 s.

**Test.** `test_concurrent_exports_share_a_slow_link`
