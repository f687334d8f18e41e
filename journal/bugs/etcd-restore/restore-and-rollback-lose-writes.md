# An etcd restore and one rollback lost a flushed write

**Found by** model-run tests of 0.3.0.

**How it showed.** A disk was attached and written 2 s before a power loss. etcd was restored, one server was rolled back, and another was slow to return. A new attach succeeded and read the older data.

**Cause.** The leader took the highest position in etcd or on a node for the catalog's end. That holds only if etcd has lost nothing. The restored records then gave the disk's logs an outdated known end.

**Fix.** A leader detects the restore, stores that in etcd's marker, and then needs all three members, two confirmed physical ones, or an operator's consent. See [the decision](../../decisions/consent-to-a-loss.md).

**Cost.** After an etcd restore, a catalog with a dead or quarantined member beside a rebooted or virtual one stays read-only until `declare-lost --accept-data-loss`. An election makes two more calls to etcd.

**Tests.** `RestoredEtcdTest.CatalogWaitsForItsThirdMemberAcrossFailovers`, `RestoredEtcdTest.OneCommandContinuesTheCatalog`, `test_a_restored_etcd_is_recognized_without_any_node`
