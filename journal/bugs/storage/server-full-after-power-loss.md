# A restarted server reported that it was full at 68% live

**Found by** model-run tests of 0.3.0, twice after a power loss. An independent test, model-run, then showed that a crash of one server's process suffices.

**How it showed.** For under a second after the restart, responses had `is_full`, and guests' flushes failed with `ENOSPC`.

**Cause.** A recovery counts every segment file below the head as used, also the released ones. Only the first checkpoint releases them again, and until then
garbage collection knows no victim either. The shards share one count of the space.

**Fix.** The free space is unknown until the garbage collection of every shard has seen a first checkpoint, or a checkpoint has failed for lack of space. That state
already existed for a stalled device: the server is not full, and appends below the threshold wait.

**Cost.** A server that is really full says so only after that checkpoint. `FullPoolAcceptsEverythingExceptDataAndRecoversAfterADelete` waits for it.

**Tests.** `EngineSpaceTest.RestartBesideGarbageIsNeverFull`
