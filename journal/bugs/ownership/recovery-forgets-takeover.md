# A forced recovery gave a deposed owner its lease back

**Found by** a review of the fix for [a replaced guest that resumed](recovery-resumes-replaced-guest.md), model-run, and shown in the simulation.

**How it showed.** A host was frozen during a takeover. The ownership log then lost the two replicas that knew of it, etcd was restored to before it, and the
operator ran `storage recover`. The recovered log accepted the host's epoch again, so it could renew its lease and serve a cache that predated its successor, until
its next request to a data log.

**Cause.** The recovered log promised only the epoch in etcd. No replica rejected the host, so it never probed its idle data logs.

**Fix.** The recovery of an ownership log also promises the highest epoch that has a record on any answering replica of the group's data logs.

**Cost.** One round of probes for each recovered ownership log.

**Test.** `ForgottenTakeoverTest`.
