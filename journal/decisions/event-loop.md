# Event loop

## Problem

Protocol code must run unchanged in production and in a seeded, single-threaded simulation, where a crash
destroys a node's coroutines at any suspension point. Production needs asynchronous sockets, `O_DIRECT` files
and `fdatasync` on one thread per shard, and a footprint that allows 400 daemons on one machine.

## Options

| Option | Evidence | Decision |
| --- | --- | --- |
| Boost.Asio 1.81 | A TCP echo probe worked, also with the io_uring backend. It compiled in 8 s per file with clang, 15 s with g++, and 22 to 44 s with sanitizers. Its speed was not measured. | Rejected. Cancellation is a request that the coroutine must then await, so a simulated crash cannot simply destroy a node. |
| Own loop on liburing | Measurements below. | Chosen. The simulator shares `Executor` and `Task`, and destroying a coroutine cancels it. |

The compiler is clang 19. In a probe, g++ 12 freed an invalid pointer, without a warning, when an aggregate or
lambda temporary with a `std::string` appeared inside `co_await`. Nearly every I/O operation here passes a
lambda temporary.

## Design

- Each iteration makes one `io_uring_enter` call, which submits the queued entries and waits until the earliest
  timer. The ring uses `SINGLE_ISSUER` and `DEFER_TASKRUN`, which need Linux 6.1.
- An operation is a heap-allocated lambda whose captures own the buffers and the descriptor. When its coroutine
  is destroyed, the ring takes ownership, submits a cancellation and deletes it on completion.
- Operations that return a descriptor do not use the ring. A cancelled `IORING_OP_ACCEPT` may already have taken
  a connection, so accept is a poll followed by `accept4`. Files are opened and closed on worker threads.
- A cancelled poll keeps a listening socket open for another iteration. The listener therefore calls `shutdown`,
  which frees the port immediately.
- TLS is a `Stream` wrapper, because the test kernel has no kernel TLS. A write is sent in batches of 256 KiB:
  at 1.9 GB/s, encrypting a 32 MiB write at once would stall the shard for 18 ms (calculated).

## Wrong guess

The first version submitted one cancellable `fdatasync` per `sync_data` call. Linux reports a writeback error to
only one call on an open file, so a cancelled or concurrent call could consume the error and let another report
success for lost data. Syncs of one file now run one at a time in a task that the caller does not own, callers
that arrive meanwhile share the next sync, and a failure is permanent. This was found by reading the code; no
test injects a real writeback error.

## Measurements

`build/test-bin/stream_benchmark`: one loopback TCP connection between two shards, alternately without and with
TLS. Ranges cover three runs on a shared 32-core virtual machine with Linux 7.3 and a load average of about 7.

| Measurement | Without TLS | With TLS |
| --- | --- | --- |
| 64 B round trip, p50 | 82-104 µs | 90-107 µs |
| 64 B round trip, p99 | 344-721 µs | 369-401 µs |
| 64 B round trip, p50, both shards on one core | 21-24 µs | 23-41 µs |
| 4 KiB request and 64 B reply, p50 | 86-98 µs | 109-250 µs |
| Throughput of 1 MiB writes | 2.55-3.15 GB/s | 0.90-1.06 GB/s |

A 200 µs timer expires 47-57 µs late at p50 and 287-655 µs late at p99.

Waking an idle virtual CPU appears to dominate the round trip: it is four times faster on one core, and two
Python processes with blocking sockets need 78-86 µs. [Polling](busy-polling.md) avoids part of that cost.

One core encrypts 1.9 GB/s (`openssl speed`) and sends 2.8 GB/s, which bounds doing both at 1.13 GB/s. TLS
reaches 80-94% of that bound, which led to [another cipher library](tls-record-layer.md).
