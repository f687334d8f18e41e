# A partition of the destination after a revocation reboots the VM

**Found by** a review of the [limits of the revocation](../migration/revocation-in-network-outage-reboots-vm.md), model-run.

**Symptom.** The destination's `RESUMED` record commits, but the acknowledgements do not reach it by the pause deadline. It accepts the source's revocation and destroys
its copy. It is then partitioned for over 10 s, before its answer or its `SURRENDERED` record arrives. The source destroys the other copy, and the VM restarts without
its unflushed writes, although no host has crashed. That breaks the promise that an aborted handoff leaves the VM running on the source.

**Cause.** The source cannot tell these executions apart. In each, it receives the answer "not resumed", then nothing from the destination, and storage shows `RESUMED` as committed.

| Execution | The source must |
|---|---|
| The revocation arrives first, and the destination destroys its copy. | Resume. It has the only copy. |
| The acknowledgements arrive first, and the destination runs the guest until its run lease ends. | Not resume. The guest may have answered clients from a newer memory. |

Only the destination knows which message came first. It may also have crashed, so the source cannot wait for it without a limit.

**No fix.** No flushed data is lost. The VM restarts, as it does if the same partition begins just after the resume.

| Attempt or option | Result |
|---|---|
| Resume on the source when the revocation times out | Built. It keeps the VM in the first execution. In the second, the simulation reports "two copies resumed the same saved state". |
| Wait longer, or let the destination repeat `SURRENDERED` for longer than 300 ms | A longer partition leaves the same case. A longer wait also lengthens the pause when the destination has crashed. |
| The destination keeps its copy until the source acknowledges the answer | It still may not run that copy, because the source may have received the answer and resumed. |

**Test.** The argument was checked again, and holds: the case is in the [fault model](../../../docs/concepts/fault-model.md#cases-without-a-fix), which names the tests of both executions.
