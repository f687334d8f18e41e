# Repeating `vm migrate` failed instead of waiting

**Found by** an independent test of drains and rollouts, model-run.

**How it showed.** After Ctrl-C, the same command exited with 1.

**Cause.** The command returned the API's refusal.

**Fix.** After that refusal, it follows the VM's pending migration, unless it names another destination or other options. `Migration` has the
options for that. The API still refuses the call.

**Rejected or failed.** The first version ignored other options, which an independent test, model-run, noticed.

**Cost.** None.

**Test.** `test_a_repeated_migrate_command_waits_for_the_same_migration`
