# A full pool could not be freed by a discard

**Found by** an independent test of the storage side, model-run.

**Symptom.** Concurrent flushes filled three servers. Every discard of the disk that held most of the data then failed with `ENOSPC`.

**Cause.** The servers refused a data record in flight, and a log cannot skip a record, so no replica received the discard behind it.

**Fix.** The owner reacquires. A new epoch now withdraws the uncommitted records of the previous one, and appends them again behind its start and
behind a copy of each discard among them. No replica has applied those records, and the originals keep their order, so the cache sees only a delay.
A full replica also acknowledges and applies all earlier records before it gets more data, because its refusal used to discard those acknowledgements.

Two independent tests of this fix, model-run, found more:

- The originals stay in the writeback window, so 60 small discards filled it. Behind refused data, a log now takes
  16,384 records. If that many discards free too little, further ones fail with `ENOSPC`.
- The reacquisition waited for an epoch start that a lagging full replica could not accept, and reads waited with it. An owner
  that knows the end of a log now serves without that commit, as a handoff's destination does.

Before, any reacquisition on a full pool also hung, because its epoch start waited behind the refused records.

**Cost.** One reacquisition, which is a few round trips. A discard with FUA can fail with `ENOSPC` until the space is reclaimed, and must be repeated.

**Test.** `RefusedRecordTest`, `LaggingFullServerTest`, `FullPoolTest`, `WritebackTest.DiscardIsAppendedBehindAFullWindowOfRefusedRecords`, and the guard `uncommitted_withdrawal` of `specs/log.pml`.
