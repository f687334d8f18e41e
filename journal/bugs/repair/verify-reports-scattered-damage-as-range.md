# A verification reported separate lost blocks as one range

**Found by** an independent test of the operator's tools, model-run.

**Symptom.** Three lost blocks, 1 MiB apart, were reported as "12288 bytes from offset 65536 on". An operator who overwrote that range would have destroyed intact data.

**Cause.** A finding had the first offset and the total size, and the message joined them.

**Fix.** A finding also counts the bytes outside its first contiguous range. The message gives that range, and the others' size.

**Cost.** One optional field. A server of an earlier release still reports the total as one range.

**Test.** `StorageRecoverTest.VerificationNamesOnlyLostSectorsAsARange`.
