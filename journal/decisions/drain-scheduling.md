# How many migrations a drain runs, and when

## Problem

A source ran a fixed 8 migrations. With a pre-copy of 1 s, 64 VMs took 8 s even on an idle link. All sources also started in
the same instant, so 320 migrations prepared together and, one pre-copy later, paused together.

## Options

Only the last two were built, and they were measured together. The others were rejected on paper.

| Option | Judgement |
|---|---|
| A higher fixed limit | More RAM copies share one link, so each converges more slowly. The first instant gets worse. |
| A budget of bytes in flight | Small VMs on slow storage would all converge at once, and finish at once. |
| A fixed interval between starts | It caps the rate of short migrations: 50 ms makes 64 VMs take 3.2 s whatever their size. |
| An interval proportional to the running migrations | Its rate is highest in the first 100 ms, which is the spike to remove. |
| **A window that grows by one every 50 ms** | It limits only growth. A replacement starts at once, so the initial spread persists. |
| **8 busy migrations, 32 in all** | A migration with nothing to send holds no busy slot. |

The second choice helps only guests without RAM, that is stand-ins. A QEMU guest sends dirty data or RAM throughout, so its
drain still runs 8 at a time, and gains only the spread. The controller learns that a migration is idle from its progress
requests, which it repeats after 20 ms and then at half the migration's age, up to the usual 500 ms.

## Result

`flush-storm.toml` with 24 VMs per draining host, 256 KiB dirty in each (floor 1.75 s), 160 bystanders and a warm-up of 4 s,
on an idle 32-core machine. `max_per_source = 8` and `max_per_destination = 8` give the old behavior. Each pair used one build;
storage and the handoff changed between the first pair and the others.

| Pair | Scheduler | Drain, s | Pause p99 / max, ms | Bystander read / flush p99, ms | Longest bystander stall, ms |
|---|---|---|---|---|---|
| 1 | Fixed 8 | 3.82 | 46 / 56 | 36 / 189 | 227 |
| 1 | New | 3.35 | 37 / 46 | 8.7 / 21 | 24 |
| 2 | Fixed 8 | 3.45 | 37 / 47 | 12 / 55 | 61 |
| 2 | New | 2.79 | 23 / 31 | 6.4 / 14 | 24 |
| 3 | Fixed 8 | 3.39 | 32 / 43 | 13 / 66 | 82 |
| 3 | New | 2.76 | 21 / 31 | 5.9 / 15 | 20 |

The cost is the 350 ms until a source runs 8 migrations. A simulated wave with almost no dirty data and no pre-copy takes
0.26 s instead of 0.09 s, and 258 etcd transactions instead of 81, because fewer starts share one.

## The tail

Storage gives each host a fair share, so hosts with equal dirty data finish together. In the simulated storm of 400 hosts the first is empty
after 5.88 s and the last after 6.15 s, with a floor of 4.14 s, so the tail explains little of the excess.

The controller does not know each VM's dirty bytes, so it cannot start the largest first. If one VM holds most of a host's
dirty data and starts last, it writes back alone. That needs a field in the hosts' reports, and is not built.

## The interval of a small drain

The interval of 50 ms spreads the starts of 40 sources, but delayed the fourth VM of a single source by 150 ms of 1.2 s. It is now 10 ms for each
source, up to 50 ms. Its gain was not measured separately.
