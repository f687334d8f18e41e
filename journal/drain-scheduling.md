# How many migrations a drain runs, and when

## Problem

A source ran a fixed 8 migrations. With a pre-copy of 1 s, 64 VMs took 8 s even on an idle link. All sources also started in
the same instant, so 320 migrations prepared together and, one pre-copy later, paused together.

## Result

`flush-storm.toml` with 24 VMs per draining host and 256 KiB dirty in each (floor 1.75 s), on an idle 32-core machine.
`max_per_source = 8` and `max_per_destination = 8` give the old behavior.

| | Drain, s | Pause p99 / max, ms | Bystander read / flush p99, ms | Longest bystander stall, ms |
|---|---|---|---|---|
| Fixed 8 | 3.82 | 46 / 56 | 36 / 189 | 227 |
| Growing window, 8 busy | 3.35 | 37 / 46 | 8.7 / 21 | 24 |
