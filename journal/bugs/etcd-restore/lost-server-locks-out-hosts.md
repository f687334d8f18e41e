# After a loss of etcd and all identity files, `storage declare-lost` could lock out the hosts

**Found by** an independent test of the controller's fixes, model-run.

**How it showed.** The controller generated a new cluster ID, although a host had reported its ID all along.

**Cause.** An absent server blocked both the [adoption of a host's ID](etcd-loss-locks-out-hosts.md) and the generation of a new one. After the declaration, the next report decided.

**Fix.** The controller remembers the ID that hosts report, and uses it in place of a new one if servers have lost theirs.

**Cost.** None.

**Test.** `LostServerClusterIdTest`
