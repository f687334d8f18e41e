# A graceful host stop discarded the witnesses of its last flushes

**Found by** an independent test of the storage side, model-run.

**How it showed.** A block was flushed to two servers, and the host was restarted or the disk detached. One server was then lost and the
other rolled back. The next read returned the older block, with a clean `cluster status`.

**Cause.** A host stored its witnesses only every 5 s, and presented them only with its own requests. After a detach, a handoff or a stop it
sends none.

**Fix.** The stop stores the witnesses after the last flush; a failure is only logged. A host also gives its witnesses to the controller,
with the first report after any group has left it and every 5 s, and sends one more report before it exits. Reports were preferred to the
response to a close, because they also cover a handoff, a lost ownership and a new leader.

**Cost.** Every fifth report has about 30 bytes for each storage shard that the host has used. A stop takes up to 1 s longer if no controller answers.

**Test.** `LastWitnessTest` in `tests/simulation/controller/host_restart_test.cc`.
