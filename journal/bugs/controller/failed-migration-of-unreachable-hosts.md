# A migration between unreachable hosts completed after it was reported as failed

**Found by** a model's reading of [an earlier fix](failed-migration-completes-later.md). It has no script; the simulation reproduced it.

**How it showed.** The migration was `failed`, and the VM then moved. Either one of the hosts reported but could not be reached, and the other did
not answer either, or both lost storage and the controllers, and regained only storage.

**Cause.** The search for the owner ignored reports, and gave up after `host_restart_timeout`. A source without any lease kept its handoff.

**Fix.** The migration stays pending while either host reports it, or while a silent one has a storage lease. A source cancels its handoff when
its run lease ends, which precedes the controller's verdict.

**Cost.** A handoff does not survive an outage of both storage and the controllers of about 3 s.

**Limit.** A source that has already sent its commit cannot cancel. Storage decides that handoff.

**Tests.** `MigrationStaysPending*` and `FailedMigrationDoesNotContinueWhenItsHostsRegainStorage` in
`tests/simulation/controller/unanswered_command_test.cc`.
