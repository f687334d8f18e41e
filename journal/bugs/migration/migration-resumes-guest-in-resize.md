# A migration started during a resize that had disconnected a domain's disk, and its abort caused I/O errors

**Found by** model-run tests of 0.3.0.

**How it showed.** With libvirt before 9.2, a domain's NBD socket was unreachable for about 35 s, so `disk resize` was pending with the guest paused. A migration started
and aborted, and the guest saw I/O errors.

**Cause.** `start_migration` ignores `is_resizing`, and `DomainVm::prepare_handoff` ignored that the guest was paused for a reconnection. The abort briefly resumed the
disconnected guest.

**Fix.** `prepare_handoff` waits in `reconnect_idle_disks` until the domain's disks are connected. That change was made for disks that stayed disconnected after a restart of the
daemon. A cancellation during the wait leaves the guest paused.

**Cost.** The migration stays in the phase `prepare`, without a reason, for as long as the socket is unreachable. So the original script, which restores the socket only after
`vm migrate` has returned, no longer ends.

**Tests.** `test_a_migration_does_not_resume_a_guest_that_a_resize_has_disconnected` cancels a migration that waits. It looks for libvirt's event of a resume, because a guest on a
loaded machine may send no request in so short a time.
