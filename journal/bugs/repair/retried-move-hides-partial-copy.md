# `storage recover` could leave out a partial copy while its move was being retried

**Found by** `HalfFullLearnerTest`, after a change to the repair had shifted its schedule. It was not run on real processes.

**How it showed.** A log lost its quorum while it was being copied to a server with little space. The recovery chose an empty server in place of that one, depending on when it ran.

**Cause.** Each retry of the move reserves the log's size on the destination. The recovery's check for space added the log to that reservation again.

**Fix.** The check subtracts the reservation of the log's own move.

**Test.** `HalfFullLearnerTest.PlanKeepsItsPartialCopyDuringARetryOfTheMove`.
