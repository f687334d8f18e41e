# Concurrent misses read a base-image block twice

**Found by** a model-run review of the cache, and reproduced in a unit test.

**How it showed.** A read of blocks 8 to 13 fetched blocks 10 and 11 again while another disk was fetching them. The data was right.

**Cause.** A miss joined only a fill that contained its first byte.

**Fix.** A new fill ends where the next one in flight starts.

**Test.** `CacheReadTest.BaseMissJoinsAFillInTheMiddleOfItsRange`
