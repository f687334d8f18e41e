# A tenant's reboot on a cordoned host stops the guest, and leaves the instance in ERROR

**Found by** model-run tests of 0.3.0.

**How it showed.** After a soft reboot on a cordoned host, as in a rollout, the guest stayed off, also after the uncordon.

**Cause.** `DomainStarts::start_domain` refuses the restart of a VM on its own cordoned host, and Nova's driver does not check that before it stops the guest.

**Fix.** None yet.

**Tests.** `test_a_guest_runs_after_a_reboot_on_a_cordoned_host` in `tests/integration/openstack/fault_checks.py` is an expected failure.
