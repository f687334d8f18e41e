# Event-loop turns on large shards

**Method.** A temporary timer signal recorded a backtrace in each turn over 2 ms of CPU time, on a shared machine, in the aged-pool scenario and
with 30 TB of synthetic data on each server.

| Work | Longest turn | Grows with | Outcome |
|---|---|---|---|
| Recovery copies and checks the usage of all segments | 120 ms | Segments | Steps of 256 |
| A start copies the directory listing | 81 ms | Segments | Stays on the worker thread |
| A checkpoint and each collected segment visit all logs | Not seen | Logs | Only logs with tail data |
| Loading the replicas before serving; destruction at a stop | 6 ms | Logs | Unchanged |
| Allocation of bulk memory, probably its first page faults | 7 ms | | Unchanged |
| Applying a batch of 512-byte extents | 9 ms | Batch size | Unchanged |
| Copying the changed logs for a checkpoint | 2 ms | Active logs | Unchanged |
| A host builds a record of scattered sectors | 6 ms | Record size | Unchanged |
| The controller sends a chunk of an export | 4 ms | | Unchanged |

Afterwards, the longest turn of a server during five waves on an idle machine was 11 ms at 30 TB, and 8 ms when empty.

## Second pass

The same method, at 30 TB on a shared machine.

| Work | Longest turn | Outcome |
|---|---|---|
| A start adds up the sizes of all segments | 12 ms | Steps of 256 |
| A start lists the data directory twice, to see whether it is empty | 6 ms | Reads one entry |
| Creating the thread that populates huge pages, which waits for a running population | 8 ms | One thread for the process |
| A burst of allocations outruns that population | 8 ms | A storage shard populates 16 MiB at its start |
| The controller sends a chunk of an export; a page of a list | 2.5 ms; 4 ms | 256 KiB and 128 KiB instead of 1 MiB |
| Loading the logs before serving; the first checkpoint | 3 ms; 2 ms | Unchanged; they grow with the logs |
| The controller starts gRPC and loads its records | 9 ms | Unchanged |

On an idle machine, the controller's long turns fell from 34-109 in each wave to 0-4, and 19 in the first wave at 30 TB. The servers' in that wave fell from 22 to 10. Those 10 were
not traced. The hosts had 52 in the first wave of an empty pool, and 67 at 30 TB.

The p99 pause at 30 TB was 9.6 ms, against 5.9 ms when empty; an earlier series had 6.7 and 5.7 ms. The medians are equal, and 3 TB shows no increase. The cause is not known:
the one run with a breakdown of the pause met an overloaded machine.

## Third pass: the first wave

With a breakdown of every wave, only the first one at 30 TB stood out, in its `flush` part: 22 to 191 ms at p99 in four runs on a loaded machine.
The first guess, appends that wait for the first checkpoint, was wrong. A log of slow batches showed writes of 30 to 70 ms on all shards
within 0.1 s, early in the first wave.

A large shard allocates segments of the maximum size, which in the benchmark's tmpfs costs CPU time. `fallocate` went through the ring, and our reading is that io_uring
starts another worker only when the running ones sleep, so writes that need a worker waited behind it. It now runs on the shard's own threads, like the other metadata calls.
On ext4 an allocation is short, and no gain was measured there.

| 30 TB, three alternating runs on an idle machine | Through the ring | On a thread |
|---|---|---|
| First wave: pause p99, ms | 13.7, 18.5, 6.6 | 7.2, 6.0, 9.0 |
| First wave: longest pause, ms | 40, 30, 10 | 10, 8.6, 11 |
| Median p99 of 18 waves, ms | 7.0 | 6.7 |
| The same of 6 waves on an empty pool | 6.8 | 6.5 |

The unchanged code thus had a ratio of 1.03 here, so the 1.6 of the second pass was mostly the machine: runs whose virtual CPUs waited longer also had longer pauses.

The scrub starts a minute after the server, so earlier series mostly missed it. It leaves the pause alone, but lengthens the drain from 3.1 to 3.8 s. Its share of 1/64 applies only while
the engine has a bulk write queued or in flight. That was left alone: the scrub's 50 MB/s are a quarter of the emulated device, and a few percent of an NVMe drive.
