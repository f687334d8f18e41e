# A rollout missed daemons on an address that was configured late

**Found by** an independent test of rollouts, model-run.

**Symptom.** Two machines whose storage servers shared a quorum were rebooted together, and guests stalled.

**Cause.** `handoff-host` listed its machine's addresses once, at its start. The servers listened on an interface that came up later.

**Fix.** The host lists them every second, on a worker thread.

**Cost.** That call. A host of an earlier release still reports the addresses of its start.

**Test.** `test_a_host_reports_an_address_that_its_machine_got_after_the_start`.
