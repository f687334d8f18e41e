# A refused duplicate host took the name at a failover

**Found by** an independent test of the control plane, model-run. The healthy host's VM was
taken over and lost an acknowledged write.

**Cause.** The recorded address was asked only while its host was `up`, and a new leader starts every host as `down`. Any process with the
name could then vouch that a live storage lease was unused.

**Fix.** The recorded address is asked on a new connection in every state. If it is silent, a process at another address must name its
predecessor or wait for the run lease. A host reports its holder incarnations, and vouches only for those leases.

**Rejected.** An identity of the data directory, which a cloned image copies.

**Cost.** A replacement machine with a new address joins up to 60 s after its predecessor's graceful stop, or after an election.

**Test.** In `run_lease_test.cc`: `DuplicateHostStaysRefusedAfterFailovers` and
`DuplicateHostDoesNotVouchForTheStorageLeaseOfAnotherProcess`.
