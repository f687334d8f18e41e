# A partition of the destination after a revocation reboots the VM

**Found by** a review of the [limits of the revocation](revocation-in-network-outage-reboots-vm.md), model-run. It has no script.

**Symptom.** The destination's `RESUMED` record commits, but the acknowledgements do not reach it by the pause deadline. It accepts the source's revocation and destroys
its copy. It is then partitioned for over 10 s, before its answer or its `SURRENDERED` record arrives. The source destroys the other copy, and the VM restarts without
its unflushed writes, although no host has crashed. That breaks the promise that an aborted handoff leaves the VM running on the source.

**Cause.** The source sees a committed `RESUMED` record and a silent destination. It sees the same if the acknowledgements came just before the revocation, and the guest runs there.

**Open.** No flushed data is lost. No safe fix was found:

| Option | Why not |
|---|---|
| Resume on the source once the destination's run lease has ended | The destination may have run the guest and answered its clients. The source would continue from an older memory. |
| Wait longer for the answer | Any limit leaves the same case, and each second also lengthens the pause when the destination has crashed. Without a limit, the VM would never restart. |
| The destination keeps its copy until the source acknowledges the answer | It still may not run that copy, because the source may have received the answer and resumed. |

**Test.** `RevocationTest.SourceKeepsTheVmIfOnlyTheDestinationIsPartitionedAfterTheRevocation` is the expected failure.
