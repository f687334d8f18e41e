# An engine that was replaced twice repeated its generation

**Found by** the fault simulation, model-run, with seed 96 of a development build; it has no script.

**How it showed.** A shard was damaged twice within a second. After its reinstatement, a late witness of the first replacement quarantined
it again. Another member had failed meanwhile, so the log needed `storage recover`.

**Cause.** A new engine took its generation from the controller's and the peers' witnesses, which had not yet seen the previous one. A
host had, and hosts now [report their witnesses](../host/graceful-stop-drops-witnesses.md) up to 5 s later.

**Fix.** The new generation also exceeds that of the boot record. If the machine reboots before any report between the two replacements,
the second quarantine can still occur; it loses no data.

**Test.** `HostRestartTest.EngineThatIsReplacedTwiceDoesNotRepeatAGeneration`.
