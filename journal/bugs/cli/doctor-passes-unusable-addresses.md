# `handoff doctor` accepts a `migration_address` that the host's daemon cannot bind

**Found by** model-run tests of 0.3.0.

**How it showed.** The config had the template's example address, which the machine lacked. `doctor` exited with 0, and the daemon did not start.

**Cause.** `check_addresses` binds only `listen`, `api_listen` and `metrics_listen`.

**Fix.** None yet.

**Tests.** `test_doctor_fails_for_a_migration_address_of_another_machine` in `tests/integration/deployment/test_doctor_addresses.py` is an expected failure.
