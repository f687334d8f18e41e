# A half-copied certificate stopped the API

**Found by** an independent test of security, model-run.

**How it showed.** No command reached the controller, while its log said that it kept the previous files.

**Cause.** gRPC read the files itself.

**Fix.** It reads [a validated copy](empty-certificate-crashes-controller.md).

**Cost.** None.

**Test.** `ApiServerTest.BothSidesIgnoreIncompleteTlsFiles`
