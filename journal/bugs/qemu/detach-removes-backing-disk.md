# `vm detach-disk` took the backing image from a running domain

**Found by** model-run tests of 0.3.0.

**How it showed.** After an external snapshot and a reload, `vm detach-disk` and `disk delete` succeeded for the disk below the
overlay.

**Cause.** `unplug_disk` and the record saw only top images. The remaining guard needed an open connection, which an idle disk
lacked after the reload.

**Fix.** Both use [the whole chain](backing-file-is-no-blocker.md). A backing image or the destination of a block copy is refused
before any change, and a stopped VM's backing disk as well.

**Cost.** None.

**Tests.** `test_a_backing_disk_cannot_be_detached`. Its first version had a busy guest, whose failed request made the old daemon
reconnect all disks. Its guest now executes no code.
