# Twenty concurrent `virsh migrate --p2p` from one host deadlock with handoff-host for 60 s, and many fail

**Found by** model-run tests of 0.3.0.

**How it showed.** 24 idle domains left one host at once, with libvirtd's default `max_workers` of 20.

**Cause.** Each migration occupies a worker of the source's libvirtd while the destination's hook waits for the admission. That needs
`DomainVm::prepare_handoff`, whose `virDomainGetXMLDesc` waits for a worker.

**Fix.** None yet.

**Tests.** `test_a_migration_needs_no_free_worker_of_the_sources_libvirtd` in `tests/integration/libvirt/test_virsh_migrate_libvirtd.py` is an expected failure.
It has one worker and one migration.
