# A completed migration was recorded as failed after a power loss

**Found by** model-run tests of 0.3.0.

**How it showed.** A migration completed while the catalog was read-only, and `vm migrate` said so. After a power loss of the other machines, its record said `failed`.

**Cause.** The next leader asked only the two hosts, which had forgotten the migration.

**Fix.** If neither host has the group of a migration that an earlier leader has started, the leader reads the ownership log. The destination's record on a quorum means `completed`, and without a quorum the migration stays pending.
The first version did that for every migration, and so overruled a source that had reported its destination's crash as a failure.

**Cost.** An inherited migration that has lost both its hosts and its ownership log's quorum ends only when that returns.

**Tests.** `UnstoredOutcomeTest.CompletedMigrationStaysCompletedAfterAPowerLoss`
