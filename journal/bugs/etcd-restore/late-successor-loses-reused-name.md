# A deleted image keeps a reused name if its successor's servers report late

**Found by** a review of the [fix for reused names](stale-replica-takes-reused-name.md), model-run, and reproduced in the simulation.

**How it showed.** The servers of the new image reported 20 s after the loss of etcd. The name already meant the deleted image, and after `storage recover` an export returned its data. By reading, a disk or VM behaves alike.

**Cause.** Until those servers report, nothing names them, and the stale replica looks like the last one of a live image.

**Still open.** The wait of `node_timeout` covers servers that are running. No finite wait covers the others, and renaming a record later would change what a name means to commands that have used it.
The successor is intact: an image appears as `recovered-ID`, and a disk or VM once the old record is deleted.

**Why no fix keeps the name.** Take two executions in which etcd is lost, server 0 has the only replica of an image, and its two peers have been wiped:

1. The image was never deleted. Server 0 was merely down while its peers failed.
2. The image was deleted while server 0 was down, and imported again on a peer and on two servers that have not reported yet.

The tombstones were on the wiped peers, so etcd and every server that reports have the same state in both, for as long as those two servers stay silent. In the first execution,
`storage recover` must bring the image back under its name after a finite time. The controller therefore does the same in the second, if the servers are silent for longer.
A later rename cannot take back the exports and clones made meanwhile. Withholding the name in both would break every script that uses it after a recovery. No fix was built.

**Test.** `LateSuccessorTest`, an expected failure.

**Since replaced or removed:** `LateSuccessorTest`. See [the index](../../README.md#tests-that-no-longer-exist).
