# A `vm detach-disk` just after a reload left the guest paused forever

**Found by** model-run tests of 0.3.0.

**How it showed.** The guest was paused for the reload, a CD-ROM's medium was detached before it had reconnected, and no `cont`
followed.

**Cause.** `reconnect_disks` waited for a connection to each disk of a list that it had copied at its start.

**Fix.** Each round lists the disks and QEMU's nodes again. It also repeats a query that fails while reading a bitmap directory,
which ended the reconnection before.

**Failure.** The first version repeated the query after any error. It fails permanently once QEMU has closed a qcow2 image, so
that domain was never killed. `test_a_crash_in_a_handoff_leaves_no_domain_stopped_with_a_closed_qcow2_image` showed it.

**Cost.** None.

**Tests.** `test_the_guest_continues_if_an_unconnected_medium_is_detached`
