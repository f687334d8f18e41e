# The export of a clone whose base image was lost named no cause

**Found by** an independent test of the operator's tools, model-run.

**How it showed.** `disk export` failed with only "a read from storage timed out after 30000 ms".

**Cause.** Only the disk's own logs are probed before an export, because an image can be read from one replica.

**Fix.** After a timeout, the controller probes the logs, and names the first without a quorum, its image or disk, and its absent servers.

**Cost.** The error comes up to 20 s later.

**Test.** `RestoreRunbookTest.ExportOfACloneNamesItsLostBaseImage`
