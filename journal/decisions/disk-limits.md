# Rate limits that cost the pause nothing, and figures for each disk

**Problem.** An operator could neither find the disk that slowed its neighbors nor limit it. A limit is easy to enforce, but QEMU stops a guest by waiting for every
queued request. With 32 requests at 10 IOPS that is 3 s.

## Delay the reply, not the request

| Option | At the stop |
|---|---|
| Queue requests before the cache, as QEMU and Ceph do | The held writes enter the cache together, and the final flush sends them. Not built. |
| Execute at once, and delay the reply | The held writes have already been written back, and the held reads have their data. No write is reordered, and nothing that waits for requests in flight waits for a limit. |
| QEMU's own throttle | It lifts itself at a stop, but covers neither standalone disks nor stand-ins, and conflicts with a tenant's `blkdeviotune`. Not built. |

The second is also what the cache's write throttle does. The NBD server bounds a connection's unanswered requests, so a client cannot get ahead by more than that.
A delayed reply checks the lease again, so a fenced host acknowledges nothing late.

Each request reserves its tokens when it completes, and sleeps until the time that results. There is no queue and no timer for a disk. A burst is a second bucket.

## What the pause needed

Simulated, with 32 requests queued at 10 IOPS. Each row removes one part; with all of them the pause is below 25 ms.

| Without | Result |
|---|---|
| The suspension from the stop | The handoff aborts at its deadline of 250 ms |
| The suspension while a QEMU without a trace does not answer | A pause of 3.1 s |
| The admission's estimate from the requests' undelayed latency | Such a QEMU is not migrated, because the queue divided by the limited rate is 3 s |

Suspending the limits for the whole memory copy would have needed none of these, but a copy can last minutes. A hypervisor that shows its stop at once is exempt from the second rule,
because a loaded QEMU often needs 5 ms for an answer.

The simulation missed one case. Stand-in guests at 5 IOPS never migrated: 16 attempts aborted, with pauses of 0.4 to 8.4 s. A stand-in counts the stall before its stop, and a limit causes such stalls.
Each abort also released a queue whose tokens stayed spent, so the next stall was longer. A released request is now refunded, and a stand-in gets one reply for each operation just before its stop. The same guests then paused for 6 ms.
Releasing all replies would have put a whole queue of new writes into the final flush.

Real guests with 32 writers, on a machine at a load average of 40 to 50, alternating in pairs:

| Pause, ms | At 20 IOPS | Without a limit |
|---|---|---|
| QEMU 10, `vm migrate` | 22, 38, 43, 19 | 156, 18, 36, 35 |
| An adopted domain, `virsh migrate` | 71, 88, 65, 76 | 58, 52, 83, 132 |

An independent test at 4 KiB/s and 1 IOPS found three more cases, all with adopted domains:

| Case | Cause |
|---|---|
| A reload failed after 60 s, and a graceful stop took 100 s, with the guest frozen | The pause of a domain without `error_policy='stop'` did not suspend the limits. Only reads showed it, because the host interrupts the writes of a stopped guest. |
| `virsh destroy` took 10 s, until libvirt killed QEMU | QEMU completes its queue before it exits. |
| A migration after a crash of the daemon was refused, with estimates of 532 and 201 ms for about 32 requests | The mean latency was that of the requests that had waited for the restart, and no later one corrected it, so it now expires. The estimate also counted the requests that had been executed already. |

## Moving with the disk

Limits are a field of the disk's layout, which already reaches every owner, every destination and the records that survive the daemon. Layouts can arrive out of order, so the field has a version. It is the
controller's time, unless that is below the last one, so a catalog that has lost a change does not reuse its version. The layout's digest includes it, which lets a new leader finish a delivery.

The credit does not move. Sending it would add a field to the commit for little gain, and a full credit on arrival would give a saturating guest a burst for each drain, so it starts empty.

## Figures

| Option | Cost |
|---|---|
| Counters for each disk in every report | Every report changes, so the leader's work grows with the fleet's disks. Not built. |
| Hosts measure while `disk top` asks | One call for each host, and nothing otherwise. The percentiles are those of the interval. |

A host counts into one histogram for each operation, and into three counters for each disk. Only the 32 busiest disks of a shard get series, chosen at the scrape, and only above a floor:
metrics had never named a healthy VM, and most disks need no series.

A limit's delay was first meant to be a cause in `vm history`. A guest at its limit would then have put a wait into every report, and hidden the longest real one, so it is left out.
