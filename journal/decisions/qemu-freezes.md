# Freezes and convergence under emulation

**Problem.** A guest froze for about 1 s per GiB at the start of each RAM copy, while the reported pause was 40 ms.

Under TCG, QEMU before 9.0 does not reset the vCPUs' TLBs after it collects dirty pages a word at a time, so later writes are
lost. An unaligned RAM size selects the other path, which scans every TLB once for each dirty page and holds the global lock
meanwhile. All pages are dirty at the first collection.

| Option for QEMU 7.2 | Why it fails |
|---|---|
| Aligned RAM, and a TLB flush after each collection | QEMU starts sending at once, so a write can fall between the copy of its page and the flush. |
| One pass, then the stop | Safe, but the pause grows with the pages dirtied during that pass. |
| A cancelled migration at boot, to clear the bitmap | Every page that the guest touches is dirty again, and an incoming QEMU cannot do it. It would help only idle test guests. |
| Several RAM blocks | Each block needs the slow path. |

These were judged from QEMU's source, not built. The padding was kept at first, and was later [found to lose writes
too](qemu-memory-stream.md#lost-writes-under-emulation); one pass replaced it. Guests of version 0.1 still have it, so the freeze is
counted: the source sends `query-status` every 10 ms, whose answer needs the same lock. For an idle guest with 4 vCPUs and 4 GiB
it reported 6.7 s, where the guest's own ticks of 1 s showed a gap of 7 s. QEMU's `setup-time` would have missed the later
collections and the throttle.

The padding is part of the VM's record. It did not prevent every loss, and [a single pass](../bugs/qemu/emulated-migration-loses-ram-writes.md)
has since replaced it.

## Refused migrations that could converge

QEMU estimates the bandwidth as bytes over elapsed time. Under TCG each collection waits for every vCPU, and a vCPU throttled to
99% sleeps for 990 ms. So a pass of 4.5 MiB took a second, the estimate fell to 4.5 MiB/s on a link of 190 MB/s, and no pass
fitted any more. Limiting the throttle is not enough: at 90%, the same arithmetic gives 3 MB within the limit of 83 ms. The relay
therefore measures the time in which bytes flow, and scales `downtime-limit` when the last pass fitted by that measure.
`avail-switchover-bandwidth` does the same from QEMU 8.2 only.

The refusal was seen across machines, and did not recur on one machine with an emulated link of 70 to 190 MB/s. The mechanism
did: we held QEMU's estimate at 20 MiB/s on a link of 190 MB/s, for a guest with 1 GiB that rewrites 4 MiB. Three migrations took
20 to 22 s before the change, and 7.6 to 8.1 s after it. A drain of six such and busier guests on one link completed both ways,
in 32 s before and 41 s after, in one run each on an overloaded machine.

From QEMU 9.2, a timer also collects dirty pages every 5 s. Counted as passes, these were all of one size, so a long second pass
was refused. A pass now ends only when the bytes that remained at its start have been copied.

## After the resume

For Debian guests under pgbench, the time from stop to resume was only a part of the gap that a client saw. Each row is one run
of `scripts/demo.sh --debian` on a loaded machine.

| The pause ends | Reported, ms | Ping gap, ms |
|---|---|---|
| At the resume | 26, 28 | 94, 143 |
| When the driver acknowledges QEMU's request to announce its addresses | 176, 176, 100 | 65, 79, 94 |
| At that acknowledgement or the first transmission (chosen) | 131, 66, 100, 112 | 161, 82, 116, 140 |

We expected the acknowledgement to come first. Linux sends it from a work queue, and answers pings earlier. The controller asks
the destination for this delay, because holding the commit's response would prolong the time in which the source is in doubt.

## A freeze before the stop

With ioeventfd, which QEMU 10 also uses under TCG, QEMU waits for the guest's disk requests before it emits `STOP`. If storage
stalled just then, only a timeout of 1 s on the progress query ended the freeze, and the same timeout aborted the slow collections
of a large padded guest. The source now fails the pending requests when its probe has been unanswered for the pause deadline,
which does nothing to a slow collection. In three runs each, the guest was stopped for 0.25, 1.04 and 1.12 s before, and for 0.26
to 0.31 s after.
