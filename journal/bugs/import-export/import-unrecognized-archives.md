# Archives were imported as raw images

**Found by** an independent test of imports and exports, model-run.

**How it showed.** The output of `pzstd`, `cpio -o`, `lz4 -l` and `tar --format=v7` became an image of the archive's bytes, with exit code
0.

**Cause.** The table had only the common signature of each format, and an unknown extension meant raw.

**Fix.** The table has the other signatures. Tar is recognized by its header checksum, and binary cpio by its magic number together with its
first name's size. The extensions of archives are refused too, which covers formats without a signature.

**Rejected or failed.** The 16 bits of binary cpio alone would refuse one random image in 32,768.

**Cost.** A raw file that is named like an archive needs `--format raw`.

**Test.** `test_rare_variants_of_archives_are_refused`
