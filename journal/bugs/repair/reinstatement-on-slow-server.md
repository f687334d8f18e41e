# A rolled-back server that was slower than its writers stayed quarantined for minutes

**Found by** `test_promises_hold_under_random_commands_and_faults[slow_server]`, seed 1: hosts write about 20 MiB/s, and the rolled-back server's
device 2 MiB/s. The test allows 120 s. A log line for each pass showed two causes.

**Causes.** The copy starved: the windows of the bulk classes yield to the queue of the appends, so a pass of 12 MiB took 88 s, against 11 s in the
guest class. And it repeated: a transfer continued with further passes, and repeated requests queued a successor. Each step of the reinstatement then
first waited for a pass that had begun before its request, so a log took four or five passes where two suffice.

**Options.** Time from the quarantine to the last reinstatement, in two runs each, on a machine with a load average above 100:

| Change | Time |
|---|---|
| None | over 120 s, twice |
| Voters without urgency wait up to 30 s for the quarantined transfers | over 120 s, twice |
| A minimum rate of 1 MiB/s, through the guest class | 106 s, and over 120 s |
| Both | 104 s, 114 s |
| **The minimum rate, one pass, and no successor** | 66 s, 69 s |
| The same, and voters wait | 56 s, 61 s |

One pass was not measured without the minimum rate. The wait of the voters was dropped: it gains about 10 s, and lets reinstated replicas lag longer.

**Cost.** Each starved transfer to a quarantined replica adds up to 1 MiB/s in the guest class, also on its source. A busy log lags after its
reinstatement, until an ordinary catch-up ends.

**Tests.** `QuarantineTest.CatchUpOnAServerThatIsSlowerThanTheWriterCopiesOnePass`. Only the promise test covers the minimum rate.
