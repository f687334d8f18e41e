# A complete compressed qcow2 file was refused as truncated

**Found by** an independent test of imports and exports, model-run.

**How it showed.** The target of a compressed `blockdev-backup` ends within a sector, and was refused.

**Cause.** The check required the whole last sector of each compressed cluster.

**Fix.** If the file ends within that sector, zlib or zstd must find the end of the stream in the bytes that exist.

**Rejected or failed.** Rounding the file size up would accept a real truncation, for which QEMU decodes zeros.

**Cost.** The command line links zlib and zstd.

**Test.** `test_a_qcow2_image_may_end_with_its_last_compressed_byte`, which also removes one byte.
