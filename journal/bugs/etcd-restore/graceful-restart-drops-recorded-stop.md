# A graceful restart dropped a recorded stop

**Found by** an independent test of the operator's commands, model-run.

**How it showed.** The leader changed during `vm stop` of a VM whose host was restarting. The VM went from `stopping` to `running`, although the next leader must complete a recorded stop.

**Cause.** The reconciler took every higher epoch for a start after an etcd backup. A reacquisition also raises the epoch.

**Fix.** An owner with the recorded host and export names is the recorded guest, because each start chooses new names.

**Cost.** The restore of a backup in which a VM is `stopping` completes that stop if the same guest still runs. A graceful restart since the backup used to prevent that.

**Tests.** `VmStateTest.NextLeaderCompletesAStopAfterAGracefulRestart`. `RestoredStopDoesNotEndALaterGuestOnTheSameHost` guards the later start.
