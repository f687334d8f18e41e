# The only spare replaced a member that could return

**Found by** model-run tests of the repair; it has no script.

**How it showed.** With two members to replace, the destroyed one stayed.

**Cause.** The first in the list was taken.

**Fix.** A retired member goes first, then one that is declared lost, then one that is only silent.

**Cost.** None.

**Tests.** `SpareReplacesTheDestroyedMemberBeforeOneThatMayReturn` in `repair_order_test.cc`.
