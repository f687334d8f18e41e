# `disk detach` beside a writing client flushes twice

**Found by** an independent test of the host, model-run.

**How it showed.** On a link of 100 Mbit/s, the command failed after 125 s with "still being detached". It took 65 s at `3101ec1`. The host
completes the detachment, and nothing is lost.

**Cause.** So that a failed detachment has no later effect, the host flushes once while it still serves requests. The client fills the cache
again, and the close flushes once more. Both share the controller's timeout of 2 minutes.

**Fix.** The timeout of a close, also that of `vm stop`, starts again whenever a data log of the group has grown. The controller reads that from
storage, so it also works with earlier hosts. The first flush stays, because without it every detachment that fails in a storage outage takes
effect later.

**Cost.** A detachment beside a writing client still takes two flushes. One probe of each data log every 20 s. The limit is 55 minutes, below the
client's timeout, because writes to one log can go on while another blocks the flush.

**Test.** `DetachmentWaitsForFlushesThatMakeProgress` in `tests/simulation/controller/unanswered_command_test.cc`.
