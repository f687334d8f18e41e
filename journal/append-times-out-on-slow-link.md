# A record that needed over 4 s on the network never committed

**Found by** a simulation of a detachment with 24 KiB/s to each server, model-run. It has no script.

**Symptom.** The flush made no progress, although the links were busy.

**Cause.** An append timed out 4 s after its start, also while the server was still receiving it, and was then sent again.

**Fix.** Its timeout restarts whenever the connection receives bytes, as that of a read does. A server already sends pongs while it receives a large request.

**Cost.** An append that hangs on a server that answers other requests is repeated after up to 240 s. A silent server's still times out after 4 s.

**Test.** `LogReplicationTest.RecordCommitsOverLinksThatNeedLongerThanTheAppendTimeout`.
