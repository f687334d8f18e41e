# An empty certificate file aborted the controller

**Found by** an independent test of security, model-run.

**How it showed.** A copy that had truncated the file ended the controller with SIGABRT.

**Cause.** gRPC read the operator's files itself, without a check.

**Fix.** gRPC watches a copy in memory, which a thread replaces only with files that peers accept and that name the same node. The
certificate and the key are one file, so they change together.

**Cost.** One thread, and a dependency on `/proc`.

**Test.** `ApiServerTest.BothSidesIgnoreIncompleteTlsFiles`
