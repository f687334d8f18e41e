# A corrupt operation list cost a flushed write after `declare-lost`

**Found by** model-run tests of 0.3.0.

**How it showed.** One bit flipped in the operation list of a server's last batch, beside a dead server with the intact write. After `storage declare-lost`, the disk read zeros there.

**Cause.** The engine could not tell which logs the dropped batch had, so none became suspect, and the automatic recovery took the absence of a suspect for the absence of a loss.

**Fix.** That recovery [needs consent](declare-lost-drops-flushed-write.md), and no longer claims that nothing was lost.

Making every replica of the shard suspect was considered and not built. A flip in the header itself would still pass, and a list that an ordinary power loss has torn would
stop the shard's stopped VMs too, because a suspect vote does not count at a known end.

**Cost.** None beyond that consent.

**Tests.** `UnprovenEndTest.DeclarationKeepsAWriteWhoseOperationListIsCorrupt`
