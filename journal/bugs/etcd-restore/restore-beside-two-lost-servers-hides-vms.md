# After a restore beside two lost servers, `storage recover` missed the newer VMs

**Found by** an independent test of the operator's tools, model-run, in random runs.

**How it showed.** VMs and disks that the backup lacked appeared only after the runbook's last step, `storage delete`, and then had no quorum.

**Cause.** No record was rebuilt while two servers did not list their logs, even if they were declared lost.

**Fix.** Records are rebuilt if every absent server is declared lost, and `storage recover` does that first. The inventory stays incomplete until those
servers are deleted, because they may return: `image delete` and the release of retained data still wait.

**Cost.** With an incomplete inventory, `storage recover` starts up to 1 minute later.

**Test.** `LostServersRestoreTest`, with a stopped and a running VM.
