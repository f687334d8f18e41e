# Queues that could not be saved in time were admitted

**Found by** an independent test of migrations, model-run, by reading the code.

**How it showed.** In the simulation, two guests paused until the deadline and aborted, instead of being refused: one with 1,024 fast reads of 64 KiB
on a link of 1 Gbit/s, and one with 256 slow reads on a link of 200 Mbit/s.

**Causes.** The estimate used the rate of service of large requests, although the stop saves them. The link was measured only for a queue that
prevented the admission, and a measurement could only lower the save time.

**Fix.** The large requests count at least with their save time. The source measures the link once 40 requests may be saved, and the fastest
measurement counts, also if it is slower than 1 Gbit/s. Such a result excludes the round trip and the VM's own writeback.

**Cost.** A migration with such a queue sends 1.9 MiB more, regardless of `--bandwidth`, and waits for that. Other traffic that lengthens all ten
measurements can cause a refusal.

**Tests.** `LargeReadTest.*`, `SmallReadTest.QueueThatASlowLinkCannotCarry*`

**Guests that share a link.** Four guests with 256 reads of 128 KiB each were drained to one host at 1 Gbit/s, in a model-run test. One completed. Three aborted after
260 to 264 ms, and their later attempts were refused without a pause, so the drain ended as `incomplete`. One at a time, the same three were refused, and with
`--pause-deadline 2s` they paused for 458 to 530 ms. The refusals were thus right, presumably because the first guest's reads saturate the destination's link.
No pause reached 300 ms at the default deadline, so nothing was changed.
