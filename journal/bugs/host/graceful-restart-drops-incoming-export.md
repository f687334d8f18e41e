# A graceful restart removed an incoming export

**Found by** an independent test, model-run.

**How it showed.** After the restart, the URI of `disk attach --incoming` was unknown, and the transfer used another name.

**Cause.** `clean-stop` listed only owned groups.

**Fix.** It lists incoming exports in a field of their own, which earlier versions ignore. They reopen with an empty cache.

**Cost.** One optional field.

**Test.** `IncomingExportKeepsItsName` in `tests/simulation/fleet/graceful_stop_test.cc`.
