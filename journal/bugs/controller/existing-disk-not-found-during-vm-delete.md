# A snapshot or a resize of an existing disk is rejected with `not_found` if its VM is being deleted

**Found by** model-run tests of 0.3.0.

**How it showed.** Both commands arrived while `vm delete` flushed. Nova's driver deletes the VM in every hard reboot, so a tenant's volume could end in
`error_extending`.

**Cause.** `GroupManager::acquire_lock` returns `kNotFound` for the erased group, and `create_snapshot` and `resize_disk` do not resolve the disk's name again.

**Fix.** None yet.

**Tests.** `test_a_snapshot_and_a_resize_find_the_disk_of_a_vm_that_is_being_deleted` in `tests/integration/faults/test_commands_during_vm_deletion.py` is an
expected failure.
