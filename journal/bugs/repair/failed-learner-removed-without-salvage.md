# A learner whose copy failed was removed with the last intact copy of a block

**Found by** a review of the [fix for learners](learner-with-last-intact-copy-deleted.md), model-run, and reproduced in the simulation.

**How it showed.** During a rebuild, a block that the learner had copied became corrupt on both remaining members, and `cluster status` said so. The learner then filled up or was partitioned from them. It was removed, and the block stayed `EIO`.

**Cause.** The removal after a failed copy bypassed the salvage that precedes every other removal.

**Fix.** The members that report damage first copy what they lack from the learner. If that fails, the learner stays, and a later repair reuses it or repeats the salvage.

**Cost.** While a log is damaged, a failed learner keeps its space until each damaged member has read its whole replica. A corrupt block that no member has reported is still not salvaged. That breaks no promise: it takes unnoticed corruption of one block on every member, and the manual promises a salvage only of lost extents and reported damage.

**Test.** `FailedLearnerTest`
