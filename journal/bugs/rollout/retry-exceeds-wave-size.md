# A retry of many hosts ignored the wave size and the capacity

**Found by** an independent test of drains and rollouts, model-run.

**How it showed.** An outage failed four done hosts. With `--wave-size 1`, one `rollout resume --retry` cordoned, drained and
patched all four at once.

**Cause.** A retry skipped the admission, on the assumption that a failed host has a slot. Any number of done hosts can fail.

**Fix.** `--retry` only sets `RolloutHost.is_retry_requested`. The runner admits each such host when a slot and capacity are free,
cordoned hosts first, and checks the slots again before the command. If cordoned failed hosts fill the slots, it drops the
retries of hosts that are in service, so a bad patch does not spread through retries.

**Cost.** Retries take longer. A runner of an older version ignores the request.

**Test.** `TransitionsTest.RetriesTakeSlotsAndCordonedHostsComeFirst`, `FailedRetryKeepsTheOtherHostsInService`,
`RetryWaitsForCapacityUntilItIsSkippedOrCancelled`
