# An abort waited 20 ms for every 16 queued requests

**Found by** an independent test of the pause, model-run. Scripts: `stalled_write_queue_delays_abort.py`, `abort_stops_guest_again.py`.

**How it showed.** Storage stalled at the stop of a write-through guest with 256 queued writes, which then paused for 414 to 613 ms.
With 1,024 it paused for 1.5 s, and a resumed guest was sometimes stopped again for about 1 s.

**Cause.** QEMU resumes only with an empty queue, and sends 16 requests at once. The host failed those once in 20 ms. It also does so
if a running QEMU is merely slow to answer, which stops the guest again.

**Fix.** It fails them every millisecond. The guest with 256 writes paused for 251 to 410 ms in 12 attempts on a loaded machine. The admission
now refused the guest with 1,024, so the scripts ran with one vCPU.

**Failed attempts.** Rejecting all requests until QEMU answered gave a longer stop than was reported in 2 of 10 attempts. Sparing a guest
that has resumed left QEMU 7.2 without an answer for over 1 s.

**Still open.** The second stop is shorter, but remains possible, and `pause_ms` may omit it.

**Test.** None: the only difference is in the timing, and the test guest cannot queue enough requests to separate it from the machine's load.
