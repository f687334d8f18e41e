# A handoff in one step

## Problem and roofline

Across machines, `kiwara.toml` paused for 26 ms at p50 and 63 ms at p99, against a goal of 50. A quarter of that fleet (10 draining
hosts, 6 servers) had the same median, with a round trip of 2.4 ms and 2.9 ms from an urgent append's arrival until it was durable.

| Serial step | Round trips | Durable commits | Calculated, ms | Measured p50, ms |
|---|---|---|---|---|
| Release, if anything is dirty | 1 | 1 | 5.3 | 0.02; 12 at p99 |
| Acquire: the request, and the epoch start of all 4 logs | 2 | 1 | 7.7 | 13.2 |
| Commit: the request, and `RESUMED` | 2 | 1 | 7.7 | 12.4 |

The guess of ten round trips was wrong: there were four. Each step takes about 5 ms more than calculated. The guest's own calls, the
wait for the second of three replicas and the destinations' shared tunnels are the candidates; they were not separated.

The release must reach the destination, and one durable record must precede the resume, or the source could resume too. The roofline
is therefore one step: 2 round trips, of which the last half only tells the source, and 1 commit.

## Options

| Option | Result |
|---|---|
| Send commit without waiting for the acquire reply | Not built. It saves a round trip, but keeps both commits. |
| Resume before `RESUMED` commits | Not built. A source in doubt could never resume, so a crash of the destination would restart the VM. |
| **The commit request includes the release, and the epoch starts with `RESUMED`** | Built, for groups without RAM to send. |

QEMU cannot use it, but its acquire step overlaps the last RAM pass. One step is thus what the disks add to a QEMU pause whose last
pass takes longer than the acquire step.

The acquire reply also showed, while the source could still abort by itself, that the destination was alive and reached every log. Without
a replacement, a destination that had lost one data log's quorum after Prepare would get the VM. Admission now asks the destination to
probe every log. If that answer is over 15 ms old when the release is ready, the source uses two steps. A failure in those 15 ms has
the outcome that a failure during Commit always had.

The destination does not wait for the data logs' epoch starts. Waiting could only keep a guest paused whose handoff is already decided.

## Gain

Pause p50 / p99 in ms, one value for each run.

| Change | 10 draining hosts | 40 draining hosts |
|---|---|---|
| Two steps (f08c80a) | 27 / 47 | 25 / 60, 27 / 59 |
| One step, and admission retries for an instant without dirty data | 14 / 25 | |
| [Larger batches](multi-machine-drain.md) as well | | 16 / 50, 16 / 44 |
| Admission also waits for its own records | | 15 / 36, 15 / 30, 15 / 31 |

The first four runs of 40 hosts alternated, and the last three followed them on the same machines. The admit phase fell from 130 to 19 ms at p50, because
one step fits the budget of 20 ms. On one machine with an emulated round trip of 2 ms, a quarter of the flush storm went from
14.1 / 18.2 to 7.5 / 10.8 ms (one run each).

The last row came from listing the slowest pauses. Most had spent about 120 ms in admission and 15 ms in a release. A latency sample expires
after 100 ms, so the very check that admitted them had appended new measurement records. The release waited for those, and then fell back to two
steps. Releases over 1 ms went from 103 of 2,560 to between 9 and 14.

## Defects found by the fault simulation

- Seed 1462 of the first version: a source in doubt fenced a quorum just after `RESUMED` had committed, and the destination was closed before it had
  reacquired. Its `DETACHED` record was rejected forever. The order is possible with two steps too. A detach or release now waits for the
  reacquisition.
- Seed 2429: a delayed drain request cordoned a host after the recovery check had uncordoned it. That was a race in the check.

[QEMU guests now take this path too](single-commit.md).
