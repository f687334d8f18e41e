# Overwrites failed with ENOSPC on a pool that was 75% live

**Found** twice without a proven cause ([full servers](../../decisions/full-servers.md), [data path](../../decisions/data-path-tuning.md)). Reproduced with fio over NBD on servers of 512 MiB with shrunk
thresholds, and then in the simulation with the default ones.

**Cause.** When a throttled append got its turn, all waiting appends of its log were admitted with it, which could be many times what a pass reclaims. The next pass
remembers at most a quarter of the reserve of that, so the free space sank with each burst until the server reported that it was full.

**Fix.** Waiting appends are admitted one at a time. While garbage can be collected, none is admitted below two reserves, whatever the passes have allowed.

**Failed attempt.** The lower bound alone: one burst was larger than the distance from it to the full state.

**Cost.** Writes wait longer on a server that is almost full. A small server still fills earlier, because its reserve is a larger share: one of 256 MiB at about 79% live.

**Test.** `OverwriteBurstTest`.
