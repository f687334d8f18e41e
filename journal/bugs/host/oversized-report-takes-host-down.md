# A host accepted disks until its report no longer fitted in a message

**Found by** model-run tests of 0.3.0.

**How it showed.** With about 20,000 standalone disks with long names, the host was `down` for good, so no command could remove one.

**Cause.** A report lists every group, nothing limited their number, and a message had at most 4 MiB.

**Fix.** A host refuses a new group once the 16,384 group records of its cache region are in use. A further one would not have survived a restart of the daemon anyway.
[The larger message limit](../controller/snapshot-below-log-limit-strands-vm.md) leaves 2 KiB for each.

**Cost.** The limit is new. By calculation, a host with more than about 10,000 VMs of 16 disks each could still exceed a message.

**Tests.** `GroupLimitsTest.HostRefusesAGroupBeyondItsRecordsUntilOneLeaves`
