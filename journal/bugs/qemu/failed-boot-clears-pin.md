# A failed boot on the pinned host erased the pin

**Found by** model-run tests of 0.3.0.

**How it showed.** A host with an overlay that the controller had missed returned before its `libvirtd`. The boot there failed, and the next one used the outdated disk on another host.

**Cause.** Each ownership started without a pin, and only a running guest set it again. The controller's own acquisitions, as for an export of a stopped VM, and a graceful restart of the daemon erased it too.

**Fix.** [The pin](../../decisions/libvirt-lock-driver.md#what-the-pin-holds) names its host, and every acquisition inherits it from the last record that it has recovered.

**Cost.** Two fields in the ownership record.

**Tests.** `test_a_failed_boot_keeps_the_pin`, `PinTest`
