# `vm detach-disk` exits with 1 if the guest does not release the disk in 30 s, but unplugs it later

**Found by** model-run tests of 0.3.0.

**How it showed.** The guest was paused during the command, and lost the disk once it was resumed.

**Cause.** The host's `unplug_disk` returns `kFailedPrecondition` after `kUnplugTimeout`, although QEMU's request to the guest stays pending. The controller
treats that as a rejection.

**Fix.** None yet.

**Tests.** `test_a_rejected_detachment_has_no_later_effect` in `tests/integration/libvirt/test_domain_unplug.py` is an expected failure.
