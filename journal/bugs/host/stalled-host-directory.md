# A stalled local file system rebooted a host's guests

**Found by** an independent test, model-run.

**How it showed.** During `fsfreeze`, a migration blocked a shard for 15 s, and its VMs were restarted elsewhere. Without a free inode,
every migration off the host aborted.

**Cause.** The event loop called `bind` for the RAM stream, started programs, checked boot files and removed directories.

**Fix.** The RAM stream is a socket pair, passed with `getfd`. The other calls run on workers, and the tail of QEMU's log is read only from
the page cache. The start of the daemon still blocks, because it has nothing to serve yet.

**Cost.** An error message may lack old output of QEMU.

**Test.** `test_a_stalled_directory_blocks_no_migration_and_no_disk` and `test_a_host_without_a_free_inode_can_be_drained` in
`tests/fault/test_host_process.py`.
