# A slow rebalance delayed the rebuild of its log

**Found by** model-run tests of the repair; it has no script.

**How it showed.** With a slow destination, a few replicas of a lost server stayed unrebuilt.

**Cause.** A log runs one repair at a time.

**Fix.** A replacement cancels a less urgent move, whose destination becomes the last choice.

**Cost.** The partial copy may be discarded.

**Tests.** `RebuildCancelsASlowRebalanceOfItsLog` in `repair_order_test.cc`.
