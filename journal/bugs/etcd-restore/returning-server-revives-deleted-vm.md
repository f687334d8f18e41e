# A returning server revived a deleted VM

**Found by** an independent test of the repair and restore fixes, model-run.

**How it showed.** A server was deleted, then a VM, and then the server's two former peers. When it started again with its old directory, the VM was back,
held a disk that was in service, and could not be deleted.

**Cause.** The controller had begun to rebuild records from a single replica, and looked for a tombstone only on the members that this stale replica listed.

**Fix.** Unless every listed member has the replica, the rebuild and the scan ask all servers that are up. One tombstone prevents the rebuild, and lets the scan remove the replica.

**Cost.** One probe of each server for such a log. If every server with a tombstone is down or gone, the replica still looks like one that an etcd backup lacks.

**Test.** `ReturningServerTest` in `storage_restore_test.cc`.
