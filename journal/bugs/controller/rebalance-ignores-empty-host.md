# `host rebalance` moves no VM to an empty host if a nearly average host has the VMs' base image

**Found by** model-run tests of 0.3.0.

**How it showed.** Five hosts ran 3, 3, 3, 2 and 0 clones of one image. The command exited with 0 and planned no move.

**Cause.** `select_destination` in `host_rebalance.cc` tests only the selector's first choice. The image affinity makes that the host with 2 VMs, where a move would not
lower the higher load.

**Fix.** None yet.

**Tests.** `test_clones_of_an_image_move_to_an_empty_host_that_lacks_the_image` in `tests/integration/drain/test_rebalance_destinations.py` is an expected failure.
