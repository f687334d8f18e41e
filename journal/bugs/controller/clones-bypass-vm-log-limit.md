# A new VM could exceed the limit of 8,192 logs

**Found by** model-run tests of 0.3.0.

**How it showed.** `vm create` on 16 clones with 15,488 logs stayed pending with "frame is too large".

**Cause.** Only `snapshot create` checked the limit, although a new VM, a hot plug, a revert and a resize also give a group logs.

**Fix.** All five call `check_group_fits` before their first change, with the number of logs that they add. A revert that shortens the chain is always allowed, so that a VM from 0.3.0
which is beyond the limit can return below it.

**Cost.** A snapshot is refused if it would pass the limit; before, only once the VM had reached it.

**Tests.** `GroupLimitsTest.NoCommandTakesAVmBeyondTheLogLimit`. It has no hot plug, which needs a libvirt domain.
