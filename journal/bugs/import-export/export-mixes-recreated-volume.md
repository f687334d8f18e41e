# An export had the size of a deleted disk and the data of its successor

**Found by** a reading of the export code, model-run. There is no script.

**Symptom.** `strace` delayed `disk export` after it had read a size of 4 MiB. The disk was deleted and created again with 8 MiB. The export succeeded with a file of 4 MiB.

**Cause.** The size and the data come from two calls, each of which resolves the name. Images had the same race.

**Fix.** The client reads the size and the creation time again after the data, and fails without a file if either has changed.

**Cost.** One more call. An export also fails if its volume is deleted just after the last read.

**Test.** `VolumeExportTest.FailsIfTheVolumeIsRecreatedAfterItsSizeWasRead`.
