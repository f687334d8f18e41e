# A storage outage during a migration

**Problem.** With two of three servers frozen for 20 s, the vCPUs were held for all of it in two cases: an outage that began during
the RAM copy, and one that began between the acquire and commit requests.

## During the RAM copy

Admission ran once, before a copy of any length, and QEMU chose the instant of the stop.

| Option | Outcome |
|---|---|
| Abort the copy when admission fails | Not built: a short stall would discard minutes of copying. |
| Set QEMU's `downtime-limit` to 0 meanwhile | Not built: it is particular to QEMU, which should still complete when no dirty page is left. |
| Pause the RAM stream, which passes through the host | Chosen. In a 30 s outage the guest was never stopped. |

An outage can still begin just before the stop. QEMU then waits for every request of the guest, and the host used to fail only
flushes. The NBD session now cancels and fails any request, which also removed a task from every flush.

## After the commit request

The destination waited for its `RESUMED` record, and the source for the destination.

| Option | Outcome |
|---|---|
| The destination starts the vCPUs without the record | Not built: if only the destination has lost storage, the guest hangs there, and the source can no longer take it back. |
| The destination gives up by itself at the deadline | Not built: if its answer is lost and the record commits, the source concludes that it has resumed, and the VM is lost. |
| The destination answers "not yet", and the source revokes | Chosen. The revocation is sent only over a link that has just worked, is repeated for 3 s, and the source does not consult storage meanwhile. The vCPUs were stopped for 0.9 s with a deadline of 0.85 s. |

With both fixes, 40 migrations of a busy 128 MiB guest had two servers frozen for 4 s at a random time near the stop. The vCPUs
were stopped for at most 258 ms, with a deadline of 250 ms. Three outages hit the pause itself, 23 paused the copy, and 14 came too late.

The VM is still rebooted if the link fails within that one round trip, stays down for 3 s, and storage commits `RESUMED` but not the
`SURRENDERED` record behind it. No exchange of messages can close that window.
