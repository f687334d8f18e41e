# A block copy that started during a migration crashed the source's QEMU

**Found by** model-run tests of 0.3.0.

**How it showed.** With a qcow2 disk, QEMU failed an assertion at the job's first write after the final pass. With a raw one, the migration completed, and the job was lost.

**Cause.** Only the start of a handoff looked for block jobs, and its later comparisons saw no mirror.

**Fix.** A change that the lock driver announces forbids the final pass, and aborts the handoff once libvirt has ended that change. In the pause, the change is refused.
The first attempt aborted at once. Under QEMU 7.2, the abort then interrupted the flush of the very snapshot that had caused it, which failed with an I/O error.

**Cost.** None.

**Tests.** `test_a_block_copy_aborts_the_memory_copy`, `test_a_block_copy_is_refused_in_the_pause`
