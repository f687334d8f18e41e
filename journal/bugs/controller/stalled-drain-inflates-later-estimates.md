# One drain that waited for a storage stall makes the estimates of later dry runs several times too long

**Found by** model-run tests of 0.3.0.

**How it showed.** The first drain waited 18 s for a stall. Three later drains took about 4 s each, but the estimate stayed at the first one's duration.

**Cause.** `measure_memory_rate` samples only drains that took over 1.4 times their floor, and takes their whole duration for the transfer of RAM. Drains that disprove
the rate are skipped.

**Fix.** None yet.

**Tests.** `test_a_drain_that_waited_for_a_stall_does_not_inflate_later_estimates` in `tests/integration/drain/test_estimates_after_stall.py` is an expected failure. It
makes one later drain, because on a loaded machine several would become samples and replace the median.
