# Writes of a lost NBD connection

**Problem.** QEMU reconnects silently and sends its unanswered writes again. If a write of the old connection is
still waiting in the server (for a lease, or under the dirty limit), it can execute after a newer, acknowledged
write of the new connection and overwrite it.

| Option | Outcome |
| --- | --- |
| Let the old connection's requests finish | Not built: it is the defect above. |
| Cancel them when a read reports the end of the stream | Built first, and insufficient. A session at its request limit does not read, so it misses the disconnection. With a limit of 4, `WritesOfALostConnectionDoNotOverwriteLaterWrites` passed with 2 writes in flight and lost an acknowledged FUA write with 10. |
| Close older connections when a new one arrives | Not built: it breaks multi-conn clients such as `nbdcopy`. |
| Also cancel, when a new connection selects the export, every session whose peer has closed its socket | Released, and wrong twice. A multi-conn client repeats its writes on a connection that already exists, so nothing was checked. It also cancelled the requests before a `DISC`. |
| Check a connection's own socket before each of its writes | Not built: it can only drop the write, which is wrong if `DISC` follows. |
| Poll for a hang-up through io_uring | Not built: it relies on the order of two completions of different sockets. |
| Before a write, poll the export's other sockets, and wait until each closed one has ended its writes | Chosen. The closed session reads its remaining input regardless of its limits; the end of that input decides between completion and cancellation. One connection costs nothing, and n cost n-1 `poll` calls per socket read that contains a write. |

A failed reply also closed the socket, and so discarded unread requests before a `DISC`. The writer now leaves the input open
if the peer has closed.

## Memory

The byte limit was per connection and ended when a reply was queued, so 32 connections that read no reply held 2 GiB. A limit per
socket would let one client stall the other VMs of its shard. It is per export, and covers a reply until it is sent. A stalled
connection is closed only when another one needs its share, because a stopped QEMU must keep its single connection.
