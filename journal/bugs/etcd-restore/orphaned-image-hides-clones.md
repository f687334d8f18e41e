# After an etcd restore and two lost servers, clones were neither rebuilt nor named

**Found by** an independent test of the repair and restore fixes, model-run.

**How it showed.** etcd was restored to before an import, and two of three servers were emptied. The image's clone had no record, `storage recover` found
nothing to do, and `cluster status` suggested emptying the server with the last copy.

**Cause.** Only a quorum could tell where an image's logs end, so the image got no record, and its clones need one.

**Fix.** A clone's label now has the sealed positions of its base image. The image is rebuilt from those without a quorum, and `storage recover` checks the remaining
replica against them. Sealing the image at that replica's position was rejected: it may have missed the end of the import, and the rest would read as zeros.

**Cost.** One optional field in the label. Replicas that an older release created lack it. If all clones are such, the image still has no record, but
`cluster status` names a clone and says to keep the server.

**Test.** `CloneOfAnImageWithoutAQuorumIsRecovered` in `storage_restore_test.cc`.
