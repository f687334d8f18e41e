# `host delete` reset the version of the host's cordons

**Found by** an independent test of the controller's fixes, model-run.

**How it showed.** A host was deleted and reinstalled. A storage server that had been down then cordoned it again after `host uncordon`, and an etcd restore dropped its cordon.

**Cause.** The new record started at version 0, so the servers' copies and the backup of the old record counted as newer.

**Fix.** The record of a deleted host keeps the version, and the host continues from it.

**Cost.** None. A host that an earlier release deleted still starts at 0.

**Test.** `ReinstalledHostCordonTest`
