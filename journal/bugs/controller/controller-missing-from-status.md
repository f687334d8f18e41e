# A running controller was missing from the status

**Found by** an independent test of the control plane, model-run.

**How it showed.** After a crash and a slow etcd request, the leader served the API but was not listed.

**Cause.** Its registration expected the value of the earlier lease, which expired between two requests.

**Fix.** The registration is unconditional.

**Rejected or failed.** Repeating until the key has the expected value does not work: the earlier registration has the same value.

**Cost.** None.

**Test.** `MetadataTest.AControllerIsListedWheneverItsEarlierRegistrationExpires`
