# A graceful restart on a full file system rebooted every guest

**Found by** an independent test, model-run.

**How it showed.** The daemon exited with "No space left on device", and the next start killed its guests as orphans.

**Cause.** It tried once to write `clean-stop`, after it had given up the groups.

**Fix.** Before the announcement, the host writes a file of the largest size that the record can have, and later overwrites it in place. It
keeps serving until that succeeds, and repeats a failed final write.

**Cost.** A host with groups and an unwritable data directory does not exit until it has space or is drained. The file has about 66 KiB for
each QEMU guest.

**Test.** The three tests with `FileSystem` in their names in `tests/simulation/fleet/graceful_stop_test.cc`.
