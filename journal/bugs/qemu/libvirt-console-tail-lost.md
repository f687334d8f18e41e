# A libvirt guest's last console output was lost

**Found by** an independent test of QEMU guests, model-run.

**How it showed.** After each power-off, up to a second of output was missing.

**Cause.** The output was in QEMU's ring buffer, and libvirt ended QEMU before the next fetch.

**Fix.** Under libvirt, the ring buffer has a log file, which the driver reads instead. It punches a hole over what it has read.

**Cost.** Each byte of such a guest's serial output is a write to the socket directory. While the daemon restarts, the file grows.

**Tests.** `test_the_console_keeps_the_output_just_before_a_power_off`, `test_the_console_log_releases_the_space_of_fetched_output`
