# Keeping the guarantees of one relayed stream with several channels

**Problem.** [The memory channels](qemu-memory-stream.md#channels-on-transfer-threads) replaced one relayed socket pair, and dropped QEMU's wait in
`pre-switchover`. Three fixes relied on those: [paused-stream-freezes-guest](../bugs/qemu/paused-stream-freezes-guest.md),
[abort-reboots-suspended-guest](../bugs/qemu/abort-reboots-suspended-guest.md) and [stalled-host-directory](../bugs/host/stalled-host-directory.md).

## The wait in `pre-switchover` is back

| Option | Decision |
|---|---|
| No wait, and abort at the `SUSPEND` event | A guest that suspends itself just before the stop gets its final pass, after which QEMU 10 crashes at `cont`. The host also cannot know whether `migrate_cancel` is still safe. |
| Wait, and send `migrate-continue` as soon as the event arrives | Chosen. Events are ordered, so every reason to refuse the final pass is known by then. |

The cost is the time from the event `pre-switchover` to the event `device`. In 10 migrations of an emulated guest with 160 MiB, on 32 cores with a
load average of 126, its median was 2.1 ms under QEMU 7.2 (0.9 to 2.6) and 1.6 ms under QEMU 10 (0.9 to 10.2). The median pauses were 29 and 26 ms.
An idle machine was not measured. The queries for the write cache modes and the console follow `migrate-continue`, so they overlap the final pass.

Under `virsh migrate`, libvirt sends `migrate-continue`, and the race of the first option remains.

## Sockets

Multifd connects once for each channel, so it cannot use a passed descriptor.

| Option | Decision |
|---|---|
| An abstract socket | It has no permissions, and fails if libvirt runs QEMU in another network namespace. Not built. |
| A socket file that exists from the boot | An adopted guest has none, and a connection of an aborted migration could reach the next. Not built. |
| A socket file that a worker creates before the channels are negotiated | Chosen. If that fails or takes 1 s, the copy uses one channel on a socket pair, as every guest with one channel does. |

The socket of the resume gate has no such alternative, so it is created with the process.

## Reading ahead

The driver knows when QEMU's timer may be waiting for the migration thread, and the channels run on other threads. So the driver sets a flag of the
link, and each channel then reads one chunk every 5 ms. Reading without that interval was not tried: a Unix socket would fill the limit of 16 MiB
before the driver has cleared the flag.

**Tests.** `MemoryTransferTest.*`, `BlockedStreamTest.*`, `MemoryStreamTest.*` and `test_qemu_memory_channels.py`.
