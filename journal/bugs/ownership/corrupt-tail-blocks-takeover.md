# A corrupt last write beside rebooted replicas blocks a takeover

**Found by** a seed of `fault_simulation`.

**How it showed.** A host lost power when one server had its last write. A sector of that record became corrupt, and the other two servers rebooted.
Every takeover timed out.

**Cause.** A recovery leaves out a corrupt tail only if the other replicas are a trusted quorum. Rebooted ones are not, and their reinstatement
needs a copy of that tail, which is refused.

**No fix.** The three servers have the same files in these executions, and the only other witness, the host, has lost its memory:

| Execution | A read of that sector must |
|---|---|
| The write reached only the first server, and the other two rebooted. | Return the older data, which is flushed and intact. |
| The second server acknowledged the write too, and its reboot was a rollback. | Not return the older data. |

No answer is right in both, so the takeover waits for an operator.

| Attempt | Result |
|---|---|
| Adopt the record with its lost sectors | Built. If the write was never acknowledged, one corrupt sector turns intact, flushed data into `EIO`, which the simulation reports as a violation. |
| Drop the record | After a rollback, a flushed write would be read as older data without a report. |

An operator can stop the server with the corrupt record, declare it lost, and run `storage recover`. That loses nothing unless a server was rolled back.
On real processes, the disk then had its flushed data, and the server rejoined with an identical replica. That run also showed that no message named the
server, so the acquiring host now logs why it cannot recover a log.

**Test.** The argument was checked again, and holds: the case is in the [fault model](../../../docs/concepts/fault-model.md#cases-without-a-fix), which names the tests of both executions.
