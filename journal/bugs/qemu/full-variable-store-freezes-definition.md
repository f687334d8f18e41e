# A full UEFI variable store ended the recording of its domain

**Found by** model-run tests of 0.3.0.

**How it showed.** A guest wrote 256 KiB of random bytes to its flash. A disk that was hot-plugged afterwards was missing after a restart on another host.

**Cause.** The controller only logged that the domain exceeded its limit, and the host knew of no limit.

**Fix.** The host omits the store from a record that would be too large, and reports a blocker. Later changes are recorded, and the VM restarts on its own host.
An externally managed domain gets no blocker, because it never boots from its record.

**Cost.** A domain above the limit no longer migrates, so a guest can make itself block a drain.

**Tests.** `test_a_full_variable_store_is_a_blocker_and_later_changes_are_recorded`
