# A reset connection hid that a command took effect

**Found by** an independent test of the control plane, model-run.

**How it showed.** `vm create` failed with "Socket closed", and the VM ran.

**Cause.** A successful probe of the leader was taken as proof that the error came from the handler.

**Fix.** Handlers never answer `UNAVAILABLE`, so each such error is an unknown outcome. An idempotent call is repeated, and any other says
that it may have taken effect.

**Cost.** None.

**Test.** `ApiClientTest.ALostConnectionToALiveLeaderLeavesTheOutcomeUnknown`
