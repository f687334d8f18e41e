# One failed pthread_create aborted a daemon

**Found by** an independent test of resource limits, model-run.

**How it showed.** With `RLIMIT_NPROC` lowered for 5 s, the host or all storage servers ended with SIGABRT.

**Cause.** `PageRegion` and `WorkerPool` create threads at run time, and nothing caught the exception. RocksDB does so too, when a shard is
opened again.

**Fix.** A page region leaves the faults to its user. A worker pool has one thread from its start, and queues for the existing threads if it
gets no other. RocksDB opens its files on the calling thread. A memory transfer runs on the shard's own thread, and a call of libvirt fails
until its client has a thread.

**Cost.** One idle thread for each pool.

**Test.** `ThreadFailureTest`, `LibvirtClientTest`
