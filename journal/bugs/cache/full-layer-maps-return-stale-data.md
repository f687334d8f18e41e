# Full layer maps returned data from before a snapshot's writes

**Found by** model-run tests of 0.3.0.

**How it showed.** With 56 clones of a fragmented snapshot on one host, reads across a 1 MiB boundary returned the older layer's data, without any fault.

**Cause.** `LayerChain::start_read` started the load of an unknown window from inside `LayerMap::visit_range`. Above the budget, that load erases the map, so
the visit continued in freed memory, and took the next part as known and unallocated. The one test of the budget read single blocks, which never span two windows.

**Fix.** The read collects its unknown parts, and starts their loads after the visit. `load_window` asserts that no visit is in progress.

**Cost.** None measured: a counter for each visit.

**Tests.** `LayerTest.ReadAcrossWindowsIsRightWhenItsLoadErasesTheMap`
