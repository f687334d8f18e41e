# No rebuild started while 64 catch-ups ran

**Found by** an independent test of the storage side, model-run.

**How it showed.** None of 82 logs was rebuilt in 34 s.

**Cause.** Every repair entered through the queue in which catch-ups held the slots.

**Fix.** That queue no longer copies. Each server has a catch-up queue of its own.

**Cost.** Up to 64 catch-ups for each server, instead of for the pool.

**Tests.** `RebuildDoesNotWaitForTheCatchUpsOfAnotherServer` in `repair_order_test.cc`.
