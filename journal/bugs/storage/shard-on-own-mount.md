# The unmount of a shard's own file system was not noticed

**Found by** a model-run reading of the fix in [shard-recreated-below-mount-point.md](shard-recreated-below-mount-point.md).

**Symptom.** A shard's directory or its index was a mount point of its own. After an unmount the engine kept using the path, and its files counted as missing, which leads to an empty engine on the parent's file system.

**Cause.** The check covered only the data directory.

**Fix.** Each shard also remembers the devices on which it found its data log and its index, and stays offline while either path is on another.

**Limit.** The file of the peers' witnesses, and index files of the second before the check, can still be created below the mount point.

**Test.** `test_a_shard_on_its_own_mount_stays_offline_while_that_is_unmounted` in `tests/integration/test_storage_devices.py`.
