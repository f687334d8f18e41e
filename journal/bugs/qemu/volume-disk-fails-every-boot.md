# A domain with a volume of a libvirt storage pool could not boot

**Found by** model-run tests of 0.3.0.

**How it showed.** Each start and restart failed with the lock driver's error.

**Cause.** The driver recognized the first resume by finding all of its paths in libvirt's status file, which has only a volume's pool and name. It asked for a pin, which the host refused during a boot.

**Fix.** The driver compares no paths. The host accepts the first request of its own boot, which precedes the guest's first instruction.
A daemon of 0.3.0 refuses that request, and an upgrade of the packages restarts only `libvirtd`, so the hook accepts that one refusal.

**Cost.** One run of the hook in each boot.

**Tests.** `test_a_domain_with_a_volume_of_a_storage_pool_boots`
