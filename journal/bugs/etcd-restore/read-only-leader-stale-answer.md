# A leader answered queries from a restored backup

**Found by** model-run tests of 0.3.0.

**How it showed.** After a restore of etcd, a controller that started before all nodes said `not_found` for an existing disk, and listed a deleted one.

**Cause.** Queries were refused only once a node had shown a later position.

**Fix.** The [detection of a restore](restore-and-rollback-lose-writes.md) also marks the records as outdated. Refusing until a member has answered would instead have ended the queries of every new leader in a storage outage.

**Cost.** After a restore, queries fail until the catalog is replayed or recovered.

**Tests.** `CatalogCurrencyTest.LeaderThatReachesNoNodeAnswersNoQueryFromABackup`, `test_a_restored_etcd_is_recognized_without_any_node`
