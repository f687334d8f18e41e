# Intermittent test failures

## Problem

CI failed once on the QEMU scenario without revalidation, which reported no violation. To find the others of its kind, every
test on real processes, clocks or threads was read, and the suites ran repeatedly on 32 cores at a load average of 75 to 120,
beside a writer that synced 768 MiB every few seconds. After the fixes, 19 pytest runs and 18 unit runs on 8-core machines, and
about 12 of each in shards on 2-core machines, had no failure.

## Observed

| Failure | Rate | Cause | Fix |
|---|---|---|---|
| No stale read in QEMU without revalidation | 2 of 60 | A random guest write had to hit an already warmed block during a short drain: 0 to 16 errors a run. The 16 MiB of initial dirty data were exactly what warming sends again, which hid their stale hole. | 64 MiB on the first disk, whose first update precedes every commit, and a full read at shutdown. 48 of 48 runs fail without the guard and pass with it. |
| A `disk transfer` was aborted after 355 ms | 1 suite run | The default pause deadline is 250 ms. | Handoffs that must complete in one attempt have a long deadline. |
| The etcd test crashed in `exit()` after it had passed | 2 of about 1,900 | Inferred: `strace` shows gRPC starting its shutdown thread during `exit()`, which finalizes OpenSSL. Five attempts to widen the race produced no core dump. | After the first channel, `exit()` skips the finalizers. The command line and the controller had the same race. |
| The etcd test timed out with a member frozen | 1 | **Unknown.** etcd's output was discarded. The test also released its ephemeral ports before etcd bound them. | Ports come from the port registry, and a failure prints the logs. It did not recur in about 1,900 runs. |
| A fuzzer's inputs differed between runs with one seed | Every run | Address randomization, and a corpus reload every second | `setarch -R` and `-reload=0` |
| ThreadSanitizer reported a race in `RoutesByShardKeyWithTls` | 20 of 400 | Concurrent first handshakes made OpenSSL decode the shared CA certificate's extensions. | They are decoded when the context loads; 0 of 1,000 runs fail. |

## Found by reading

- `kill(SIGSTOP)` returns before the threads stop. The harness now waits for them.
- An incoming disk may read the replica that has not applied a flush. The harness waits until the replicas match.
- A delayed delivery counted rejections after a fixed 1.2 s, and a `cancel` fault had 0.5 s to arrive.
- Without the final flush, 30 migrations on an idle machine lost as few as 7 writes, and faster storage would lose fewer. A
  migration whose writeback is capped below the guest's rate now precedes them. It alone lost 4 to 18 in each of 12 runs.
- pytest had no timeout, and a mutation test took 489 of its 900 s under AddressSanitizer.

## Rejected

- More migrations or a longer hold for the QEMU test only make the stale read likelier. Repeating them until a read is stale can
  end in a guest panic instead, on stale ext4 metadata.
- `OPENSSL_INIT_NO_ATEXIT` comes too late, because a library's constructor initializes OpenSSL before the program's.

## Left as they are

- A simulated test that once seemed to hang is deterministic: one trace hash in 200 processes. Two runs of all simulated
  tests had the same hashes too.
- Two other real-process tests without a guard use random load. Their fewest violations in six loaded runs were 267 (epoch
  check) and 871 (revalidation), and each needs 1.
- A fault in a phase must land within its hold, which is 4 s in the QEMU tests and 1 s in `faults.toml`.
