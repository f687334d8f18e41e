# A rollback erased a membership, and an owner committed under the old one

**Found by** `specs/rollback.pml`, whose bounds had excluded it, and then in the simulation.

**How it showed.** A server acknowledged a record, lost it and was reinstated. A second server was rolled back to before that membership number. An owner
that had never seen the number vouched for it, and committed with the old acknowledgement. A takeover on the other two lacked the write. A review of the
models' other assumptions found the same loss with one rollback alone: the owner committed on a replaced member and on one that had missed the replacement.

**Cause.** A membership is a promise to reject older numbers. An owner excluded a successor before it vouched, but not a newer membership.

**Fix.** An owner vouches for each log separately, on evidence that is newer than the start: a trusted quorum of that log, or a controller that knows no
newer membership than the host reports. Adding a rollback to `specs/membership.pml` showed three more necessary rules:

- A replacement sets the joint membership on the old quorum in two rounds, as a fence does.
- An append confirms a replica only if that has the sender's membership number. Otherwise it would vote for a host with an outdated layout.
- It does so only if it reaches the commit sequence, because the owner has no witness of records that the controller had copied.

**Rejected.** Dropping a replica's acknowledgements when its connection ends. In the second case both acknowledgements are new.

**Cost.** Without a controller, an owner waits for the third member of each log with a rebooted replica, not only for that of the ownership log. A replacement
takes one more round. A rebooted replica that has missed a membership change stays unconfirmed until a controller [gives it that](missed-membership-never-confirmed.md).
The protection needs upgraded controllers, servers and hosts.

**Tests.** `ForgottenMembershipTest`, `RebootedMemberTest.ControllerConfirmsNoOwnerThatLacksAMembership`, and the guards `reported_membership`, `probed_membership`,
`repeated_membership`, `same_membership` and `commit_reached`. The second round has only its guard as a test.
