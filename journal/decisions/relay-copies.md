# Copies in the relay of guest RAM

**Problem.** `handoff-host` used 0.6 CPU s/GiB on each side on a Xeon, against a goal of 0.4, and made ten passes over each byte together with QEMU. In a profile of a drain of four
guests, the relay's threads had about half of all samples. Of all samples, the two receives had 5.4%, the cipher 6.0%, the copies into sockets with the zeroing and accounting of their pages 6.6%,
the two `memcpy` calls 2.1%, and context switches and wake-ups 8.2%.

Two kinds of virtual machine with 32 cores were used. The Xeon was shared, with a load average of 6 to 100. The EPYC was idle. Guests were emulated, and the network was loopback.

## A model first

Four threads with blocking sockets, one channel and no QEMU, on the Xeon at a load of 10. Each cell is the range of 2 to 5 runs.

| Send path | Source, s/GiB | Destination, s/GiB | GiB/s |
|---|---|---|---|
| `send`, cipher into a 16 KiB buffer and `memcpy`, as before | 0.36-0.40 | 0.48-0.58 | 1.2-1.4 |
| `send`, without the `memcpy` | 0.35 | 0.50-0.53 | 1.2-1.4 |
| The same, with 1 MiB for the Unix socket | 0.38-0.40 | 0.36-0.40 | 2.3-2.5 |
| `vmsplice` and `splice`, with that socket | 0.32-0.55 | 0.27-0.37 | 1.8-3.0 |
| `sendfile` from a memfd, with that socket | 0.39-0.44 | 0.39 | 2.2-2.3 |

**Wrong guess:** that the two `memcpy` calls were the cost. They stay in the level 1 cache. The destination's socket of 208 KiB, which is smaller than a chunk, cost more: each write slept.

## Each change in the real relay

One guest with 1.5 of 2 GiB populated, on the EPYC. Eight clusters with one variant each took turns for 5 drains. Cells are the median and the range.

| Variant | Copy, ms | Source, s/GiB | Destination, s/GiB | Decision |
|---|---|---|---|---|
| Copying sends | 890 (864-908) | 1.62 (1.59-1.75) | 1.45 (1.37-1.57) | |
| Spliced sends from reused buffers, and the larger socket | 556 (554-575) | 1.24 (1.20-1.27) | 1.13 (1.07-1.15) | Kept |
| That, and the cipher writes directly into those buffers | 561 (488-571) | 1.20 (1.12-1.22) | 1.07 (1.02-1.12) | Kept for RAM only: [disk writes](tls-record-layer.md#wrong-guess-no-copy-is-fastest) were not faster with it |
| Spliced, with at most one acknowledgement in 0.5 ms | 562 (550-581) | 1.23 (1.18-1.28) | 1.10 (1.07-1.15) | No gain |
| Direct, fewer acknowledgements, and chunks that ignore the window | 538 (531-573) | 1.17 (1.14-1.21) | 1.08 (1.06-1.10) | No gain; a slow link needs small chunks |
| Direct, fewer acknowledgements, and a sleep of 30 µs after a short read | 569 (545-593) | 1.24 (1.18-1.28) | 1.10 (1.05-1.15) | No gain |
| Direct, fewer acknowledgements, 2 channels instead of 4 | 960 (902-1,019) | 1.11 (1.05-1.16) | 0.99 (0.91-1.04) | |
| The same with 8 channels | 407 (401-415) | 1.43 (1.39-1.46) | 1.30 (1.26-1.35) | Kept on fast links |

**Wrong guess:** that the relay woke for each 32 KiB packet of QEMU's socket. Its chunks averaged 160 KiB, so batching had nothing to gain.

Eight channels cost a fifth more CPU time, and their pause was 15.8 ms against 13.8 to 15.9 for the others. Each channel's socket holds about 200 KiB at the stop, which is 2 ms at 100 MiB/s. So a source uses more than
four only once its link is known to carry 1 GiB/s.

With four guests of 1 GiB at once, the 32 cores were the limit: the drain took 1.10 s (1.05-1.17) with copying sends, 0.98 s (0.94-1.01) with spliced ones, and 1.19 s (1.17-1.20) with two channels for each guest.

## When a spliced buffer is free

The kernel reads a spliced page until the receiver has copied it. A buffer that is reused earlier would corrupt guest RAM, on the Unix socket without any check.

| Socket | Proof that the bytes have been read |
|---|---|
| Unix | `SIOCOUTQ` counts the memory of every packet that is not completely read, so it bounds the unread bytes. |
| TCP | Only the destination's acknowledgement. TCP's own arrives while the pages are still in the receiver's queue on the same machine. |
| Either, at the close | None is needed. The buffers are a mapping of their own, which is unmapped and never reused. |

`MSG_ZEROCOPY` has completions, but loopback copies its pages, and Unix sockets lack it. The final pass is not spliced on the source: it has no window, so it would fault in new buffers during the pause. A channel
starts to splice after 16 MiB, so a small guest pays for no pipe and no huge page.

## The limits

The finished relay alternated with the previous one (`680597bf`) on the idle EPYC. It also has the new scheduler of copies.

| | Before | After | Goal |
|---|---|---|---|
| One guest, Gbit/s, 7 migrations; QEMU with TLS has 10.0 | 16.4 (14.6-16.8) | 34.8 (24.9-35.7) | 25 |
| Its pause, ms | 14.6 (11.7-16.9) | 13.0 (11.5-14.8) | |
| Its source, s/GiB | 1.53 (1.51-1.65) | 1.39 (1.14-1.53) | 0.4 |
| Its destination, s/GiB | 1.28 (1.24-1.44) | 1.28 (0.99-1.33) | 0.4 |
| Four Debian guests, s, 3 drains; Ceph takes 1.86 (1.81-3.33) | 1.26 (1.17-1.27) | 1.09 (1.08-1.11) | 0.61 |
| The machine's CPU time for that drain, s; Ceph takes 33.5 | 22.0 | 19.3 | |
| Writes that those guests completed during the drain | 90% (86-92%) | 79% (78-82%) | 95% |

Eight channels spend what splicing saves. Each guest stalls for about 110 ms after its resume, which is a larger share of a shorter drain; that explains [only a part](drain-timeline.md#the-writes-that-guests-complete) of the last row.

**CPU time.** On this EPYC the cipher library runs its AVX2 code, without VAES. In a profile with 4 channels, encryption and decryption are 40% of the hosts' 2.3 s/GiB, so each alone exceeds the goal, at about 0.46.
The two receives take 10%, and wake-ups and context switches 12%; no other function has more than 2.2%. The model, with one channel, no TLS framing and no acknowledgements, needs 0.63 to 0.74 and 0.52 to 0.58 there.
The relay takes about twice that, and **the gap is not explained**. Its many threads may share physical cores and cross more cache boundaries, which the virtual machine hides.
On the Xeon, which has VAES, the model reaches 0.3, but that machine was never idle. At a load of 20 to 25, the relay went from 1.06 and 0.92 to 0.78 and 0.67 there. The goal is not shown on any machine.

**The drain.** Its 19 CPU seconds are 0.6 s of all 32 cores, and the command, the staggered starts, QEMU's start and the end add about 0.2 s in which little is copied. On the Xeon those were 40 to 55, 30, 60 to 95 and 20 ms.
They were not shortened. A third of Ceph's time would need the whole copy in 0.4 s, or at most 13 CPU seconds with no core idle. Four emulated guests and the two hosts' ciphers compete for those cores, which separate machines would not do.
