# A stopping host booted a guest and killed it at once

**Found by** the random fleet simulation, model-run, as a boot that no fault explained. There is no script.

**Cause.** A takeover still waited for the former owner's lease when the host received SIGTERM. The host checked for its stop only after the boot.

**Fix.** It also checks before the boot. A stop that begins during a boot still ends that guest, and the start fails.

**Test.** `GracefulStopTest.BootsNoGuestThatItWouldEndAtOnce`.
