# `cluster status` says that version 0.1 has booted every running libvirt domain, and asks for their restart

**Found by** model-run tests of 0.3.0.

**How it showed.** An instance was booted on a new cluster. The warning named it, and did not go away after a restart.

**Cause.** `Inventory::index_group` fills `outdated_guest_names` from a `boot` without a `device_set_version`, which every domain has.

**Fix.** None yet.

**Tests.** `test_no_warning_names_a_domain_that_this_version_has_booted` in `tests/integration/libvirt/test_domain_census.py` is an expected failure.
