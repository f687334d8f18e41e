# A migration with a long pass lost writes to the RAM of an emulated guest under QEMU 10

**Found by** a model-run tester, on the real programs.

**How it showed.** With `--bandwidth 8MiB` and a second pass of over 10 s, the guest found old values after 2 of 3 completed
migrations.

**Cause.** The capability `auto-converge` starts a timer that synchronizes the dirty bitmap within a pass, after 5 s. If every
dirty page is still queued, QEMU clears the bits but skips the reset of the TLBs, so later writes are not logged. The host enabled
the capability in every migration.

**Fix.** An emulated guest is copied without it. Only the attempt after one that has diverged has it, and aborts if two
synchronizations after the first are 4 s apart. The same check applies to `virsh migrate --auto-converge`. The reproduction then
completed 8 of 8 migrations intact.

**Rejected.** A single pass for every emulated guest would also close [the remaining
race](emulated-migration-loses-ram-writes.md), which has never been reproduced without padding. We built it, and ran each case
once on a loaded machine. A guest with 2 GiB that rewrites 100 MiB/s still moved on loopback, with a longest pause of 66 instead
of 22 ms. At 5 Gbit/s both of its attempts aborted at the deadline, where several passes completed 4 of 4 within 31 ms. The
longest pause of `qemu-shared-link.toml` grew from 33 to 90 ms. So busy guests could no longer be drained, and the race remains a
documented limit.

**Cost.** An emulated guest that needs throttling is refused once, which a drain retries. If its passes also take over 4 s, it
cannot migrate on that link. KVM is unchanged.

**Tests.** `test_an_emulated_guest_is_throttled_only_after_a_copy_has_diverged`,
`MemoryTransferTest.ALongPassOfAThrottledEmulatedGuestPreventsTheFinalPass`
