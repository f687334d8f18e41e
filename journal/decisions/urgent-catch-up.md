# Urgent catch-up

**Problem.** `quarter-faults` freezes one server from 7 to 12 s of a flush storm and kills another from 17 to 22.8 s. In the
guests' histories, flushes of about 14 bystanders stalled from the kill until the restart. Reads and writes of about 30
migrated guests stalled from 2.5 s after the kill, which matches the expiry of a lease.

**Cause**, inferred from those times and reproduced by `UrgentCatchUpTest`. After the freeze, paced transfers hold all 32
catch-up permits of a shard. Small catch-ups, those of ownership logs included, wait behind them. Nothing told the server that
a quorum had come to depend on one. A frozen source added its 3 s timeout. Payload forwarding and credit waits were wrong
guesses: no request took more than 152 ms between the freeze and the kill.

**Decision.** The host marks the request urgent, and the server replaces the paced transfer with an unpaced one under a
separate limit. Not built: urgency for every overdue commit, which would end pacing in any storm; and running both transfers,
which would keep the paced one's progress but needs two concurrent imports of one log.

Simulated, the write after the second fault takes 32 ms instead of 1,392 (kill), and 58 ms instead of 1,392 to 4,393 (freeze).

Real runs, in this order, on a shared machine. They were not alternated, and the load differs too much to compare drain times.

| Code | Load average | Longest stall, migrating / bystander, ms | Time of the bystander's | Drain, s |
|---|---|---|---|---|
| Before | about 13 | 3,370 / 5,724 | the kill | 25.6 |
| After | 140 to 190 | 179 / 710 | the start of the drain | 93.1 |
| After | about 130 | 147 / 609 | the start of the drain | 70.2 |
| After | 29 to 53 | 209 / 821 | the kill | 38.0 |

The two slowest runs wrote back slowly before any fault, so they had less to catch up and are weak evidence.

**Two urgencies.** The last run still missed 100 ms at the kill, and the full storm stalled a bystander for 1.2 s. Writeback
records also made a catch-up urgent, so a guest's small transfer shared the urgent permits and the device with hundreds of large,
unpaced ones. A directed simulation confirmed it: with 64 such logs, the guest's write took 2,275 to 2,314 ms. A transfer that
only writeback needs now has its own permits and takes writeback credit, and the write takes 0.5 to 56 ms. Leaving those transfers
without any urgency was not built: behind a rebuild, a guest that never flushes would reach its dirty limit and stall for hours.

**Unpaced first pages.** Real runs then still stalled a bystander for 677, 78 and 1,058 ms, against 566, 997 and 484 ms before. Timing each
step of the transfers showed passes of 4 KiB that took 400 ms, with no wait for a permit. All imports shared one stream of the log writer,
so an urgent page waited for 32 first pages of 1 MiB. Those took no credit, a rule from before urgency existed. Three changes were
measured only together: each import has its own stream, a first page takes credit unless a guest waits, and a paced page has the size of a batch.

| One run each, alone but for two simulations | Pause p99, ms | Flush p99 in the 2 s after the freeze, ms | Longest stall, ms | Drain, s |
|---|---|---|---|---|
| Before | 44 | 62 | 107 | 26.4 |
| After | 15 | 9.6 | 65 | 23.0 |

In alternating runs, the rebuild of an empty server went from 757, 731 and 813 MiB/s to 732, 712 and 770.

In one run of the full storm with both faults, the longest stall then was 82 ms instead of 1,182.
