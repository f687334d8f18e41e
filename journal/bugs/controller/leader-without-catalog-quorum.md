# A leader that could not reach the catalog kept the leadership

**Found by** model-run tests of 0.3.0.

**How it showed.** With the leader cut off from two storage servers, no VM of a crashed host restarted, although the standby reached everything.

**Cause.** The leader renewed its lease in etcd whatever the state of the catalog.

**Fix.** A read-only leader asks the standbys to probe the catalog's log. It resigns if twice in a row one of them reaches a quorum and it does not.

Resigning after a timeout alone was rejected: only the leader that has held the log until its loss can recover it without a confirmation of every record.

**Cost.** One new request between controllers, on the port of the reports.

**Tests.** `CatalogCurrencyTest.LeaderWithoutAQuorumYieldsToAStandbyThatHasOne`, `CatalogCurrencyTest.LeaderStaysIfNoControllerHasAQuorum`
