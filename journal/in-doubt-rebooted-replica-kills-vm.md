# A source in doubt gives up if the absent server has rebooted

**Found by** an independent test of the fix for [an unconfirmed resume](unconfirmed-resume-reboots-vm.md), model-run (`in_doubt_rebooted_replica_kills_vm.py`).

**Symptom.** The destination crashed with `RESUMED` on one replica, and the absent server returned after a reboot, without the record. The handoff
failed and the VM restarted, although it had never run on the destination.

**Cause.** A rebooted replica may have been rolled back, and only the destination has a witness of its append. The source sees the same if the
record committed on that replica and the destination, now cut off, runs the guest.

**Open.** Resuming could run two copies, so the source gives up. No flushed data is lost, and the outcome is `failed`.

**Test.** `UnconfirmedResumeTest.SourceReacquiresWhenTheThirdReplicaReturnsAfterAReboot` is the expected failure.
