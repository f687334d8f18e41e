# A takeover that could not finish ended a live owner

**Found by** an independent test of the storage side, model-run.

**Symptom.** One server was down, and a full one lagged. `disk attach --takeover` timed out after 15 s, but the owner had closed its export
and would have lost its unflushed writes. The disk had no owner until the server returned.

**Cause.** The ownership record needs no space, so it committed and ended the owner. The epoch start of the data log needed the full server to catch up.

**Fix.** While the owner has its lease, a forced takeover fences nothing until each data log has a quorum that has the committed records
and need not store others on a full server. After 5 s it is refused with that reason.

**Failed attempt.** Testing only `is_full`: in the simulation, a server whose catch-up had stopped for lack of space did not report itself as full.

**Cost.** Beside an absent and a lagging server, the takeover of a live owner must be repeated after the catch-up. That of an owner that has just died
waits for its lease before the fence instead of after it, and may have to be repeated if the command expires meanwhile.
The record must precede the data logs, so a storage failure between the last check and the epoch start [still ends the owner](unfinished-takeover-ends-owner.md).

**Test.** `CleanRestartTest.TakeoverThatCannotStartItsEpochKeepsTheOwner`.
