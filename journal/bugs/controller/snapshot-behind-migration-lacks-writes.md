# A snapshot that waited for a migration lacked acknowledged writes

**Found by** model-run tests of 0.3.0.

**How it showed.** `snapshot create` waited for a migration, the source crashed, and `vm stop` detached the disks without a flush. The snapshot then succeeded.

**Cause.** The controller inferred a loss from two side effects: a higher `restart_count`, and a seal that was itself made by a takeover. A stop has neither. Nor has a
takeover of a standalone disk that ends before the seal, which the manual even described as normal.

**Fix.** Storage records each loss. An acquisition whose previous owner has not detached, or has marked its detachment as discarding, stores its epoch in the overlay's size
record as `last_loss_epoch`. The command stores the group's epoch when it arrives, and the seal completes the snapshot only if no loss is later. The group's record keeps the highest
value, because the overlay after another command's seal starts without one.

**Options.** A counter in the catalog would have to be raised on every path that can end an owner, before and after a request with an unknown outcome: the same kind of
inference. A field of the ownership record would have to travel with each release, inside the pause.

**Cost.** A snapshot that arrives during a takeover is now rejected, and must be repeated. The size, ownership, command, snapshot and group records each gain a field. The test of
`restart_count` stays, because a host of 0.3.0 writes no epoch; during an upgrade, a takeover of a standalone disk by such a host still goes unnoticed.

**Tests.** `SnapshotAdmissionTest.StopAfterTheCrashOfAMigrationSourceRejectsAWaitingSnapshot`, `SnapshotAdmissionTest.TakeoverRejectsEverySnapshotThatWaitsForItButNoLaterOne`,
`SealTest.SealHasTheEpochOfAnEarlierTakeover`, `SealTest.SealAfterADiscardingDetachmentHasALossEpoch`
