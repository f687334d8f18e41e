# Replacements spread a corrupt tail record

**Found by** an independent test of the storage side, model-run.

**Symptom.** A flushed record was still in the tail, and corrupt on one server. After the two intact members were decommissioned, it read as `EIO`.

**Cause.** A learner installed its source's tail with the lost extents, and its verification covered only applied records.

**Fix.** A learner or a quarantined replica fills the lost extents of a copied tail from every other member that answers, block by block. It
takes them from the record at the same position, or from the applied data of a member whose history includes that position.

**Cost.** None without corruption. With it, one more export of each member, and 3 s for a member that does not answer.

**Test.** `CorruptTailTest` in `tests/simulation/storage/damaged_copy_test.cc`.
