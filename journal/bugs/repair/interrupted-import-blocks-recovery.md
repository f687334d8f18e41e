# An interrupted import kept its logs unavailable after the loss of two servers

**Found by** an independent test of the operator's tools, model-run.

**How it showed.** Two servers and the controller failed during an import. `storage recover` reported the import's logs as blocked, and no command removed them. The lost
servers could not be deleted, so all maintenance stayed refused.

**Cause.** A new leader waits for a quorum to show whether the import had finished. The recovery and `image delete` do not see an incomplete image.

**Fix.** `storage recover --accept-data-loss` deletes such an import. It first searches every server that is not declared lost for a clone, because the record may be from an
etcd backup. A clone's label seals the image instead, and a second run recovers it. Recovering the logs themselves could have sealed a truncated image.

**Cost.** An import that an earlier release finished after the backup must be repeated if it has no clone; a newer one [is kept](../etcd-restore/recovery-deletes-finished-import.md). If earlier releases created all of its clones, it needs a later backup.

**Tests.** `LostImportTest`.
