# NBD request path

**Problem.** Every cache hit passes through the NBD server, so its cost per request bounds the throughput of a core.

**Design.** One receive call reads many requests into a shared buffer; write payloads are slices of it. Each request
is one coroutine. All replies that are ready leave in one `sendmsg` that refers to the device's buffers. No other
design was built.

**Measurement.** One io_uring shard and a Unix socket; the device is a flat 256 MiB buffer, so the figures exclude
the cache. fio's `nbd` engine, uniform random 4 KiB requests, three runs of 2 s on a shared 32-core virtual machine.

| Load | Requests per second | Server CPU |
| --- | --- | --- |
| Read, 8 connections at depth 16 | 267,000; 262,000; 242,000 | 1 core |
| Write, 8 connections at depth 16 | 177,000; 186,000; 140,000 | 1 core |
| Read, 1 connection at depth 1 | 13,300; 10,100; 11,600 | 0.4 core |

In a fourth read run (235,000 per second), 90% of the server's CPU time was in the kernel and about 0.4 µs per
request in user space. Pooling coroutine frames or reply headers could therefore gain at most 10%, and was not done.
