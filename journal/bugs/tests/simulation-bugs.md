# Bugs found by the fleet simulation

## Problem

Each component had its own simulation tests, but the host's state machines had none, and nothing ran the controller, hosts and
storage together under faults with guests that verify their data. [docs/internals/simulation.md](../../../docs/internals/simulation.md) describes the result.

## Options

These were decided by what each can check; their speeds were not compared.

| Choice | Rejected | Chosen |
|---|---|---|
| Guests | The stand-in guests and the offline checker. They end with their host, so they test neither a graceful restart nor a reconnection to a crashed host. | An in-process hypervisor with an online oracle. It sees the true order of events on all nodes, and stops a run at the first wrong response. |
| Orchestration | A test driver that calls hosts directly. It would repeat the controller's restart logic, and miss bugs 6 to 11. | The production controller on an in-memory etcd. |

## Bugs

None was a wrong read, a lost flushed write or a VM that ran twice. A seed reproduces only with the program of its time.

| # | Bug | Found by | Fix |
|---|---|---|---|
| 1 | A graceful restart while storage was unreachable lost the exports and their guests: the stop gave up after 5 s and the start after one attempt. | `GracefulRestartDuringAStorageOutageKeepsTheExport` | The stop needs only the flush. The start reacquires, conditional on the last record, for as long as it takes. |
| 2 | Admission used a commit latency sample of any age. With 70 ms syncs it paused a guest for 621 ms and aborted. | `SlowCommitsDelayAndThenRefuseTheMigrationWithTheFigures` | It waits for a sample from at most 100 ms before admission began. A slowdown within those 100 ms still ends in an abort. |
| 3 | On a full pool, a small dirty remainder counted as converged, so the guest was paused for a flush that had to fail. | `FullPoolLosesNothingAndAllowsAbortAndDeletion` | Writeback reports the refusal, and admission waits. |
| 4 | A VM with dirty data could not be deleted from a full pool, because its close waited for space. | Reading the code for that test; now `DeletionOfAVmDropsDirtyDataOnlyOnRequest` | A deletion drops the unflushed writes that a full pool refuses. |
| 5 | A guest that shut down during a handoff failed the abort. Its dirty data was dropped and the VM was restarted. | Reading the code while adding resume failures; `GuestThatShutsDownIsFlushedAndNotRestarted` | The group stays until the controller closes it. |
| 6 | A VM never restarted if its destination rebooted before the commit reply arrived: the migration was complete, and no host reported the VM. | 3 of 600 seeds | Reconcile after a completed migration without an owner. |
| 7 | After a controller and a source restart, a completed migration was reported as cancelled. | 2 of 1,500 seeds, with bug 8 | Ask the destination when the source does not know the migration. |
| 8 | Repeated `StartVm` calls held the group's lock whenever the real owner's report arrived, so the controller never recorded it. | The same seeds | Record the lease holder that a command finds. |
| 9 | A failed `StartVm` marked a running VM as stopped, and the reconciler then killed it. | The directed test for bug 8 | A failed start keeps the previous intent. |
| 10 | A delayed request created a learner after its removal, and the empty replica outlived its log. | 1 of 500 seeds | A log's deletion covers its former learners. |
| 11 | The loss of one server left a log unavailable forever if another had missed the log's creation: the repair needed a quorum before it would create the missing replica. | 1 of 3,500 seeds; `SurvivesTheLossOfAServerAfterAnotherMissedTheCreationOfTheLogs` | Without a quorum, create missing replicas first. That is as safe as a late delivery of the original creation. |
| 12 | A failed `StartVm` cancelled the pending automatic restart of a crashed guest. The fix of bug 9 had covered only attached VMs. | 1 of 4,800 seeds; `FailedStartKeepsAPendingAutomaticRestart` | Only the creation of a VM has no previous intent. |
| 13 | A handoff completed without a controller, the source restarted, and the destination was in a graceful restart. The controller ended the migration as failed, forgot the destination, and rebooted the VM elsewhere. | 1 of 4,200 seeds (1200044); `VmSurvivesAGracefulRestartOfTheDestinationAfterTheOutcomeWasLost` | The migration stays pending until the destination answers or times out. |
| 14 | An attach that had timed out took effect later. A detach before that host's next report succeeded, and left the disk attached. | 1 of 4,200 seeds (1202061); `DetachFindsTheOwnerBeforeItsHostHasReportedIt` | After an unanswered attach, a detach asks storage for the owner. |

## What made the search sensitive

The first 100 seeds passed, which proved little, so each guard was removed in turn.

| Removed guard | First version: seeds of 60 with a violation | Change |
|---|---|---|
| `revalidation`, `read_floor`, `final_flush`, `tail_recovery`, `epoch_check` | 60, 45, 41, 18, 8 | |
| `lease_check` | 0 | Every queue slot of a partitioned guest was waiting for a flush or a miss, so none tried a cache hit. A separate task now rereads one sector. |
| `lease_wait`, `lease_change_check` | 0, 1 | The controller takes over only expired leases. A fault now takes over a healthy owner. |
| `commit_quorum` | 0 | A partition of one host with one server. Before it, a search with only partitions, wipes and host kills needed 50 seeds; with it, 1. |
| `resumed_record`, `reacquisition_check` | 0, 0 | The window is one round trip. Faults now start at a hypervisor step and prefer that step's host. |

Two wrong guesses were in the tests. The first `ENOSPC` is not a full pool, because garbage collection still frees a few MiB: the
first test for bug 4 passed for that reason. And an incoming export can miss a write that was flushed just before the export was opened,
because replicas learn of a commit up to 30 ms later.

A third made 1 of 320 seeds report a stuck VM. Two drain requests had waited in a frozen controller and cordoned both hosts
just after the final check had uncordoned them, so refusing the migration was correct. The check now also requires every drain to
end, before it uncordons.
