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
Giving the final pass priority over other VMs' writeback might shorten it further, and is not built.

## When the copy starts

QEMU stops the guest as soon as the remainder fits its downtime limit, and has no mode that only copies. So `migrate` is sent
after admission. Overlapping the copy with writeback was not built: on a shared link it would move the same bytes. The cost is
that admission is as old as the copy is long, and the pause deadline has to cover storage that slows down in between.
