# A crash of the host's daemon kills an adopted domain that has a disk without `error_policy='stop'`

**Found by** a review of the documents and the journal of 0.3.0.

**How it showed.** An idle domain with the policy `report` is killed and restarted, although no request of it has failed.

**Cause.** The next daemon cannot tell whether the guest has seen a failed request, so it kills every such guest.

**Fix.** None yet.

**Tests.** `test_an_idle_domain_that_reports_disk_errors_survives_a_crash_of_the_daemon` in `tests/integration/libvirt/test_domain_operations.py` is an expected failure.
It omits the second case, a qcow2 image that QEMU closes before libvirt 9.2.
