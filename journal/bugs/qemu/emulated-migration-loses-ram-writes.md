# A migration under emulation lost writes to the guest's RAM

**Found by** a model-run stress test of migrations, in which the test guest read an old version of a page. Script:
`benchmarks/qemu/count_lost_writes.py`, which compares all RAM of two plain QEMU processes.

**How it showed.** In 60 migrations each, on a loaded machine:

| QEMU | Corrupted with padding and several passes | Corrupted with a single pass |
|---|---|---|
| 7.2 | 5 | 0, without padding |
| 10.0 | 9 | 0, with padding |

**Cause.** A vCPU's first write to a page sets its dirty bit, and then lets later writes bypass the logging (`notdirty_write` in
QEMU's `accel/tcg/cputlb.c`). A synchronization that runs between the two steps leaves the page clean and unlogged. With the
[padding](../../decisions/qemu-freezes.md), it takes the TLB's lock for each page, so the vCPU waits at exactly that point. Without padding, QEMU
before 9.0 does not turn the logging on again at all.

**Fix.** Two synchronizations are safe: the first, which a flush of every TLB follows, and the one after the stop. With
`downtime-limit` 0, QEMU has no others. Padded guests, and all emulated guests before QEMU 9.0, migrate that way. A further
synchronization before the stop aborts the migration. No new guest is padded, and a host that would copy it in several passes
under an older QEMU does not receive it.

**Cost.** The final pass has every page that was written during the first, without throttling, so a busy guest's migration
aborts at the pause deadline. By its source, QEMU 8 always synchronizes again, so it cannot migrate emulated guests.

**What remains.** QEMU 9.0 and later keep several passes for guests without padding. The same race then needs a vCPU to be
preempted between two instructions. An earlier series of 2,040 such migrations had no corruption.

**Tests.** `test_qemu_7_synchronizes_its_dirty_bitmap_only_at_the_start_and_after_the_stop`,
`test_a_second_pass_of_qemu_7_aborts_the_migration`, `MachineSelectionTest.AnEmulatedGuestNeedsASinglePassWithPaddingOrBeforeQemu9`
