# A verified final position was not used beside a replaced server

**Found by** an independent test of the replication fixes, model-run.

**How it showed.** One server rebooted while another started with an empty directory. Images and detached disks stayed unavailable until `storage recover`.

**Cause.** The [reinstatement on two servers](../ownership/storage-reboot-blocks-takeover.md) required the third to be `down`, and a replaced one is `superseded`.

**Fix.** Both states count as absent.

**Cost.** None.

**Test.** `RebootedMemberTest.DetachedDiskCanBeAttachedBesideAServerThatWasReplaced`
