# A snapshot that included the boot record lost a flushed write

**Found by** an independent test of the storage side, model-run (`rollback_with_boot_record.py`).

**Symptom.** One server was down during a flush, one was restored with its `/dev/shm` record, and the third was frozen during the takeover.
The new owner read the older version, and the third server's intact copy was later overwritten.

**Cause.** The boot record was the only evidence against a rollback, and a snapshot could include it.

**Fix, in part.** The record now contains its own `ctime`, which the kernel sets and no copy can have. A restored file vouches for nothing, so the
replicas are unconfirmed and the takeover waits for the third. That covers every snapshot of files, and the script.

A replica that returns with committed writes that a later epoch lacks now saves them in `lost-writes` files before it is emptied, and logs their path.
The alert `HandoffReplicaDiverged` already fired in that case.

**Still open.** A snapshot of a machine's memory includes the kernel's metadata. The two voters then look exactly like healthy ones beside a dead third,
and everybody who saw the write is dead or frozen. Writes whose commit the third replica had not yet learned, which takes up to 30 ms after a flush,
are not saved either, because they look like any uncommitted tail. These were considered and not built:

| Evidence | Why not |
|---|---|
| Waiting for the third member after any restart or absence of a voter | Every process restart beside a failed server would block takeovers and attaches. |
| A jump of the server's wall clock | The clock may be corrected only after the takeover, and an ordinary step would block logs in the same way. |
| The hypervisor's VM generation ID | It is specific to the platform, and could not be tested here. |

**Cost.** The files occupy the size of the lost writes until the operator deletes them, also after a forced recovery. A forked replica does not catch up
while they cannot be written.

**Test.** `RestoredBootRecordTest` and `LostWritesTest`.
`RebootedReplicaTest.TakeoverAfterTheRollbackOfAMachineWithItsMemoryKeepsAFlushedWrite` is the expected failure.
