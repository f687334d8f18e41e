# An export failed at its end on a file system without hard links

**Found by** a review of the code, model-run.

**How it showed.** Without `--force`, the complete temporary file was published with `link`, which FAT and many FUSE file systems refuse. The export was deleted.

**Fix.** If the file system refuses hard links, the file is renamed. The kernel reports an existing path before it asks the file system.

**Cost.** On such a file system, a file that appears between those two system calls is overwritten.

**Test.** `AtomicFileTest.CommitNeedsNoHardLinks`
