# After a restore, `storage recover` deleted an image whose import had finished

**Found by** an independent test of the controller's fixes, model-run.

**How it showed.** The backup was made during the import. Without a quorum and without a clone, the recovery deleted the image, although complete replicas remained.

**Cause.** The [deletion of an interrupted import](../repair/interrupted-import-blocks-recovery.md) looked for the sealed positions only in the labels of clones.

**Fix.** The label of the image's own first log seals it too, as soon as a member answers.

**Cost.** None. An image that an earlier release imported has no such label.

**Test.** `FinishedImportTest`
