# The cost of block status

## Problem

Two scans cost far more than their answers.

- An image has 4 MiB segments, and a request for its allocation ended at the segment. Mapping or exporting a 256 GiB clone with 1 MiB
  of data took 65,536 round trips.
- QEMU asks for one extent at a time (`NBD_CMD_FLAG_REQ_ONE`), in `qemu-img map`, `convert`, block copies and backups. For each, the
  host examined up to 4,096 cache entries and fetched up to 2,048 extents from storage, and then sent the first.

## Options

Only 2 and 5 were built.

1. **Read the segments concurrently.** The cost stays proportional to the size: 4 million requests for 16 TiB.
2. **Ask each log once for the whole range, and merge.** A log is unallocated in the other logs' segments. The first log is asked alone,
   and the others only as far as its answer reaches, so a fragmented disk with 32 GiB segments does not fetch 7 answers in vain.
3. **Pass the extent limit down to storage.** One round trip and one index lookup for each extent would remain.
4. **Keep data extents in the cache's allocation map.** That map is sent to a migration's destination, and a scan would evict its holes.
5. **Keep the last answer from storage, minus what has changed since, and examine few entries first.** A request for one extent examines
   8 entries, then 64, 512 and 4,096 while it has found no boundary.

## Results

On a loaded 32-core machine: one run before, three after.

| Command | Change | Before | After | Control, after |
|---|---|---|---|---|
| `nbdinfo --map` of the clone | 2 and 5 | 25,054 ms | 23, 36, 48 ms | 38, 52, 36 ms without a base image |
| `disk export` of the clone | 2 | 15,240 ms | 92, 117, 129 ms | 84, 108, 100 ms without a base image |
| `qemu-img map` of 8,192 extents | 5 | 17,655 ms | 288, 338, 440 ms | 346, 488, 434 ms with `qemu-nbd` |
