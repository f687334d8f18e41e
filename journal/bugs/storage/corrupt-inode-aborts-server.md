# One corrupt inode aborted a storage server at every start

**Found by** an independent test of the storage side, model-run.

**Symptom.** With a bad checksum in the inode of `index/CURRENT`, the server aborted in RocksDB. With such a segment, the shard stayed offline and was
never replaced. With such an `identity` file, the server exited.

**Cause.** RocksDB's `FileExists` asserts on the value of `errno`. `EBADMSG` and `EUCLEAN` counted as I/O errors, and not as damage.

**Fix.** The index's file system has its own `FileExists`. Both errors count as corruption where a shard or the identity file is opened. They keep their
meaning elsewhere, because in a read that code blames a range.

**Cost.** None.

**Test.** `test_a_corrupt_inode_costs_at_most_its_shard` in `tests/integration/test_storage_devices.py`.
