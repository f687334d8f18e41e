# An emulated guest missed a disk interrupt (open)

**Found by** an independent stress test of migrations on a full pool, model-run. Script: `stress.py`.

**How it showed.** Twice in about 400 such migrations, one of a guest's two disks made no more progress, while the VM was `running`. Both times
the guest had one vCPU under QEMU 10 with `tcg`, the disk was in write-through mode, and the machine was overloaded.

**What is known.** The second case was examined. QEMU had completed every request, and none was lost. The used ring had 21 entries that the
guest had not consumed, its `used_event` named the first of them, and no interrupt was pending. With `VIRTIO_RING_F_EVENT_IDX`, QEMU then never
sends another one. By the guest's clock, it submitted its last requests about 0.24 s before the migration's stop, and 0.9 s after the last stop for
an error. No abort preceded it, so it is not [the second `cont`](second-cont-loses-failed-requests.md).

**Cause.** Unknown. The host takes no part in a virtqueue's notifications. With one vCPU, `tcg` executes the guest's locked instructions without
a barrier, which that protocol needs, but no experiment has confirmed this as the cause.

**Failed attempts.** Plain QEMU 7.2 and 10 with one vCPU missed no interrupt in about 6 million requests: with and without 4,600 cancelled
migrations, with spaced replies, and with other threads contending for the cache line of `used_event`. So nothing was changed, and no test shows it.
