# An import failed in a long range of zeros

**Found by** an independent test of imports and exports, model-run.

**How it showed.** A nearly empty VHDX of 100 GiB failed after 2 minutes with `cancelled`.

**Cause.** The client sent nothing for zeros, and the controller ends an idle stream.

**Fix.** The client sends an empty chunk after 1 s without a message. Older controllers accept it.

**Cost.** None.

**Test.** `ApiClientTest.AnImportIsNotIdleWhileItReadsZeros`
