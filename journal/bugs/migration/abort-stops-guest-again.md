# An abort stopped a resumed guest again

**Found by** an independent test of the pause, model-run.

**How it showed.** After a cancellation had resumed a guest with 1,024 queued writes, it stopped again for about 1 s in 6 of 16 attempts.
`pause_ms` sometimes omitted that stop.

**Cause.** The host took any monitor delay of 20 ms for a wait for storage, and failed the requests in flight. A resumed QEMU is that
slow while it repeats its saved requests, and a failed write stops a running guest.

**Fix.** The host fails no request while the guest runs, as the events `RESUME` and `STOP` and the run state show. The script then saw no
second stop in 8 attempts under each of QEMU 7.2 and 10.

A QEMU process that an earlier release started has `ioeventfd`, and waits for its requests before it sends `STOP`, so its delay cannot be told
from such a wait. Its guest is assumed to run for 1.5 s after a `RESUME`, unless a new RAM copy starts. Until then only a failed request could stop it.

**Cost.** If one does, and storage is stalled, that stop lasts until the 1.5 s have ended.

**Tests.** `AbortTest.*`, with a simulated monitor. The script was not run with `ioeventfd`.
