# A client of the metrics port could make a daemon allocate without a limit

**Found by** an independent test of security, model-run.

**How it showed.** 256 MiB without a line end raised a host's memory to 795 MiB.

**Cause.** httplib checks a line's length after it has buffered it, and accepts any number of headers.

**Fix.** httplib reads from a stream that ends after 16 KiB or 2 s, TLS handshake included.

**Cost.** None.

**Test.** `MetricsServerTest.RefusesALargeRequest`
