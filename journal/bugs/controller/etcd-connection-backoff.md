# The controller stayed without leadership until TCP retransmitted

**Found by** an independent test of the control plane, model-run.

**How it showed.** After an outage of 60 s, the API returned 47 to 51 s later than etcd.

**Cause.** A connection with unacknowledged data stayed in use during TCP's backoff.

**Fix.** Every gRPC channel has a `TCP_USER_TIMEOUT` of 8 s. gRPC sets it from the keepalive timeout, so keepalive is on, with an interval
of 2 hours that every server permits.

**Cost.** None.

**Test.** `ApiClientTest.TheKernelEndsAConnectionWhosePacketsAreLost` checks the socket. Only the script drops packets.
