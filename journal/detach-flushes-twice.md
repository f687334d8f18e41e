# `disk detach` beside a writing client flushes twice

**Found by** an independent test of the host, model-run. Script: `detach_flushes_twice.py`.

**How it showed.** On a link of 100 Mbit/s, the command failed after 125 s with "still being detached". It took 65 s at `3101ec1`. The host
completes the detachment, and nothing is lost.

**Cause.** So that a failed detachment has no later effect, the host flushes once while it still serves requests. The client fills the cache
again, and the close flushes once more. Both share the controller's timeout of 2 minutes.

**Fix.** None yet, and none has been tried. The timeout could start again when the close begins. The first flush stays, because without it
every detachment that fails in a storage outage takes effect later.

**Cost.** None.

**Test.** `test_a_writing_client_does_not_make_a_detach_fail`, an expected failure
