# Carrying guest RAM

**Problem.** QEMU's migration stream needs mutual TLS, must never be an open listener, and shares a link with writeback and
with the switchover requests.

## Transport

| Option | Median pause in three alternating runs of 34 migrations | Other properties |
|---|---|---|
| QEMU's own TCP with x509 credentials, measured on a shared file without any disk handoff | 47, 49, 24 ms | A port for each incoming VM, a second layout of the certificates, and a separate rule for who may connect |
| A tunnel from a Unix socket over the hosts' RPC, including the disk handoff | 26, 23, 19 ms | Chosen. Chunks are checksummed and bound to one handoff by its token. All RAM passes through one shard. |

We expected the two extra copies to cost time. Instead QEMU's TCP was slower than its Unix socket even without TLS (59, 44, 24
against 44, 22, 16 ms). Delayed acknowledgements are the likely cause, which we did not confirm. The first comparison used only
TCP baselines, and flattered handoff: 22 ms against 24 to 41 ms. The benchmark now includes the fastest stock arrangement, a
Unix socket with a destination that starts by itself. handoff's median was 2.0 ms below it on an overloaded machine, and 7.3,
8.8 and 9.1 ms above it otherwise. The commit phase, which that baseline lacks, takes 4 to 7 ms.

## Window

QEMU counts queued bytes as sent, so they add to the pause, and they delay other requests. Simulated on a 10 Gbit/s link with a
2 ms round trip:

| Window | Link utilization | Slowest concurrent request |
|---|---|---|
| Fixed, 512 KiB | 19% | 4.5 ms |
| Fixed, 16 MiB | 99% | 17.4 ms |
| Follows the queueing delay, at least 512 KiB | 97% | 6.2 ms |
| The same, at least 128 KiB (chosen) | 95% | 6.2 ms |

With real guests on a saturated, emulated 1 Gbit/s link (`scenarios/qemu-shared-link.toml`, both builds at the same time, three
runs), the smaller minimum lowered the median of 12 pauses from 139 to 116 ms. The maximum did not improve: 187 and 191 ms.
Giving the final pass priority over other VMs' writeback came later, with the channels below.

## When the copy starts

QEMU stops the guest as soon as the remainder fits its downtime limit, and has no mode that only copies. So `migrate` is sent
after admission. Overlapping the copy with writeback was not built: on a shared link it would move the same bytes. The cost is
that admission is as old as the copy is long, and the pause deadline has to cover storage that slows down in between.

## Channels on transfer threads

One RPC stream on a shard bounded a drain, and shared its event loop with disk requests. Each multifd channel now has a
connection, a thread and a `flow::Window`, which replaces the window above. The relay no longer frames RPCs or computes checksums,
and QEMU no longer waits at `pre-switchover` or for a return path. [The manual](../earlier-figures.md#ram-compared-with-plain-qemu) has the result.

These options alternated, in two runs of 5 migrations, for a guest with 1.5 of 2 GiB populated. The 32 cores were shared, and the
load average rose from 11 to 79. Each figure is the median of a run.

| Option | Gbit/s | Decision |
|---|---|---|
| Our TLS records | 13.4, 9.9 | Kept |
| `SSL_read` and `SSL_write` on memory BIOs | 7.8, 7.1 | A prototype, not committed |
| Ours, with `-mem-prealloc` on the destination; the allocation is not counted | 11.1, 11.3 | No consistent gain with transparent huge pages. It also makes unused RAM resident, and resident memory is our estimate of the bytes to copy. |

In plain QEMU on a Unix socket, zstd lowered the same guest's median from 17.4 to 6.7 Gbit/s, so compression is off. Compressible
RAM on a slow link was not measured.

Free page reporting was chosen over free page hints, which were not tried: it needs no exchange with the guest during the copy,
and it also corrects that estimate.

### A final pass that waited for itself

One of the first four pauses took 112 ms. The destination holds back other VMs' RAM by delaying acknowledgements, and did so in the
loop that reads. When one channel of a VM delivered its first final chunk, another channel of the same VM could wait for that claim
to expire. Only acknowledgements wait now. The longest of the next 30 pauses was 30 ms.

## Lost writes under emulation

A guest that version 0.1 had booted under QEMU 10 with emulation, and that a new `handoff-host` had adopted, found an old version
of a page after 2 of 18 multifd migrations. It found none in 32 migrations on one channel, nor in 145 of padded guests that were
not adopted. Padded guests were therefore limited to one channel. **That was wrong**: neither multifd, nor the adoption, nor our
relay takes part. The guest's own check notices only a few of the lost writes, so those counts were chance.

### The cause

`benchmarks/qemu/count_lost_writes.py` migrates between two plain QEMU processes on one channel, and compares all of their RAM. Its
guest moves a window of writes through 28 MiB, so that a lost write is not repaired by a later one. The machine was overloaded.

| QEMU | RAM | Corrupted with several passes | With a single pass |
|---|---|---|---|
| 7.2.22 | Aligned | 12 of 40, 1,465 pages | 0 of 150 |
| 7.2.22 | Padded | 5 of 40 with 801 synchronizations, and 0 of 40 with 302 | 0 of 100 |
| 10.0.2 | Padded | 11 of 40, 12 pages | 0 of 150, and 0 of 100 with multifd |
| 10.0.2 | Aligned | 0 of 2,040, with 70,000 synchronizations | |

A vCPU's first write to a page sets the page's dirty bit, checks that the bit is set, takes the TLB's lock, and then lets further
writes bypass the logging (`notdirty_write` in QEMU's `accel/tcg/cputlb.c`). A synchronization clears the bit, and then takes the
same lock to turn the logging on again. If it does both between the vCPU's check and its lock, the page is clean and its writes
are not logged. With padding, the synchronization takes that lock once for each dirty page, so the vCPU waits for it at exactly
that point. Later synchronizations then skip the page, because it is clean. Filling a TLB entry has the same order, and never hit.

A private build of 10.0.2 repeated the check under the lock, for padded RAM. When it only counted, the bit was clear 9 times in 100
migrations, of which 7 were corrupted. When it also kept the logging on, the bit was clear 12 times, and none was corrupted.
QEMU's development branch after 11.2 still has the same order.

### The fix

Two synchronizations are safe. The first is followed by a flush of every TLB before any page is read, and the last runs while the
vCPUs are stopped. With `downtime-limit` 0, QEMU 7.2 and 9.0 to 11.0 have no others. Padded guests, and all emulated guests before
QEMU 9.0, now migrate that way, on any number of channels. A third synchronization aborts the migration. A single pass also avoids
the fault for which the padding was added, so no new guest is padded, and the [freeze](qemu-freezes.md) is gone. The cost is a
final pass with every page that was written during the first, and no throttling.

| Not built | Why |
|---|---|
| Stop the guest around each synchronization | QEMU chooses its time, and each stop flushes the disks. |
| Flush the TLBs after each synchronization | QEMU reads pages before a command can arrive. |
| Compare both copies in the pause | The pause would grow with the RAM, and a tenth of the migrations of busy padded guests would abort. |

### What remains

With aligned RAM, QEMU 9.0 and later take the lock once for each synchronization, and turn the logging on for every page. The
vCPU must then be preempted between two instructions, and the page must get its last write before the next synchronization. The
private build counted one unlogged page in 8,318 synchronizations with all threads on one CPU, and none in 8,218 otherwise. No
migration was corrupted. The aligned row above used such a CPU too, a slowed stream, and windows of 8 to 200 pages.

**The risk is therefore small, and not zero.** These guests keep several passes, because a single one cannot move a busy guest
within the pause deadline. Dropping the version test from `needs_single_pass` removes the risk at that price. KVM logs dirty pages
in the kernel, and does not run this code.
