# The API answered a monitor certificate with INVALID_ARGUMENT

**Found by** an independent test of security, model-run.

**How it showed.** Access was denied, with the wrong code.

**Cause.** The error of parsing the role was returned unchanged.

**Fix.** Every failure of that check is `PERMISSION_DENIED`.

**Cost.** None.

**Test.** `test_the_api_denies_a_monitor_certificate`
