# A VM that had already panicked blocked a soak

**Found by** a model's reading of the code, during an independent test of drains and rollouts.

**How it showed.** In a unit test, a soaking host whose only VM was panicked received no other, and its soak did not advance.

**Cause.** A VM was offered only to an empty host.

**Fix.** A host that has only panicked, paused or suspended VMs, and has run none, receives one running VM if it fits. It receives
no second one, because the patch may be what halts the guests.

**Cost.** None.

**Test.** `TransitionsTest.HostWhoseOnlyVmHadPanickedReceivesAnother`, `HostThatHaltsItsGuestsReceivesOnlyOneAndFails`
