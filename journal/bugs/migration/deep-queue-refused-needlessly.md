# The admission refused deep queues that fit the pause

**Found by** a model-run comparison with the commit before the [estimate of the queue](small-reads-extend-pause.md), with the guests of
that bug and of [the stalled write queue](stalled-write-queue-delays-abort.md).

**How it showed.** Both guests have about 1,000 queued requests. The writer was not admitted within 60 s, and the reader was refused in
4 of 5 attempts. Without the estimate, each completed 5 of 5, with pauses of 93 to 280 ms.

**Causes.** The estimate assumed that saved requests travel at 1 Gbit/s on any link. It also used the rate of service of the running guest,
whose vCPUs compete with the completions for QEMU's global lock.

**Fix.** If the queue prevents the admission, the source measures the link, and the stop uses the same figure to choose between serving
and saving. A small read counts at most its share of the host's latency, plus QEMU's own time. The writer then completed 5 of 5 in 156 to
262 ms, and the reader 5 of 5 in 126 to 203 ms, on a loaded machine.

**Failed attempt.** The host's latency alone, without QEMU's time, admitted an attempt that aborted.

**Cost.** The method `MeasureLink` is new, and sends up to 19 MiB for each such migration. A destination of an earlier release does not know
it, and its link counts as 1 Gbit/s.

**Tests.** `SmallReadTest.QueueThatAFastLinkCarriesInTimeIsSaved`, `SmallReadTest.QueueIsNotServedIfAFastLinkCarriesItSooner`,
`SmallReadTest.QueueThatIsSlowOnlyWhileTheGuestRunsIsServed`
