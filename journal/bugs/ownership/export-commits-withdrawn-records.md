# After an export, an owner's next epoch forked its own log

**Found by** an independent test of the fix for [discards on a full server](../cache/discard-hangs-on-full-server.md), model-run.

**How it showed.** `disk export` ran while records waited for a full server. A discard then started a new epoch, and the disk's writes hung for good.

**Cause.** A reacquisition reused the sequences of all records that the owner had not seen committed. An export or a verification commits records too, if it finds
them on a quorum. The replicas that had applied them refused the new epoch.

**Fix.** A reacquisition fences each data log that has uncommitted records, and withdraws only those that no voter has applied and no quorum can have. From that fence
until the epoch start, no read makes a replica apply a record. A discard does not wait for an absent member: if that one alone has applied the records, it has forked,
and is copied again.

**Cost.** One more round trip for such a reacquisition, and up to 100 ms beside a silent server. If an export has applied refused records, a discard waits until a quorum
has them. A member that is copied again saves `lost-writes` files, although the owner has written their data again.

**Tests.** `ExportedTailTest`, and the guard `withdrawal_fence` of `specs/log.pml`, in which a reader now commits too.
