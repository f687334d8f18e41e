# After a block copy between two handoff disks, a host failure booted the old disk

**Found by** model-run tests of 0.3.0.

**How it showed.** The controller was down during the copy. Seconds after the pivot the host failed, and the VM restarted elsewhere without the flushed writes.

**Cause.** The host cleared the pin once it had read a definition without blockers, although the controller still had the older one.

**Fix.** [The pin](../../decisions/libvirt-lock-driver.md#what-the-pin-holds) has a digest of the definition's disks. A record with another digest boots nowhere, and the pinned host boots its own definition.

**Cost.** Such a VM waits for its host. `vm stop` and `vm start` no longer abandon the later writes; that also takes `host delete`.

**Tests.** `test_an_unrecorded_copy_between_two_disks_keeps_the_vm_on_its_host`, `test_the_deletion_of_the_pinned_host_abandons_its_definition`,
`test_a_stopped_domain_whose_disks_were_edited_starts_on_another_host`
