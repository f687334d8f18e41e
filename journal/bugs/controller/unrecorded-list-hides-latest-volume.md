# `storage list-unrecorded` showed two identical rows for a reverted disk

**Found by** an independent test, model-run, that followed the runbook's "Recovered catalog" after random disk commands.

**How it showed.** The catalog had lost two snapshots of a disk and a revert. Two `disk` rows had its name, size and creation time, and the first had the data from before the revert.
The runbook restores "the newest `disk` of a name", and then deletes the volumes. In the same runs, `cluster status` did not name the ownership log of a disk in use
just after `catalog confirm --force`, so the runbook exported a disk that was still being written. The deletion was refused.

**Cause.** A sealed volume keeps the label of a disk, and was listed as a layer only if another volume read it. None does after a revert.
The status shows the last replica scan, which runs every 30 s, and a forced confirmation requested none.

**Fix.** A volume is listed as a layer if another has a higher generation of the same disk. A confirmation that has removed a record waits for a scan.

**Cost.** Such a confirmation takes one scan longer.

**Tests.** `SnapshotRecoveryTest.OnlyTheCurrentVolumeOfARevertedDiskIsListedAsADisk`, `SnapshotRecoveryTest.StatusNamesTheOwnershipLogOfARemovedRecordAtOnce`
