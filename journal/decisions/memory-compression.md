# Compressing guest RAM

**Problem.** Three cores fill 25 Gbit/s, so only sending less shortens such a drain. LZ4 shrinks the RAM of Debian guests to 38 to 46%, but takes 2.3 s/GiB, several times the rest of the relay.
On a fast link, or on busy CPUs, it would slow the copy and the guests. [The manual](../earlier-figures.md#compressible-ram-on-a-slow-link) has the current figures.

## When to compress

| Option | Assessment |
|---|---|
| Always | It is `--memory-compression always`. A channel then carries at most about 0.5 GiB/s. |
| Below a configured link speed | Not built. The speed is often unknown, and the link may be shared. |
| When the window is full for this chunk | Not built. Acknowledgements arrive in groups, so every second chunk would find space, and cost the link 2.3 times as much. |
| A credit of time: each wait for the link earns 8 times its duration, and compression spends it | Chosen. With enough CPUs every chunk is compressed. With too few, the waits vanish, and uncompressed chunks fill the link until they return. |

A window also fills behind a slow destination. Each acknowledgement therefore has the time that the destination has waited for its hypervisor, which cancels twice as much of the source's wait.
The first version bounded the credit after each event. In the simulation, a hypervisor that read in bursts then got 8% of its chunks compressed. The bound now applies once for each chunk, and allows a larger debt.

Idle CPU time comes from `/proc/stat`, every 100 ms. The budget is that time plus what compression used, less half a CPU. A plain threshold would oscillate, because compression removes the idle time that permits it.

## Measurements

Stand-ins with 2 GiB of RAM in total that shrinks to 43%, on an idle EPYC virtual machine with 32 cores; three drains each. At 5 Gbit/s the uncompressed floor is 3.44 s.

| Link | Mode | Drain, s |
|---|---|---|
| 5 Gbit/s in the daemon's emulation | `always` | 1.74-1.85 |
| The same | `auto`, counting only waits for the window | 3.03-3.51 |
| 5 Gbit/s in the kernel's `tbf` on loopback | The same | 1.87-1.96 |
| Unlimited | The same | 0.54-0.58 |
| Unlimited | `off` | 0.58-0.60 |

**Wrong guess:** that a full link always shows as a full window. The emulated link blocks the write instead, as a small socket buffer would, so `auto` hardly compressed, and a drain of Debian guests took 1.1 times
its floor. The part of a write's duration beyond 1 ns for each byte now counts as a wait too.

On a machine with a load average of 44, `auto` compressed next to nothing, as intended, but the dry run had estimated 1.5 s for a drain of 3.5 s. It now measures the idle CPUs.

## The final pass

Never compressing it looks safe, and is not: QEMU sizes the pass by the rate of the compressed passes, so it would take up to 2.3 times its limit. Always compressing it would leave a fast link idle in the pause.
A final chunk is therefore compressed only if the channel's unacknowledged bytes would occupy the whole link for the round trip and the compression. The link's rate is the configured one or the highest measured.
A rate that is too low corrects itself, because acknowledgements then empty the queue.

## Contents for benchmarks

Random RAM hides the gain, and zeros would exaggerate it, because LZ4 passes over them many times faster. The Debian guests fill their RAM with a sample of their own `/usr` and database. A stand-in's RAM
alternates 1 to 8 random bytes with a repetition of 6 to 27 recent ones, which gives 43% at 2.3 s/GiB on the Xeon; dumps of real guests took 1.7 to 2.8.

## Against QEMU's zstd

With the blocked writes counted, `auto` drained the four stand-ins in 1.71 to 1.76 s, like `always`. Debian guests went from 7.26-8.86 s to 2.85-4.20 s, with a floor of 6.7 s.
QEMU's multifd with zstd took 2.15 to 2.57 s, and on 8 cores 3.00 to 3.82 s against our 4.32 to 5.79 s.

**Wrong guess:** that LZ4 would win once the cores are scarce. No profile of these runs was taken, so the causes are inferred:

- With 32 cores the link decides, and zstd leaves about 30% of the bytes where LZ4 leaves 43%. Our link also carries the guests' writes to three replicas.
- With 8 cores, zstd runs before QEMU's TLS and sockets, which then handle a third of the bytes. Our relay moves every uncompressed byte through a Unix socket on both sides. The storage servers and the link's emulation use the same cores,
  and QEMU's disks are local files.

`multifd-compression` in QEMU cannot change during a copy, and was not built.

## zstd in the relay

Commit `60136613` has it, and a later one removes it. A channel used zstd at level 1 while it had more than half of its credit left, and compression took less than two thirds of the idle CPU time. Otherwise it used LZ4.
The builds alternated on an idle EPYC, with the four Debian guests on 5 Gbit/s. Each cell lists the drains in order.

| Cores | | LZ4 | With zstd | QEMU's zstd |
|---|---|---|---|---|
| 32 | Drain, s | 4.39, 2.91, 2.96, 3.20 | 4.15, 2.62, 2.83, 2.90 | 2.38, 2.69, 2.48, 3.15 |
| 32 | Writes completed, % | 98, 88, 97, 94 | 98, 90, 87, 82 | 97, 99, 96, 99 |
| 32 | CPU time, median, s | 45 | 49 | 33 |
| 8 | Drain, s | 7.07, 5.76, 6.29, 5.47 | 7.83, 6.22, 7.08, 4.99 | |

**Wrong guess:** that a third fewer bytes would save a third of the time. It saved 7% on 32 cores, stayed behind QEMU, and cost the guests' writes. On 8 cores it lost three of four pairs, although it should
have yielded to LZ4 there. Charging zstd's time to the credit 3 or 8 times only reduced the gain.

We infer the limit from the speeds: filling this link takes zstd 7 to 10 cores, and a guest with 1 GiB has 4 channels. QEMU runs all 16 at once, whereas our scheduler starts no copy beside more than 1 s of others,
which busy guests need. Our link also carries cache warming and three copies of each write, and QEMU's carries neither. The goal of being ahead of QEMU's zstd stays missed.
