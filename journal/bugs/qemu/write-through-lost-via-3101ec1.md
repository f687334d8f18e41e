# An upgrade in two steps left a lost write cache mode unprotected

**Found by** an independent test of the upgrade, model-run.

**How it showed.** A write-through guest that version 0.1 had migrated lost 234 of 865 synced writes at a host crash, if its host had run
3101ec1 before this release.

**Cause.** [The protection](write-cache-mode-lost-by-version-0-1.md) recognized such a guest by its lack of a recorded boot, which 3101ec1 adds.

**Fix.** The recorded boot still shows version 0.1 by its device set. Such a guest is protected whenever its state comes from a release
that does not track the protected disks, at an adoption and at an arrival. The script lost no write on either path.

**Cost.** These guests, too, write at the speed of storage until their next flush. The optional field `GuestState.tracks_unverified_disks` is new.

**Test.** `test_synced_writes_survive_a_mode_that_version_0_1_has_lost[restart_as_second_upgrade]`

This fix and its tests were deleted after version 0.2.0, because [later hosts refuse such guests](cleanup-freezes-reading-old-guest.md).
