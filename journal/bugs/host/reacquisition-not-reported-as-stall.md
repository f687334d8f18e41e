# A VM that waited for a reacquisition was shown as running

**Found by** a model-run review of the code, and reproduced in the simulation.

**How it showed.** After an aborted handoff on servers whose devices had stalled, the guest's requests waited, but its host reported no stall.

**Cause.** The host reported a stall only without a reachable quorum, or as an owner without a lease.

**Fix.** A reacquisition that has lasted 5 s is a stall too.

**Test.** `PauseTest.VmIsStalledWhileItsHostCannotReacquireAfterAnAbort`
