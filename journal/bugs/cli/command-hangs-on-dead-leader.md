# A command waited up to an hour for a dead leader

**Found by** an independent test of the control plane, model-run.

**How it showed.** `vm stop` still waited 109 s after the leader was frozen.

**Cause.** Nothing probed the leader during a call.

**Fix.** While a call or a stream's operation is pending, the client probes the leader each second. It cancels the call if that probe fails and
another controller answers as the leader. A connection whose packets are lost ends by [its own timeout](../controller/etcd-connection-backoff.md).

**Rejected or failed.** The first version cancelled after 8 s of silence alone. An independent test, model-run, showed that imports and exports
then fail below about 0.7 Mbit/s, because the probes wait behind the chunks (`ApiClientTest.WaitsForASlowLeaderThatHasNoSuccessor`). gRPC's pings are answered while the event loop hangs, and older controllers close a
connection that pings often.

**Cost.** One small call each second for each waiting command. A command still waits for the only controller while that is frozen.

**Test.** `ApiClientTest.RepeatsACallLongBeforeItsTimeoutIfTheLeaderFallsSilent`
