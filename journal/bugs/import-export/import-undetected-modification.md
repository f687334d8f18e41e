# A source that changed without a new mtime was imported as a mixture

**Found by** an independent test of imports and exports, model-run.

**How it showed.** Writes through a shared mapping, or followed by a restored mtime, gave an image with an old first and a new last block.

**Cause.** Only the mtime was compared.

**Fix.** The import compares the size, the mtime, the ctime and a block device's counters of written and discarded sectors. It calls
`fdatasync` before each sample, which write-protects dirty mapped pages and makes a device count its buffered writes. `docs/cli.md` lists
the writes that leave no such trace.

**Rejected or failed.** `F_SETLEASE` needs the file's owner. Reading the source twice would detect the remaining cases, and doubles the time
of every import. Neither was built.

**Cost.** The import first waits for the writeback of its source. A `chmod` or a rename during the import refuses it.

**Test.** `test_a_write_that_keeps_the_modification_time_is_refused`. The counters of block devices have no automatic test.
