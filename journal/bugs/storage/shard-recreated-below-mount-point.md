# A server rebuilt its replicas below an empty mount point

**Found by** an independent test of the storage side, model-run.

**Symptom.** After a lazy unmount, a server created new shards on the parent file system, and the status was clean. The next mount hid them. After
the same fault on three servers, flushed writes were lost.

**Cause.** The reset of a missing shard created every missing parent. Nothing checked that the path still named the directory that the daemon had locked.

**Fix.** The server keeps a descriptor of its data directory, and compares it with the path before a shard opens or is reset, and every second while
it runs. On a mismatch the shard is offline and not damaged, so its replicas move. This also keeps a second engine from existing, whose renames by
path could have reached the first engine's files after a remount. The check uses the directory and not `daemon.lock`, so that a deleted lock
file takes no shard offline.

**Cost.** A directory that returns on another device, or as a copy, needs a restart of the server.

**Test.** `test_an_unmounted_server_stays_offline_until_its_directory_returns` in `tests/integration/test_storage_devices.py`.
