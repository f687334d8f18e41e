# A canary that was drained during its soak widened the wave

**Found by** an independent test of drains and rollouts, model-run.

**How it showed.** The canary ran a VM for 2 s of a 20 s soak, and two more hosts were then patched at once.

**Cause.** The soak advances on a host to which no VM can move, and one poll with a VM made the host count as tested.

**Fix.** The runner sums the time with a running VM. Only a host that reaches the soak time in that sum widens the wave. When a VM
returns, the soak continues from the sum.

**Cost.** A soak is longer if its host is empty in between.

**Test.** `TransitionsTest.CanaryThatIsDrainedDuringItsSoakDoesNotWidenTheWave`, `TimeWithoutAVmDoesNotCountOnceAVmReturns`
