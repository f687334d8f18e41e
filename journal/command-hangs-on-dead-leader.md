# A command waited up to an hour for a dead leader

**Found by** an independent test of the control plane, model-run. Script: `command_hangs_on_dead_leader.py`.

**How it showed.** `vm stop` still waited 109 s after the leader was frozen.

**Cause.** Nothing probed the leader during a call.

**Fix.** While a call or a stream's operation is pending, the client probes the leader each second, and cancels after two probes of 4 s
without an answer.

**Rejected or failed.** gRPC's pings are answered while the event loop hangs, and older controllers close a connection that pings often.

**Cost.** One small call each second for each waiting command. A command that is not idempotent fails with "may have taken effect" if the
leader stalls for 10 s.

**Test.** `ApiClientTest.RepeatsACallLongBeforeItsTimeoutIfTheLeaderFallsSilent`
