# A reload gave I/O errors to a guest whose handoff disk was a backing image

**Found by** model-run tests of 0.3.0.

**How it showed.** Under libvirt 9, reads failed after `virsh snapshot-create-as --disk-only` and a reload.

**Cause.** A device counted as a handoff disk only if its top image was one, so its error policy was ignored, and the guest was
not paused. A boot also set no policy for such a device.

**Fix.** Both follow [the whole chain](backing-file-is-no-blocker.md).

**Cost.** As for a top image, a crash of the daemon restarts the guest unless the device's policy is `stop`.

**Tests.** `test_a_guest_on_an_overlay_sees_no_error_in_a_reload`,
`DomainXmlTest.ABootSetsTheErrorPolicyOfAnOverlayOnAHandoffDisk`
