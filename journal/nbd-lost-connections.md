# Writes of a lost NBD connection

**Problem.** QEMU reconnects silently and sends its unanswered writes again. If a write of the old connection is
still waiting in the server (for a lease, or under the dirty limit), it can execute after a newer, acknowledged
write of the new connection and overwrite it.

| Option | Outcome |
| --- | --- |
| Let the old connection's requests finish | Not built: it is the defect above. |
| Cancel them when a read reports the end of the stream | Built first, and insufficient. A session at its request limit does not read, so it misses the disconnection. With a limit of 4, `WritesOfALostConnectionDoNotOverwriteLaterWrites` passed with 2 writes in flight and lost an acknowledged FUA write with 10. |
| Close older connections when a new one arrives | Not built: it breaks multi-conn clients such as `nbdcopy`. |
| Also cancel, when a new connection selects the export, every session whose peer has closed its socket | Chosen. Both cases pass. It costs one `poll` per existing connection at the handshake, and nothing per request. |
