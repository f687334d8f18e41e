# Nova and Cinder cannot reach the cluster once a controller that their config does not list leads

**Found by** model-run tests of 0.3.0.

**How it showed.** A controller was added, and a restart of the first one made it the leader. A hard reboot then left its guest off, and no volume could be
created. The command line worked with the same config.

**Cause.** `Client.query` rotates over the addresses that it read at its start. It ignores the addresses in a standby's answer, and
`Leader.controller_addresses`.

**Fix.** None yet.

**Tests.** `test_nova_and_cinder_follow_the_leadership_to_an_added_controller` in `tests/integration/openstack/fault_checks.py` is an expected failure.
