# A new UEFI domain booted with the variable store of a deleted one

**Found by** model-run tests of 0.3.0.

**How it showed.** A guest wrote a secret to its flash, migrated and was deleted. A new domain of its name found the secret on the
first host.

**Cause.** The migration left the source's file, and a boot without a recorded store used whichever file existed.

**Fix.** Such a boot removes the file, so libvirt copies the template. The source of a completed migration and the destination of
an aborted one remove theirs, if it is in libvirt's default directory on a local file system. Any other may be shared with the
running copy.

**Cost.** None. `virsh migrate` still leaves the source's file, as without handoff.

**Tests.** `test_a_first_boot_on_another_host_does_not_use_a_leftover_store`, `test_a_migration_leaves_no_store_without_a_domain`
