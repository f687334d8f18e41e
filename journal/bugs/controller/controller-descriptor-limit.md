# The API never accepted again after one EMFILE

**Found by** an independent test of the control plane, model-run.

**How it showed.** The controller stayed the leader with a healthy `/healthz`, and no command reached it.

**Cause.** gRPC 1.51 stops polling a listener after a failed accept. Likewise, httplib closes the metrics listener after errors other than
`EMFILE`, and the supervisor polled its listener in a busy loop.

**Fix.** The controller accepts on the project's `ListeningSocket`, which retries, and passes each socket to gRPC. The last eighth of the
descriptors is left to nodes and etcd. The metrics server binds again, and the supervisor waits 10 ms.

**Rejected or failed.** Exiting would let any client that leaks connections cause failovers. `AddInsecureChannelFromFd` has no TLS.

**Cost.** gRPC marks `ExternalConnectionAcceptor` as experimental.

**Test.** `test_descriptor_limits.py` and `MetricsServerTest.ListensAgainAfterAFailedAccept`
