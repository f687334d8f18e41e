# An idle guest with many vCPUs and disks was paused for up to 460 ms

**Found by** an independent test of guests, model-run.

**How it showed.** With 16 vCPUs and 16 disks, migrations completed with 358 to 417 ms or aborted, and none was refused.

**Cause.** QEMU set up an `ioeventfd` for each vCPU and disk in `cont`, after the point of no return. Its trace also showed
that loading one disk's state rebuilds 34 address spaces four times, about 10 ms in all. The admission counted neither.

**Fix.** Disks run without `ioeventfd`, which took that guest's pause from about 360 to about 240 ms on a loaded machine. The
admission estimates the load from the counts of vCPUs and devices, and lowers the estimate if the destination's QEMU started
quickly. A guest that does not fit is refused before it is stopped.

Guests have since got [`ioeventfd` back](../../decisions/ioeventfd.md), and the admission counts its setup.

**Failed attempt.** One queue for each disk did not shorten the load.

**Cost.** Such a guest needs a longer `--pause-deadline` to be drained. The constant was measured only under emulation.

**Tests.** `test_a_guest_whose_devices_exceed_the_pause_deadline_is_refused_without_a_pause`
