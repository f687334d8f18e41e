# A release without a record

## Problem

The pause had three durable commits in a row: the source's release record, the destination's epoch start, and its `RESUMED`
record. Under a storm each costs about 2.7 ms, and across machines a round trip more. No code read the release record.

## Options

| Option | Commits in a row | Result |
|---|---|---|
| The source sends the record and the acquire request at once | 2 | Not built. The destination's append is also a fence, so where it arrives first, the record is rejected for good. |
| The destination writes the record with its epoch start | 2 | Not built. It would prove nothing that the epoch start does not. |
| **No record** | 2 | Built. |
| Commit together with acquire | 1 | [Built later](one-step-handoff.md). QEMU may commit only after its last RAM page, so only stand-in guests and standalone disks gain. |
| Resume the guest before `RESUMED` commits | 1 | Not built. The source could then resume its copy too. |

The record seemed to prove that the source was still the owner. But a takeover could always follow it, so the proof that counts is
the destination's own commit at e+1, which a takeover's fence rejects. Epoch e+1 is still given away once: the source continues
only at e+2, and a restarted one at m+3. The [SPIN model](model-checking.md) had already found no counterexample without the wait.

One wrong step: the first change of the model merged the release with its delivery. Removing the guard `fence_condition` then gave
no counterexample, which showed that the model had lost the case of a release that never arrives.

## Gain

`flush-storm.toml` with 160 migrating VMs, at `b0d1e52` and `00939b3`, alternately on an idle machine:

| | Pause p50, ms | Pause p99, ms |
|---|---|---|
| With the record | 9.7, 8.4, 8.6 | 15.8, 15.8, 13.5 |
| Without | 6.6, 6.3, 5.8 | 10.6, 12.3, 10.7 |

The guest's first read after the pause is of its last write, which was committed too late for a round of warming. Sending up to
96 KiB with the last delta lowered that read from 0.9 to 0.2 ms at the median (one run each). The change in the pause was within the noise.
