# After a restore, a deleted image, disk or VM took the name of its successor

**Found by** a review of the rebuilding of records, model-run, and reproduced in the simulation.

**How it showed.** A server missed a deletion, the name was reused, and etcd and the tombstones were lost. If that server reported first, the name meant the deleted image, disk or VM, and after `storage recover` an export returned its data.
If it reported last, the stale disk or VM blocked `storage verify` with the advice to delete the live one.

**Cause.** The first log to be adopted got the name.

**Fix.** The latest creation time decides. An older image becomes `recovered-ID`, and an older disk or VM that cannot regain a quorum is orphaned. While any unrecorded log cannot regain a quorum,
a new leader waits for `node_timeout` before it adopts logs, because an empty etcd does not name the successor's servers.

**Cost.** In that state, adoption and the commands that need it wait up to 5 s after an election. The order relies on the leaders' wall clocks. A successor whose servers are all unknown to etcd
and report after that timeout [still finds its name taken](late-successor-loses-reused-name.md), as after the restore of a backup that has the deleted one.

**Test.** `ReusedNameTest`
