# With long names, a snapshot within the limits left a VM that could not start

**Found by** model-run tests of 0.3.0.

**How it showed.** With server and zone names of 63 characters, the 59th snapshot of a VM with 16 disks was recorded, and no host could be told.

**Cause.** The limit of 8,192 logs assumed 250 bytes for each. A log repeats the name, address and zone of up to six servers, so the layout passed the 4 MiB of a message.

**Fix.** `wire::kMaxGroupLayoutSize` derives the worst case, 23.5 MiB, from the limits, and a static assertion compares it with the message limit, which is now 32 MiB.
A table of servers in each layout would be smaller, but every stored record and every older peer has the present form.

**Cost.** A peer can make a daemon allocate 64 MiB for one frame, instead of 36. A host of 0.3.0 still closes the connection at a message above 4 MiB.

**Tests.** `GroupLayoutSizeTest.TheLargestLayoutFitsInAMessage`
