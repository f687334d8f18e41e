# `cluster status` did not show a running VM that lacked its record

**Found by** an independent check of the documents, model-run. It has no script; the simulation reproduced it.

**How it showed.** A VM's name was reused after the backup. After the restore the new VM ran without a record, and `warnings` was empty.

**Cause.** The failed adoption was only logged.

**Fix.** `cluster status` has a warning with the host, the name and the remedy, for up to 16 such VMs or disks.

**Cost.** None.

**Test.** `WarnsWhileARunningVmLacksItsRecord` in `tests/simulation/controller/restore_test.cc`.

**Since replaced or removed:** `WarnsWhileARunningVmLacksItsRecord`. See [the index](../../README.md#tests-that-no-longer-exist).
