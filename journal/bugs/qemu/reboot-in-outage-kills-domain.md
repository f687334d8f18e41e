# `virsh reboot` killed an adopted domain while its host's daemon was down

**Found by** a model-run test of [the pin's digest](../../decisions/libvirt-lock-driver.md#what-the-pin-holds), which had caused it. No release has it.

**How it showed.** A domain on a local file was rebooted while `handoff-host` was stopped. The guest shut down, and libvirt killed its QEMU.

**Cause.** libvirt resumes the guest after the reset without a job and without the state of a pause, so the lock driver took that for a new image and
asked for a pin. libvirt kills QEMU if that resume fails.

**Fix.** The driver asks for no pin on libvirt's thread `reboot-NAME`, which opens no image. The status file's `<fakereboot/>` was rejected as the sign,
because it stays set if a guest ignores the request, and a later block copy would then get no pin.

**Cost.** The driver depends on the thread's name. With another name it would ask for the pin again.

**Tests.** `test_virsh_reboot_does_not_need_the_daemon`, on libvirt 9 and 11
