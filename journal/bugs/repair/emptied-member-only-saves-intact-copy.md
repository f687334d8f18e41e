# A member that was copied anew only saved its intact copy in a file

**Found** as the remainder of [absent-member-discards-intact-copy.md](absent-member-discards-intact-copy.md).

**Symptom.** A member had the only intact copy of a sector, and had forked or was older than every epoch that its source remembered. The sector read as
`EIO`, and its data was in an `intact-copies` file. Two simulations showed the same loss without a file: a record in the tail of such a member, and a
replica that a forced recovery empties.

**Cause.** An equal version may be a write of a lost branch, and nothing that a lost extent kept could tell.

**Fix.** Each extent stores the epoch of its record, also in copies and as a lost extent. Epoch and sequence identify a record however old it is. Before a
replica is emptied, its source copies the identical records that it has lost, durably, with the request that salvages a former member. Extents of an earlier release
have no epoch, and are identified by the remembered epochs, as far as these reach.

**Rejected.** Checksums in lost extents. They cover 4 KiB of the data log, so they prove nothing for a smaller write that shares its block with overwritten data.

**Limits.** For data of an earlier release that is older than the remembered epochs, no stored evidence tells the branches apart, so it is still only saved. A block that
becomes corrupt on the source after the scan is read from the third member, as in any rebuild.

**Cost.** 2 to 4 bytes in each index entry and for each extent of a page. A forced recovery that empties a replica reads its source once more.

**Tests.** `MissedEpochsTest`, and `LostBranchCopyTest.ForcedRecoveryKeepsTheIntactCopyOfAReplicaThatItEmpties`.
