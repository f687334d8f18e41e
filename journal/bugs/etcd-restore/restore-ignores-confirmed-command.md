# After an etcd restore, `vm stop` succeeded while the guest ran, and a confirmed `vm start` was undone

**Found by** an independent test of the controller, model-run.

**How it showed.** The backup already had the requested state, and the VM's host did not answer. The command exited with 0, and the reconciler
later applied what had happened after the backup. The simulation showed the same for `disk detach`.

**Cause.** A command that seemed to have nothing to do trusted the record.

**Fix.** It reads the ownership log first. `vm stop` and `disk detach` end a later ownership under the usual conditions, or fail. `vm start` adopts
a later stop, and then starts the VM.

**Cost.** These commands need a storage quorum also for a stopped VM, a detached disk, or a running VM whose host does not answer.

**Test.** `RestoredCommandTest` in `tests/simulation/controller/command_outage_test.cc`.
