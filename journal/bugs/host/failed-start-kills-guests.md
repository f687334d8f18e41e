# A start of a host that failed or was interrupted killed its guests

**Found by** a model-run review of the code; it had no script.

**How it showed.** A start that failed on one shard killed the guests that another had adopted. A SIGTERM during an adoption lost that guest
after 30 s, and one during an attach waited up to 15 s for storage.

**Cause.** The record was removed and the adoption began before the start was certain, and a stop waited for every open.

**Fix.** Guests are adopted once every shard listens, and `clean-stop` is removed after that. A stop cancels an adoption, which leaves the
guest detached, and gives an attach 5 s.

**Cost.** None.

**Test.** `test_a_start_that_fails_on_one_shard_leaves_the_guests_to_the_next` and `test_a_stop_does_not_wait_for_the_adoption_of_a_guest`
in `tests/fault/test_host_process.py`, and `AttachInAStorageOutageDoesNotDelayTheExit` in `tests/simulation/fleet/graceful_stop_test.cc`.
