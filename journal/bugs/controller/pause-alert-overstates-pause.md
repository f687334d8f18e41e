# The pause alert fired for a pause within the bound

**Found by** an independent test of the operator's tools, model-run.

**Symptom.** After one pause of 285 ms, `HandoffPauseTooLong` said that the p99 was 534 ms.

**Cause.** One bucket spanned 268 to 537 ms, and Prometheus interpolates within a bucket.

**Fix.** Histograms have a bound at 302 ms, the closest above 300 ms that the daemons record. The alert compares with it, and states no interpolated value.

**Cost.** One more series for each histogram. Pauses of 300 to 302 ms raise no alert.

**Test.** `PrometheusFormatTest.HasABucketThatEndsAtThePauseBound`.
