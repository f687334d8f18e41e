# The Kiwara scenario on 40 servers

**Problem.** `scenarios/kiwara.toml` had 8 storage servers instead of the customer's 40, which hid that [no clone started on a larger pool](../bugs/host/large-pool-refuses-base-image.md).

## Runs

Each row is one run, at `669fd618` or `ae136659`, with 400 hosts and 12,000 VMs on one machine with 32 cores.

| Shards of each server | Machine | Result |
|---|---|---|
| 2 | Shared with builds and tests | 12 of 2,560 VMs moved. The others were refused for their pause estimate, and 52 GB of data then filled the disk. |
| 2 | Idle | 66 VMs moved in 200 s, with 2,910 refusals and 67 GiB of disk space. Interrupted, without an audit. |
| 1 | Idle | All VMs moved in 66 s, with 0 violations and 44 GiB of disk space. Pause: 31 ms at p50, 174 at p99, 277 at most. 258 attempts were refused, and 2 aborted. |
| 1 | Idle | 931 VMs moved in 261 s, with 4,961 refusals and 75 GiB of disk space. Interrupted, without an audit. |
| 1 | Idle | All VMs moved in 50 s, with 0 violations and 42 GiB of disk space. Pause: 26, 156 and 257 ms. 64 attempts were refused. |

The wrong guess was that only the other work had spoiled the first run.

## Decision

The scenario has one shard for each server, and **still stalled in one of three runs**. Each stalled run on the idle machine kept 27 cores busy, and its pause estimates exceeded the budget. That was not profiled; each host connects to every shard that holds one of its logs, and an image spans 32 logs.
The pause is far above the 11 ms at p99 that [8 servers had](past-measurements.md), so one machine says little about it at this size. Separate machines were not tried.
