# The upgrade overwrote a flushed write with a lost branch

**Found by** an independent test of the known issues, model-run.

**Symptom.** A rollback under version 0.1 left one replica with a lost write at a higher sequence. The verification after the upgrade copied it
over the latest flushed write on the other two, and the status was clean.

**Cause.** The comparison ranked versions by sequence alone, and let one replica override two. Version 0.1 stored no epoch ends, so its forks
look like incomplete copies.

**Fix.** A replica stores its sequence at the upgrade, and copies of unverified replicas inherit it. Up to that sequence, a version replaces
another only if all members have answered and two of them have it independently, or if a verified replica has it. Anything else is a conflict:
the replicas keep their data, the sector reads as `EIO`, and the log is reported as damaged. Three further paths to the same loss are closed:

- An unverified copy is no vote, so a rebuild from the forked replica makes no majority.
- A new replica stores a lost extent for a conflict, so that replacing the members on one side does not decide it.
- Both branches can give a sector the same sequence, so this verification compares checksums.

The first version of the fix made a replacement endless. Each repeated catch-up request started one more transfer, and each transfer of a learner that
stays unverified outlasted the request. A learner's request now starts no further transfer after one that was itself such a successor.

**Cost.** After an upgrade from 0.1, each replica reads all three copies of its data once. A sector that two replicas had copied incompletely
over an older version now reads as `EIO` instead of being repaired. A log with a conflict stays unverified until an overwrite.

**Test.** `LegacyDataTest` and `LegacyReplacementTest` in `tests/simulation/storage/legacy_data_test.cc`.
