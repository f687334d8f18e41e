# During an upgrade, a guest can restart on a 0.2.0 host and lose its disk serials, beside an empty new host

**Found by** model-run tests of 0.3.0.

**How it showed.** A VM's upgraded host crashed while another host still ran 0.2.0. The guest restarted there, without its serials and its SMBIOS UUID.

**Cause.** `get_boot_demand` clears the boot record, so the device set of the last boot neither limits nor ranks the hosts.

**Fix.** None yet.

**Tests.** `BootPlacementTest.ARestartPrefersAHostWithTheDeviceSetOfThePreviousBoot` in `tests/unit/controller/boot_placement_test.cc` is an expected failure.
