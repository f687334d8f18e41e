# A pause of the leader marked every storage server as down

**Found by** a search for other cases of the same mistake for hosts, model-run, in the simulation.

**How it showed.** After a pause of the leading controller that was shorter than its lease, running storage servers had the state `down` until their next report.

**Cause.** The timeout check ran before the reports that had waited during the pause, and counted the pause as the servers' silence.

**Fix.** After a stall of its own process, the check waits until every node has had time to report. Hosts and storage servers share that code.

**Cost.** A server that fails during such a pause is noticed up to 2.5 s later.

**Test.** `PauseOfTheLeaderTakesNoServerDown` in `lost_member_test.cc`.
