# Shrinking size thresholds in tests

**Problem.** Millions of checked reads missed a bug at the boundary between two index files, because no test stored the 2 million extents that
make a second file.

| Option | Why not |
|---|---|
| An option for each threshold | About 20 options that no operator should set |
| Only in the programs of `test-bin/` | The real-process tests would no longer run the shipped programs |
| Aged fixtures | Minutes for each test. One scenario does that with the default values |

So `Threshold` constants read one seed from the environment, in every build. Any value is correct, so the variable turns no promise off.

Shrinking was not enough. With the fix removed, one disk of the promise check showed a wrong read within 120 s for only 2 of 4 threshold seeds.
Its clients overwrite each region four times a second, so the current version of a sector was almost never below the memtable. A connection that
makes only small writes to a larger region lets extents grow old. [The fault model](../../docs/internals/verification.md#size-thresholds) has the result.
