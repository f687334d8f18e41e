# After a restore, `vm delete` can miss the VM that has the name by now

**Found by** a seed of `fault_simulation`, and reduced to a directed test. It was not run on real processes.

**Symptom.** A VM was deleted and created again under the same name after an etcd backup. After the restore, `vm delete` succeeded, but the second VM kept running, and reappeared in `vm list`.

**Cause.** The command deletes the backup's record if the controller has not yet rebuilt that of the second VM. Its ownership log is deleted already, so nothing else remains to do.

**Fix, for a second VM that shares a disk with the first.** If the record has no live ownership log and the inventory is incomplete, the command searches the servers first.
It fails if it finds such a VM, whose record then replaces the backup's by itself, or if the search could have missed one.

**Cost.** While two servers have been down since the election and are not declared lost, `vm delete` fails for a VM that was never started, or whose deletion was interrupted.

**Still open, for a second VM with only other disks.** No data is lost, and repeating the command deletes that VM. The same command is the [documented way](../../../docs/concepts/controller.md) to get the second VM's record back,
and nothing in the request tells the two purposes apart. Each of its possible results breaks one of them:

| Result | What breaks |
|---|---|
| It fails, and keeps the record | The second VM never gets a record. |
| It deletes both VMs | An operator who follows the warning of `cluster status` powers off the VM that it was meant to bring back. |
| It deletes the record, and fails | A script that repeats a failed deletion does the same. |

**Test.** `RecreatedVmRestoreTest.DeletionBeforeTheRecordsAreRebuiltLeavesNoVmOfThatName`. `DeletionLeavesNoVmOfThatNameOnOtherDisks` is the expected failure.

**Since replaced or removed:** `RecreatedVmRestoreTest.DeletionBeforeTheRecordsAreRebuiltLeavesNoVmOfThatName`, `DeletionLeavesNoVmOfThatNameOnOtherDisks`. See [the index](../../README.md#tests-that-no-longer-exist).
