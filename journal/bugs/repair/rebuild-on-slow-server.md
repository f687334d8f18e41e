# A rebuild on a slow server could start over for as long as the load lasted

**Found by** the [fifth promise check](../../decisions/promise-check.md#the-fifth-check), which skipped its wipes afterwards. Its causes were reproduced in the simulation.

**Causes.** A log that is written faster than the server copies took 16 passes, 14 of them without credit, and none shorter than the one before. And transfers without credit
kept the backlog above its limit, so the server granted nothing. A learner then waited for more than 30 s, its export expired, and the replacement deleted its copy. Beside such transfers, the engine also wrote only one
bulk operation in four batches, fewer than arrived, so a page timed out.

**Fix.** A transfer ends when a second pass without credit is not an eighth smaller than the first. A page of a copy or a repair waits at most 5 s for credit, on either server.
Operations without payload share one turn. A rebuild thus takes a bounded number of passes, each of which advances.

**Cost.** Each transfer may add one page in 5 s to a congested device. The new member of such a log lags until the load falls, like every replica on that server.

**Tests.** `BusyRebuildTest.CopyToAServerThatIsSlowerThanTheWriterStopsRepeatingItsPasses` (279 MiB written for 8 MiB before), `.LearnerKeepsItsCopyBesideUrgentTransfers`, and
`.PagesThatStopWaitingForCreditDoNotFillItsQueue`, for the requests that such pages at first left queued.
