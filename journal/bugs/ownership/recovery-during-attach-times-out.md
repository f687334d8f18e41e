# A forced recovery during an attach makes the attach time out

**Found by** a reading of the acquisition code, model-run, and reproduced in a simulation.

**How it shows.** A log is recovered while a takeover waits for the end of the owner's lease. The takeover fails after 30 s. A second one succeeds, and reads the flushed data.

**Cause.** The election chose its epoch before the recovery raised the log's minimum epoch. No record is sent below that minimum, so the epoch never starts. Only an owner moves to a higher epoch.

**Fix.** The acquisition fails as soon as it learns the minimum, and repeats its election as a takeover whose `max_owner_epoch` is the epoch that it had won. That
tells its own record from a competitor's, whose epoch is above the minimum. Reacquiring as an owner does would skip the lease wait, which is wrong if the recovery has
erased the fence: the old owner's lease may have been renewed since.

**Test.** `MinEpochTest.TakeoverCompletesAfterARecoveryThatFollowsItsFence` and `AttachCompletesAfterARecoveryThatFollowsItsElection`.
