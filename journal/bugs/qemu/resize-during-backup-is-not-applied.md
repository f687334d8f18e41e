# A resize during a backup succeeded, but the guest's device never grew

**Found by** model-run tests of 0.3.0.

**How it showed.** `disk resize` exited with 0 during `virsh backup-begin`, and the guest kept the old size.

**Cause.** The backup puts a `copy-before-write` filter above the image. `find_guest_device` then found no device, which means
that none uses the disk.

**Fix.** It recognizes the filter and fails, so the command is pending, as during other block jobs, and the controller applies the
size after the backup. A refusal would need this too, because a backup can start after the check.

**Cost.** The device grows up to 10 s after the backup's end.

**Tests.** `test_a_resize_during_a_backup_is_applied_after_it`
