# A second `cont` left failed requests unrepeated

**Found by** an independent test of migrations, model-run, by reading the code.

**How it showed.** With plain QEMU 7.2 and 10 and a disk whose reads always fail, a pair of `cont` commands left the guest `running` with a failed
request that QEMU never repeated: after 3 to 38 pairs, in 10 of 10 runs. QEMU 10 lost no request in 5,000 single commands. It was not seen on a cluster.

**Cause.** After an abort, `ensure_guest_runs` and `retry_failed_requests` could both find the guest stopped, and both send `cont`. If a repeated request
fails between the two, QEMU has a stop pending. A `cont` for a running guest discards it (`vm_prepare_start`), and QEMU repeats failed
requests only when it resumes a stopped guest.

**Fix.** The host sends no `cont` if it has sent one since it queried the run state. The start of a RAM copy follows the same rule.

**Test.** `AbortDuringRetryTest.RequestsThatFailAgainAreRepeated`
