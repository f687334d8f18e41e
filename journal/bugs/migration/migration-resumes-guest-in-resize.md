# A migration starts during a resize that has disconnected a domain's disk, and its abort causes I/O errors

**Found by** model-run tests of 0.3.0.

**How it showed.** With libvirt before 9.2, a domain's NBD socket was unreachable for about 35 s, so `disk resize` was pending with the guest paused. A migration started
and aborted, and the guest saw I/O errors.

**Cause.** `start_migration` ignores `is_resizing`, `is_idle_owner` ignores the running call, and `DomainVm::prepare_handoff` ignores `is_paused_for_reconnection_`. The
abort briefly resumes the disconnected guest.

**Fix.** None yet.

**Tests.** `test_a_migration_does_not_resume_a_guest_that_a_resize_has_disconnected` in `tests/integration/libvirt/test_domain_changes.py` is an expected failure. It
fails at libvirt's event for that resume, because a guest on a loaded machine may send no request in so short a time.
