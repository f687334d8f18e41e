# A corrupt shard whose index was on another device was never replaced

**Found by** an independent test of the storage side, model-run. The fix in [shard-on-own-mount.md](shard-on-own-mount.md) caused it.

**Symptom.** The shard's directory was renamed, but the empty engine was refused on every retry: "index is no longer on the same device".

**Cause.** The rename takes the link or mount with it, and the check still expected the old device.

**Fix.** A new engine forgets the devices of the one that it replaces. Its index is on the data directory's device.

**Test.** `test_a_corrupt_index_on_another_device_is_replaced` in `tests/integration/test_storage_devices.py`.
