# A launcher that outlives the host's daemon

## Problem

`kill -9` of `handoff-host`, or one failed check in it, killed every guest of the host and lost their unflushed writes. A Debian guest was back after 91 s, and three crashes
in three minutes fired no alert. An upgrade flushed all dirty data and emptied the base-image cache. This entry is about the processes; the cache's layout has its own.

## Who holds the memory and the sockets

| Option | Result |
|---|---|
| systemd's file descriptor store | No code, but a local cluster or a script has no systemd, `SIGKILL` of the started process could no longer stand for a crash of the machine, and systemd's watchdog does not know which event loop hangs. Not built. |
| `handoff-supervisor` | It must never block, runs only while there are QEMU guests, and one of 0.2.0 outlives the upgrade and refuses new messages. Not built. |
| A parent that creates the memory and the sockets | It would have to know the shard count, the paths and the cache, and it is not replaced in an upgrade. Not built. |
| **A parent with a generic descriptor store** | The daemon creates everything and sends it by name. The parent knows only the data directory's lock and one page of counters. |

The kill pipes go into the same store. Both ends then stay open until the launcher ends, so the one mechanism gives both meanings: guests survive the daemon, and die with
the launcher.

A prototype had measured a QEMU stall of 1,005 ms without the retained listening socket, because QEMU's first reconnection fails and the second follows a second later, and 61 to 68 ms with it.

## Group records

They are the `SuspendedGroup` messages of a graceful stop, written at each transition and once a second, so a crash, a reload and a restart share one adoption. They are in a second
memfd, in two alternating checksummed copies. A file in the data directory would put a stalled or full file system inside the pause, because a destination saves its record just before
`RESUMED`, and erases it before it answers a revocation.

A source needs no record of its phase. An adopted guest that is stopped stays stopped, and its resume gate closed, until the disks have been reacquired, which is safe in every phase.

The graceful stop stays, although a reload was meant to replace it: when the launcher exits, the memory goes with it, and 0.2.0 has no launcher.

## Signals

- **`SIGSTOP`** cannot be forwarded, and tools freeze a host by its `pid`. The daemon reads its parent's state every 50 ms and stops itself. The launcher counts silence in its own ticks, so a
  thaw or a paused machine is no hang.
- **`SIGTERM`** is forwarded as a message. As a signal, Ctrl-C would reach the daemon twice, which forces an exit without a flush.
- **A reload** is `handoff-host reload PID`, which first checks that the process is a launcher. A plain `kill -USR2` in the unit file would kill a running 0.2.0 and its guests.
- **The backoff** ends at 1 s, below the storage lease of 3 s. The launcher never gives up, because it has the only copy of the dirty data.

## Core dumps

`MADV_DONTDUMP` on the cache is not enough: NBD buffers, relayed RAM and consoles are on the heap. `coredump_filter` alone cannot keep the stacks. So the filter excludes all memory,
and the handler of a fatal signal marks everything except static data and its own stack, and only then widens the filter. If the handler cannot run, the dump has too little, not too much.

## Measurements

[The performance page](../earlier-figures.md#daemon-restarts) has the campaign and the stalls. Those are of `1c620f15`, on an AMD EPYC virtual machine that ran nothing else.
The first runs shared 32 cores with other work, and all but two had a nice value of -10. The reacquisition took 50 to 250 ms in them.

| The kill follows the writes | Load average | Stall of each run, ms | The old daemon's exit, ms |
|---|---|---|---|
| By 45 s, with the cache in huge pages | 84, 120, 126 | 371, **881**, **1,280** | 55 to 75 |
| At once, with about half of it in huge pages | 90 to 160 | **1,719**, **1,895**, **2,158**, **2,207**, **2,261** | 830 to 1,290 |

The first wrong guess was that the stall is the new daemon's recovery. Directly after a fill of 32 GiB at 700 MB/s, 0.8 to 1.3 s of it were the old daemon's exit: the kernel unmaps the cache before it
closes the connections, and only 15 to 21 GiB had been collapsed into huge pages by then. A helper process that shares the address space would take that off the path on any host. It was not built, because it would
also keep the io_uring mappings, and with them the connections, and would double the host's memory in every tool that sums processes.

### Unmapping what the collapse has not reached

| For 1 GiB of a memory file, at a load average of 30 | Seconds |
|---|---|
| Collapse ahead of the writer | 0.26 to 0.76; 2.4 at the machine's first use of that memory |
| Collapse behind it, which copies | 0.9 to 1.2 |
| `MADV_DONTNEED` of its small pages | 0.07 to 0.09 |

A collapse that has fallen behind is slower, so it stays behind. The exit pays only for pages that are mapped, so the population thread now first unmaps those that the writer has passed. The file keeps them, and a later access costs a minor fault.

| The kill follows the writes at once; alternating runs | Stall before, ms | After |
|---|---|---|
| 24 VMs with 12 GiB, on a Xeon at a load average of 20 to 33 | 580, 667, 545 | 210, 390, 230 |
| 64 VMs with 32 GiB, on an idle EPYC | 358, 367 | 384, 325, 371 |

**Wrong guess:** that a fast fill always leaves small pages. The idle machine met the goal without the change. The runs at a load average of 90 to 160 were not repeated; their 0.9 s beside the exit would still miss it.
More threads for the collapse were not built, because they need the CPU time that such a machine lacks.

## What the first runs found

- A source that had restarted did not tell its destination, whose QEMU then lived until its idle timeout. The record now names the destination.
- The launcher hides a failed check from a test that only looks at guests. The test fixture and the scenario runner now fail on a crash that nothing injected.
- The adoption first reused the loop of an abort, which repeats `cont` until the guest runs. A domain that had not yet reconnected its disks stopped again about every 0.4 ms, and those events displaced a recorded panic from the log.
