# `storage recover` reported no loss for an image with corrupt blocks

**Found by** a review of the forced recovery, model-run, and reproduced in the simulation.

**Symptom.** The last replica of an image had a corrupt block. The report said `none`, and the command ran without `--accept-data-loss`. For a disk, it mentioned no damage either.

**Cause.** The report compared only positions.

**Fix.** The plan reads all data of an image's source. If it finds lost sectors, it reads the other complete replicas, and reports what none of them has. The report of a disk, which always needs consent, mentions the damage that its source has found.

**Cost.** Each run, a dry one too, reads the image once more. A server of an earlier release skips that.

**Test.** `RecoverySourceTest.CorruptBlockOnTheLastReplicaOfAnImageIsALoss` and `.ReportOfADiskNamesTheDamageThatItsSourceHasFound`.
