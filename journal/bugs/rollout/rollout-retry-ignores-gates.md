# A retry drained a host after the end time, or with storage at risk

**Found by** an independent test of drains and rollouts, model-run.

**How it showed.** `rollout resume --retry` moved VMs in both cases.

**Cause.** Only the admission had those checks, and a retry skips it.

**Fix.** `start_drain`, where every drain begins, checks the end time, a pause and storage.

**Cost.** None.

**Test.** `test_a_retry_starts_no_drain_that_a_first_attempt_could_not`
