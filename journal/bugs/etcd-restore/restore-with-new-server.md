# One empty server locked out a cluster that had lost etcd

**Found by** an independent test of the storage side, model-run.

**How it showed.** Every other node was refused as belonging to another cluster. A server of version 0.1 did the same after the restore of a
backup without an ID.

**Cause.** The first report without a cluster ID made the controller generate one.

**Fix.** It waits for 3 s of reports, three servers, and every recorded server that is not lost. The later generation exposed a second
fault, which two existing tests found: a host could adopt an ID that was not yet in etcd. Hosts now get it only afterwards.

**Cost.** A new cluster has no ID for its first seconds. Three empty servers still generate one if no old server reports within 3 s.

**Tests.** `EmptyServerThatReportsFirst*` and `BackupWithoutAClusterId*` in `storage_restore_test.cc`.
