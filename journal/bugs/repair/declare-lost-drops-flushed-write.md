# `declare-lost` gave up a flushed write without consent

**Found by** model-run tests of 0.3.0.

**How it showed.** A write was flushed to two servers, and the site lost power. One returned from an older snapshot, and the other stayed down. After `storage declare-lost`, the disk served the older
data, and the status said that no loss was detected.

**Cause.** The declaration meant both "rebuild this server" and "its writes may be dropped". Two virtual votes beside a declared server were a quorum for the same reason.

**Fix.** Only `--accept-data-loss` has the second meaning, on both platforms. Without it the logs wait, and the command and the status name their disks. See [the decision](../../decisions/consent-to-a-loss.md).

**Cost.** Scripts that run `declare-lost` after a power loss need the option. A declaration that 0.3.0 has stored counts as one without it.

**Tests.** `UnprovenEndTest.DeclarationKeepsAWriteThatARollbackHasErased`, `UnprovenEndTest.ConsentContinuesTheLogAndTheStatusNamesItsDisk`
