# The search for the leader ends without asking the new one

**Found by** an independent test of controller failover, model-run.

**Symptom.** With a silent leader and one node down, a command failed with "no controller answered as the leader within 10s", although the standby had served for over 2 s.

**Cause.** The client probes the controllers in sequence, and doubles the timeout of a silent one. That controller's last probe lasted from 7 s to the deadline, where the search ended.

**Fix.** The search continues until each controller's last probe has ended after the deadline.

**Cost.** A search that fails takes up to 1 s longer for each silent controller. A leader that is elected during a probe is still found only when that probe ends.

**Test.** `ApiClientTest.FindsALeaderThatIsElectedDuringTheLastProbeOfASilentController`.
