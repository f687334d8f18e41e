# Merging f59c5a9

**Problem.** Commit `f59c5a9` had libvirt domains, the single commit, multifd RAM, one flow control and a new source layout, but none of the fixes of
version 0.2.0 and no catalog. Both lines of work descend from `3101ec1`. The rule was the new structure with the released behavior, numbers and tests.

## Options

| Method | Conflicts in `src` against `1200ce2` |
|---|---|
| Revert the commit that had restored the older tree | 603 hunks |
| The same, with a rename threshold of 20% | 723 |
| Convert the released tree to the new paths and identifiers first, then merge three trees | 468, and 560 against `00866bfb` |

The third was used. A merge in stages was rejected, because `f59c5a9` is squashed. `TypedInteger` kept its explicit constructor throughout: making it
implicit for a while would have hidden the places where an ID was mixed up, and needed a second pass.

## What the conflicts did not show

Eleven field numbers and method IDs had been assigned twice. The released ones stayed, and `tests/unit/compatibility` now pins them.
These defects merged cleanly, or came from the combination:

| Defect | Found by |
|---|---|
| Only the first of several dropped batches marked its logs as suspect. | Reading |
| Retiring a quarantined replica deleted the last intact copy of a block. | A new test |
| The second source of a catch-up could copy versions of a lost branch. | Reading |
| An editor reindexed the set that its caller iterated, which crashed `storage declare-lost`. | An existing test |
| A host aborted if it could not create a thread for a transfer or for libvirt. | A second reader of the fixes' absent lines |
| Discards waited forever behind refused data, because the writeback window had moved into the log. | Reading |
| A hot-plugged disk could get a false known end. | A new test |
| A VM's history called a crash the loss of the VM by its host. | An existing test |

Each line that the fixes had added and the merged tree lacks was explained twice, once by someone who had not merged that file. The formulas of the
throttle, the queue model and the memory convergence were checked only by their tests.

## Tests that became weaker

| Test | Change | Reason |
|---|---|---|
| `AbortWithoutStorageTest` | It cancels before the commit. | With [one commit](single-commit.md), the former trigger leaves the source in doubt. `AbortedTransferTest` covers that. |
| `BandwidthLimitTest.ThrottledQueueThatPrecedes...` | Admission within 18.8 s instead of 4 s, and a new limit of 1 s on its own delay | RAM now counts against the bandwidth limit. |
| Two of `MinEpochTest` | The new epoch may follow the write within 100 ms. | A write to an unrecovered log can commit first. |
| `MigrationOutcomeTest.FailsIfBothHostsAreDead` | The outcome is `failed` only after the VM's restart. | Until then, paused hosts could still complete the migration. |
| `SourceInDoubtNeverFencesLiveDestination...` | 2 s after the network heals, instead of 100 ms after the record | It now waits for a reconnection. |
| The test for leaks | A warm-up of 400 migrations instead of 100, and histories of 100 entries | A heap profile showed that only the bounded histories grow. Growth during the warm-up is not measured. |
| `LongExportTest` | 256 ranges instead of one long hole | A hole is now skipped at once. Progress within one hole is no longer tested, and a stricter replacement is needed. |

`DetachmentWaitsForFlushesThatMakeProgress` has a slower link and the same assertions, because the merged code finished
before its precondition held. No test in `scripts/test.sh` sends a real two-step source of version 0.2.0 to a current destination. `test_upgrade.py` does,
given a build of that version.

[The list of names](merge-of-f59c5a9-names.txt) has each test, option, metric and field of either parent that the merged tree lacks, with its successor or the reason.
