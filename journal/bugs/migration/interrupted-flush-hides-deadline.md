# An abort at the pause deadline sometimes named another reason

**Found by** `test_a_busy_guest_resumes_without_an_error_if_storage_stalls_at_its_stop`, which failed once on an overloaded machine.

**How it showed.** The reason was "QEMU's memory transfer ended as failed" instead of the pause deadline. The guest resumed correctly.

**Cause.** Two timers expire at the deadline: the handoff's, and the one that fails the disk requests for which QEMU waits. If the
second was first, QEMU's flush and thereby its migration failed, and that event could decide the abort.

**Fix.** A copy that fails after the stop and after such an interruption reports the deadline, followed by QEMU's failure.

**Test.** `test_a_migration_that_an_interrupted_flush_ends_names_the_pause_deadline` postpones the handoff's timer with a hold.
