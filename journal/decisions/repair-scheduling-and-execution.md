# Separating the scheduling of repairs from their execution

## Problem

`StorageRepair` had 678 lines and four jobs: queues, the choice of moves, the health of replicas, and the steps of a repair. Its methods passed
the log, the stage and flags to each other. Three setters installed callbacks after construction, which hid cycles with `LogManager`,
`AutomaticRecovery` and `DeletedLogCleaner`. Two schedulers had also been developed side by side: one with a catch-up queue for each server and
preemption, and one with ranks and a concurrency that grows with the pool.

## Options

These were compared by reading. No timing was measured.

| Subject | Option | Judgement |
|---|---|---|
| Order | One ranked queue for all stages | A slow server's catch-ups would hold the slots of a rebuild. |
| | **A queue for each stage, and for each server's catch-ups, ranked inside** | It keeps both guarantees. The catalog's log has rank 0. |
| Preemption | A rebalance races against a watcher of its members | It covers only rebalances. |
| | **The registry cancels the less urgent stage** | It also covers catch-ups and evacuations, so the watcher was deleted. |
| Structure | The same class in two files | The state would stay shared. |
| | **`StorageRepair`, `LogRepair`, `MoveSelector`, `ReplicaHealthTracker`** | A `LogRepair` lives for one stage of one log, so the log and the stage are its fields. |
| Cycles | Setters | Each caller had to handle a missing callback. |
| | **Constructor arguments in `LeadershipTerm`** | The cycles remain, but one file shows them. A queue runs no handler before the term is constructed. |

## What the ranks broke

The ranks put first the logs that have lost one member while another lags. Their rebuilds wait for that member, and took every slot: beside a server
that wrote 64 KiB/s, none of 81 other logs was rebuilt within 20 s (simulated, `RebuildDoesNotWaitForTheCatchUpsOfAnotherServer`). Such rebuilds now
have a queue for each lagging server, and more than half of the 81 finish in that time.
