# A deleted pending host stopped its rollout

**Found by** a model's reading of the code, during an independent test of drains and rollouts.

**How it showed.** The host became `failed`, so with one slot no other host was patched.

**Cause.** Every permanent error of `StartDrain`, except a failed precondition, failed the host.

**Fix.** `kNotFound` makes the host `blocked`, which holds no slot. It is not skipped automatically, because a host can also be
missing after a restore of etcd.

**Cost.** None.

**Test.** `TransitionsTest.DeletedHostHoldsNoSlot`
