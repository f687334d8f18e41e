# A slow name server stopped every new connection between daemons

**Found by** an independent test of the deployment, model-run.

**Symptom.** With one dead name server of two, each lookup took 5 s. Migrations failed, and a flush hung after a restart of the storage servers.

**Cause.** The lookup was inside the 2 s connection timeout, and its answer was discarded with its caller.

**Fix.** `NameResolver` runs one lookup for each address, which outlives its callers. The last answer is used when a later lookup fails or takes more than
250 ms. A lookup of 1 s or more is logged.

**Cost.** While lookups are slow or fail, a connection may try a name's previous address.

**Test.** `NameResolutionTest` in `tests/unit/uring/name_resolution_test.cc`.
