# A snapshot that included the boot record lost a flushed write

**Found by** an independent test of the storage side, model-run.

**Symptom.** One server was down during a flush, one was restored with its `/dev/shm` record, and the third was frozen during the takeover.
The new owner read the older version, and the third server's intact copy was later overwritten.

**Cause.** The boot record was the only evidence against a rollback, and a snapshot could include it.

**Fix, in part.** The record now contains its own `ctime`, which the kernel sets and no copy can have. A restored file vouches for nothing, so the
replicas are unconfirmed and the takeover waits for the third. That covers every snapshot of files, and the script.

A replica that returns with committed writes that a later epoch lacks now saves them in `lost-writes` files before it is emptied, and logs their path.
The alert `HandoffReplicaDiverged` already fired in that case.

**Fix for a snapshot with memory.** The reverted machine's monotonic clock has lost the time since the snapshot. Every shard follows a
[pool time](../../decisions/declared-platform.md) that the controller leads and that hosts pass on with every request. A shard that finds itself more than 1 s
behind becomes unconfirmed, as after a reboot. The probe of a takeover fetches the other voter's time, so its fence arrives with the evidence.

| Evidence | Why not |
|---|---|
| Waiting for the third member after any restart or absence of a voter | Every process restart beside a failed server would block takeovers and attaches. |
| A broken connection or an unknown nonce | In this case everybody who talked to the server after the snapshot has crashed, which also breaks connections without a rollback. |
| Wall clocks | They would have to be synchronized, and one step on a host or a controller would make the whole pool unconfirmed. |
| The hypervisor's VM generation ID | It is specific to the platform, and could not be tested here. |

**Fix for failovers.** A shard used to keep only one clock's reading, and replaced it 3 s into a leader's term, so a bound that arrived later was never compared. It now keeps 16, and reports, probes and fences carry all of them. An independent test also exported the older data before the
reverted server's next report. The controller therefore compares the responses to its own probes, and counts a replica that lags as unconfirmed.

The loss needs a second voter that is confirmed. That one has kept its boot record since before the write, so its readings are evidence from outside the snapshot
that every such quorum contains, whoever else has restarted.

**What clocks left open.** A hypervisor may advance the guest's `CLOCK_BOOTTIME` across the revert. The reverted server A, the second voter C, the controller and the new
owner then have the same state in these executions. In each, C is down at first, and the old owner and the third server B are silent at the end.

| Execution | The takeover must |
|---|---|
| A is frozen for a moment, and nothing is written. | Proceed on A and C, because one failed server is tolerated. |
| In that moment, which lies between two reports, A and B acknowledge a flush, and A is reverted. | Wait for B, which has the only copy. |

A takeover that is safe in the second execution therefore waits in the first too, where only one server has failed.
The same holds if the clock loses less than the tolerance,
or if the two voters share no [clock ID](idle-host-unconfirms-pool.md): one of them has had no answer from a leader since its boot, or 16 clocks have passed. Writes whose commit the third replica had not
yet learned, which takes up to 30 ms after a flush, are not saved either, because they look like any uncommitted tail.

**Cost.** The files occupy the size of the lost writes until the operator deletes them, also after a forced recovery. A forked replica does not catch up
while they cannot be written. A storage machine that is paused with its clock for over 1 s counts as rebooted, as can servers whose clocks drift by over 1%.
Each request and response has 20 more bytes. A fence, a report, its answer and the response to a replica's probe have up to 30 more for each of 16 clocks.

**End.** A [declared platform](../../decisions/declared-platform.md) has replaced the pool time.

**Test.** `RestoredBootRecordTest`, `LostWritesTest`, `VirtualServerTest` and `VirtualPoolTest`. No hypervisor has reverted a real machine in a test.
