# A guest with 512 queued writes was never admitted

**Found by** an independent test of the admission, model-run.

**How it showed.** On healthy storage, 6 of 6 attempts were refused, although the pause took 90 to 145 ms with a longer deadline.

**Cause.** The estimate assumed that saved requests travel at 1 Gbit/s.

**Fix.** The source [measures the link](deep-queue-refused-needlessly.md). On a loaded machine, 8 of 8 attempts completed, in 67 to 337 ms.
With `--bandwidth 8M`, 4 of 6 completed, one was refused for its RAM, and one reached the deadline.

**Test.** `SmallReadTest.QueueThatAFastLinkCarriesInTimeIsSaved`
