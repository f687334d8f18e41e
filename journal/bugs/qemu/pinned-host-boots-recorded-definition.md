# The pinned host replaced its newer definition by the controller's

**Found by** model-run tests of 0.3.0.

**How it showed.** The controller missed a migration and a later external snapshot. After a crash, the destination booted without the overlay. So did a transient domain whose arrival was known.

**Cause.** The boot took the last host from the controller's record, and used that record whenever libvirt had no definition.

**Fix.** [The pin](../../decisions/libvirt-lock-driver.md#what-the-pin-holds) names the last host. The boot uses the record only if the pin confirms its digest, and commits its own pin before the guest runs.

**Cost.** A transient domain that crashes before its change is recorded does not boot until it is defined by hand.

**Tests.** `test_the_pinned_host_boots_its_own_definition_after_an_unrecorded_arrival`, `test_a_transient_domain_does_not_boot_from_a_disk_that_it_may_have_left`
