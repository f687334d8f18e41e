# A drain reports a host as safe to reboot although a domain runs there whose VM was deleted in an outage

**Found by** model-run tests of 0.3.0.

**How it showed.** An adopted domain without a handoff disk survived the failure of `handoff-host`, and its VM was deleted meanwhile. After the host's return, `host
drain` exited with 0.

**Cause.** `list_unmanaged_domains` omits every domain that has the marker, whether or not the host has a group for it, and nothing removes the marker.

**Fix.** None yet.

**Tests.** `test_a_domain_whose_vm_was_deleted_while_its_host_was_down_blocks_a_drain` in `tests/integration/libvirt/test_domain_census.py` is an expected failure.
