# `vm stop` silently dropped the writes of a host that was cut off

**Found by** an independent test of the control plane, model-run. The command succeeded during a
network outage in which no VM would have been restarted.

**Cause.** `force_detachment` took the group over without the takeover gate.

**Fix.** `force_detachment` applies the gate for every caller. `disk detach --takeover` and `vm delete --discard-unflushed` skip its grace
periods. A stop that does take over puts the possible loss in `reason`.

**Rejected.** Always refusing would leave no way to stop the VM of a dead host.

**Cost.** `vm stop` and `vm delete` fail for a host that is down until an automatic restart would be due: up to 65 s after a rack has
vanished.

**Test.** In `run_lease_test.cc`: `StopDoesNotTakeOverWithinTheGracePeriods` and `StopOnADeadHostReportsThePossibleLoss`.
