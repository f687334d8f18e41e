# The runbook had no remedy for a damaged etcd record

**Found by** a model's review of the documented limits.

**How it showed.** One record that cannot be parsed keeps every controller from leading, and the runbook did not say how to continue.

**Cause.** The refusal is intended: without the record of an owner or a membership, a controller could boot a second copy or delete a replica.

**Fix.** The runbook gives two remedies, a backup and an empty etcd. The programs are unchanged.

**Limit.** Records have no checksum, so damage that leaves a valid record with the right key is not detected.

**Tests.** `tests/simulation/controller/damaged_record_test.cc` damages each record in three ways, and applies both remedies.
