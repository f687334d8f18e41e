# A pending creation ignores its host

Only the first attempt of `vm create --host` requires that host. If its request gets no answer, the reconciler continues the start, and treats the host as a preference.
Its own unanswered request counts as a failure of that host, so the next one goes to another host, and the command succeeds there.
In the simulation, a host that stayed `up` and refused the controllers' connections for 1.5 to 20 s lost the VM; with 0.5 s it got it.

Not counting unanswered requests to the preferred host would also keep later restarts on a host that reports but never answers, because the preference outlives the command.
A fix must store that the host is required until the command ends. `vm start --host` leaves its later attempts to the reconciler too, which was not tested.

The test is `CommandOutcomeTest.PendingCreationEndsOnTheRequestedHostWhileThatIsUp`.
