# A host crash on a full pool leaves its disks unattachable

**Found by** an independent test of the storage side, model-run. Script: `full_pool_blocks_takeover.py`.

**How it showed.** `disk attach --takeover` timed out, and an export failed with "has records in doubt", until another disk was deleted. No
data was lost.

**Cause.** A recovery adopts the longest tail. If only the server with the most space has stored it, the two full ones refuse those records,
so the new epoch never commits.

**Fix.** None yet, and none has been tried. Any fenced quorum suffices for a recovery, so it could leave that replica out when the others
are full.

**Cost.** None.

**Test.** `OneLargerServerTest.TakeoverNeedsNoSpaceForRecordsThatNeverCommitted`, an expected failure
