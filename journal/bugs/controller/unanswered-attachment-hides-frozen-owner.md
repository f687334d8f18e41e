# `disk detach` succeeded beside a frozen owner after an unanswered attachment

**Found by** a review of the detachment, model-run, and reproduced in the simulation.

**How it showed.** A backup recorded an unanswered `disk attach`. Another host then attached the disk, and froze. After the restore, `disk detach` succeeded, and that host was the owner again when it resumed.

**Cause.** After an unanswered attachment, the command checked only for a live lease, and skipped the search for an unrecorded owner.

**Fix.** It does both.

**Cost.** If the unanswered attachment took effect and its host is down, the detachment needs `--takeover`, as for any other owner that is down.

**Test.** `RestoredOwnershipTest.UnansweredAttachmentInTheBackupDoesNotHideAFrozenOwner`

**Since replaced or removed:** `RestoredOwnershipTest.UnansweredAttachmentInTheBackupDoesNotHideAFrozenOwner`. See [the index](../../README.md#tests-that-no-longer-exist).
