# After one flush has waited for a storage stall, later migrations of the VM are refused on healthy storage

**Found by** model-run tests of 0.3.0.

**How it showed.** All servers stalled for 12 s during a flush, and the guest then made large writes without a flush. Every attempt of a later drain was refused.

**Cause.** `DiskWriter::get_writeback_status` divides the backlog by `WritebackMeter::burst`, which changes only during flushes. `maintain_admission` sends none, so it
holds the RAM copy whenever a write is dirty, until the converge timeout.

**Fix.** None yet.

**Tests.** `test_a_flush_that_waited_for_a_stall_does_not_refuse_a_later_migration` in `tests/integration/drain/test_estimates_after_stall.py` is an expected failure.
