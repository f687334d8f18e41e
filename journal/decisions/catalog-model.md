# The model of the catalog

## Problem

The catalog became a log on storage, with etcd as a cache. Its availability rule is new: two rebooted or virtual members elect a leader if the more
advanced one has the *known end*, the highest position in etcd or on any node. That rule trusts etcd, which can be restored, and a member, which can be
rolled back. `specs/catalog.pml` was written from the design, before the code and independently of it.

## Counterexamples

X, Y and Z are the members. X is rolled back.

| Design as first written | Counterexample | Rule (guard) |
|---|---|---|
| The epoch is one above the promises of the quorum. | A leader fences X and Y, and writes to Y only. After the rollback, X and Z have the known end and no trace of that epoch. The next leader uses it again, and acknowledges commands. Y returns and outranks them. | A leader stores its epoch in etcd before it fences (`epoch_reservation`). |
| The epoch is reserved in etcd. | The same, with a restore. Every witness is present and current, so the fault model includes it. | The epoch is also above a minimum from the wall clock, as after a forced recovery (`clock_epoch`). Without a restore, the model uses a stopped clock. |
| The controller confirms the owner of a log, which then vouches for a rebooted member. | The catalog's owner is the controller. A deposed leader confirms itself and appends to X. X and Y then elect without a known end. | Only a probe of the members shows that there is no successor (`no_self_confirmation`). |
| An etcd transaction compares the election key. | A snapshot contains that key and its lease. After a quick restore the same leader continues, and writes transaction 11 on top of 5. | It also compares the previous position (`cache_predecessor`). |
| A report's answer carries the leader's position. | That position may never commit. After a power loss with one dead server, both other members then look rolled back. | It carries only what etcd has (`committed_position`). |
| The known end is a position. | A replacement leaves the position unchanged. The replaced member and X elect a leader beside the real members. | A witness's higher membership refuses the vote (`reported_membership`). |

## Limits

The first statement of the fault model excluded a restore plus a rollback "with the third member and every witness absent". The model loses a command
with every witness present, because a witness is up to one report behind. No fix exists short of sending each position to a further node before
the answer, which is the fourth voter. The exclusion is therefore "no reachable node has the last position" (`loss_beyond_fault_model`).

The search found a second case that nobody had listed (`revival_beyond_fault_model`). A leader commits on X and Y and is deposed. X is rolled back,
and the successor is elected by X and Z. The restore then brings back the first leader's election key, and it acknowledges its transaction. It has to
outlive its own etcd lease for that, so it must have been paused with its clocks. The first guess was that this needs virtual servers. It does not.

## What the model first missed

With only "no effect contradicts an earlier one", the removal of the two epoch guards went undetected: the damage needs a fourth leader. Asserting at each effect that no replica outranks it without containing it finds both with three.

The checked bounds take 80 s of one core in total. Three leaders with a transaction, a restore and a rollback have no violation either, in 4,055,787 states on physical
servers and 5,541,066 on virtual ones. They take 54 s more and find no further guard, so `check.py` leaves them out.
