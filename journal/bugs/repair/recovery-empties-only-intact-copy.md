# A forced recovery emptied the only intact copy of a sector

**Found by** a review of the [fix for corrupt copies](corrupt-copies-vote-for-lost-branch.md), model-run, and reproduced in the simulation.

**Symptom.** The recovery's source had a lost extent. A replica that the recovery copied anew had that sector intact, as unverified data of version 0.1. No copy remained.

**Cause.** Such a copy may be a lost branch's write, so the salvage skips it. A catch-up then saves it in a file, but the recovery did not.

**Fix.** The salvage returns the ranges that it has skipped, and the replica saves them in `intact-copies` files before it is emptied. The sector still reads as `EIO`.

**Cost.** The recovery fails while those files cannot be written. Both servers and the controller must be upgraded.

**Test.** `LegacyDataTest.ForcedRecoverySavesTheOnlyIntactCopyThatItCannotIdentify`.
