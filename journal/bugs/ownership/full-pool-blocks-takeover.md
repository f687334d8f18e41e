# A host crash on a full pool leaves its disks unattachable

**Found by** an independent test of the storage side, model-run.

**How it showed.** `disk attach --takeover` timed out, and an export failed with "has records in doubt", until another disk was deleted. No
data was lost.

**Cause.** A recovery adopts the longest tail. If only the server with the most space has stored it, the two full ones refuse those records,
so the new epoch never commits.

**Fix.** Any fenced quorum suffices for a recovery. It now leaves out the longest tail if the other votes are a trusted quorum of full servers, which
proves that those records never committed. An export leaves it out under the same condition.

**Cost.** None. While one of the full servers is absent or unconfirmed, the records may have committed, and the takeover still needs space for them.

**Tests.** `OneLargerServerTest.TakeoverNeedsNoSpaceForRecordsThatNeverCommitted` and `RefusedTailTest`.
