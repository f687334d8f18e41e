# A migration by handoff leaves a guest unreachable if its network has `macTableManager='libvirt'`

**Found by** model-run tests of 0.3.0.

**How it showed.** `host drain` moved such a domain and succeeded. The guest no longer answered pings. `virsh migrate` keeps it reachable.

**Cause.** In this mode, libvirt adds the guest's forwarding entry only when it resumes the guest itself. `QemuVm::resume_incoming` sends `cont` on its own
monitor, and no blocker names the mode.

**Fix.** None yet.

**Tests.** `test_a_guest_is_reachable_after_a_drain` in `tests/integration/libvirt/test_domain_mac_table.py` is an expected failure.
