# A pending creation ignores its host

Only the first attempt of `vm create --host` required that host. If its request got no answer, the reconciler continued the start, and treated the host as a preference.
Its own unanswered request counted as a failure of that host, so the next one went to another host, and the command succeeded there.
In the simulation, a host that stayed `up` and refused the controllers' connections for 1.5 to 20 s lost the VM; with 0.5 s it got it.

Not counting unanswered requests to the preferred host would also keep later restarts on a host that reports but never answers, because the preference outlives the command.
The group now stores `is_preferred_host_required` from the command until its next owner or stop. The VM goes elsewhere only once that host is down, and an adopted domain not even then.

The tests are `PendingCreationEndsOnTheRequestedHostWhileThatIsUp` and `PendingStartRequiresItsHostOnlyUntilItHasSucceeded` in `CommandOutcomeTest`.
