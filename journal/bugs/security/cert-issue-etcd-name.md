# `cert issue` gave other roles the client name of etcd

**Found by** an independent test of security, model-run.

**How it showed.** A host certificate for `*.handoff.invalid` could read etcd.

**Cause.** The names were copied unchecked.

**Fix.** Only controllers and etcd members get a name in that domain, in any letter case.

**Cost.** None.

**Test.** `test_no_other_role_gets_the_client_name_of_etcd`
