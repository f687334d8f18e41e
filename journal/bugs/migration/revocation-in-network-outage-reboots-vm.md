# A network outage after a revocation destroyed both copies of a VM

**Found by** a seed of `NetworkOutageTest` in the simulation.

**Symptom.** A destination accepted the revocation of a commit and destroyed its copy. The network then failed for longer than 3 s. The source
later found the `RESUMED` record and destroyed the other copy, although no host had failed.

**Cause.** The source stopped asking for the revocation's result after 3 s, even while it was cut off itself.

**Fix.** It asks for 10 s, counted from the last time at which it did not reach storage.

**Cost.** If the destination crashes during a revocation, the guest stays paused for 10 s instead of 3 s before the source consults storage.
A destination that alone stays cut off for longer still [costs a restart](../ownership/partition-after-revocation-reboots-vm.md).

**Test.** `RevocationTest.NetworkOutageAfterTheRevocationKeepsTheVm`.
