# The MAC address of a domain's removed interface stays in use, and its reuse can crash the controller

**Found by** model-run tests of 0.3.0.

**How it showed.** After `virsh detach-interface` and the deletion of that VM, the start of another VM with the same MAC address crashed the controller or was refused.

**Cause.** `record_domain` changes a VM's interfaces without an update of `MacAddressIndex`, and `remove_group` erases only the addresses of the current record.
`check_addresses_are_free` then follows the pointer to the deleted VM. The index also lacks the address of a hot-plugged interface.

**Fix.** None yet.

**Tests.** `test_the_mac_address_of_a_removed_interface_is_free` in `tests/integration/libvirt/test_domain_changes.py` is an expected failure. It fails at the false
refusal while the first VM exists, because the effect of the use after free depends on the allocator.
