# Writes that outlive their process

## Problem

A server locked only `daemon.lock`. The suspicion was that an io_uring write of a killed server could complete after its
successor had recovered the data log and written a new batch to the same address, which would destroy an acknowledged batch.

## Evidence

At exit, the kernel waits only for the requests that it tracks as using the file table. It tears the ring down later, in a work
queue. A direct write that has reached the block layer is not waited for.

Measured on Linux 7.3 with ext4 on a loop device, whose backing file system was frozen to hold the write. A program locked
`daemon.lock` and the data file, submitted one `O_DIRECT` write and killed itself. The result was the same with the default ring flags,
with `DEFER_TASKRUN`, and with `RWF_DSYNC`:

| 1.2 s after the kill | |
|---|---|
| The process | gone |
| `flock` of `daemon.lock` | free |
| `flock` of the data file | still held |
| After the thaw | the write was in the file, and the lock was free |

So the window exists, and it is as long as the device delays a write. Losing data also needs the device to reorder the two
writes, which a multi-queue device or a path failover may do. That last step was not reproduced.

## Options

1. **Register `daemon.lock` with each ring.** The ring would hold the lock until its teardown. That does not cover a shard that is
   closed and reopened inside one process, whose cancelled writes are in flight in the same way.
2. **An exclusive lock at each open of a segment.** It deadlocks if a process opens a segment twice.
3. **Start in a new segment.** The late write would then add a batch to the old segment that the next recovery replays.
4. **A shared lock at each direct open, and a barrier before recovery.** A request holds a reference to its open file description,
   and `flock` belongs to that description. The barrier takes and drops an exclusive lock on each file.

## Decision

Option 4: `FileSystem::wait_for_direct_io`. Buffered writes need nothing, because they run on threads that share the file table,
so `daemon.lock` stays locked until they end.
