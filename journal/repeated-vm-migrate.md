# Repeating `vm migrate` failed instead of waiting

**Found by** an independent test of drains and rollouts, model-run. Script: `repeated_vm_migrate.py`.

**How it showed.** After Ctrl-C, the same command exited with 1.

**Cause.** The command returned the API's refusal.

**Fix.** After that refusal, it follows the VM's pending migration if the destination matches. The API is unchanged.

**Cost.** The repetition's other options have no effect.

**Test.** `test_a_repeated_migrate_command_waits_for_the_same_migration`
