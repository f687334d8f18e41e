# The second restart of a daemon in a storage outage stopped its guests

**Found by** model-run tests of 0.3.0.

**How it showed.** A host reached the controller but no storage server. Its daemon crashed, and was reloaded 8 s later. The guest stayed stopped until
storage returned.

**Cause.** The copied record of [the revived guest](reload-revives-replaced-guest.md) also lacked the controller's renewals, so the third daemon
inherited an expired deadline.

**Fix.** The same: every record has the live deadline.

**Cost.** None.

**Tests.** `SecondCrashInAStorageOutageStopsNoGuest` in `tests/simulation/fleet/repeated_restart_test.cc`.
