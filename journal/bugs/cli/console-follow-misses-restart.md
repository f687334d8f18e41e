# `vm console --follow` printed nothing after a restart of the VM

**Found by** an independent test of the clients, model-run.

**How it showed.** QEMU crashed, and the controller restarted the VM between two polls. The follower neither exited nor printed the new boot.

**Cause.** It asked for a byte offset, and each start counts its output from 0.

**Fix.** Each start has a console ID, which moves with the guest. The command reads from offset 0 when that ID changes.

**Cost.** One field in the response and in the guest's state. It needs an upgraded host for the new start.

**Test.** `test_a_console_follower_prints_the_next_boot_from_its_start`.
