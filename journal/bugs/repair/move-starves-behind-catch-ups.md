# A decommission never moved a log that had a slow member

**Found by** a model-run test, in which a decommission under load moved nothing for 297 s. It has no script; it was reproduced on real processes and in the simulation.

**How it showed.** A member that stayed was slower than the writer. The move had not started after 10 minutes, although it takes about a second.

**Cause.** One stage works on a log at a time. The waiting stages were resumed by urgency, so each catch-up was followed by another. One catch-up also took minutes.

**Fix.** The stages resume in the order of their requests. While the other two members are current, a catch-up yields to a move within 10 s. Its server continues the transfer.

**Cost.** If the destination is also slower than the writer, the log's writes wait for its last catch-up: up to 21 s in a simulation with two devices of 2 MiB/s.

**Failed attempt.** Yielding only to a move that was already queued: the stage that queues it was waiting too.

**Test.** `RepairOrderTest.DecommissionDoesNotWaitForTheCatchUpsOfARemainingMember`.
