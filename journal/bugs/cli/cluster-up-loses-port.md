# `cluster up` failed if another process took one of its new ports

**Found by** an independent test, model-run, once: "bind 127.0.0.1:11282: Address already in use".

**Cause.** A reservation binds only other local clusters of the same user, and seconds pass until the last role starts. Repeating `up` kept the port.

**Fix.** A node that has never passed its health check gets another port, before the start and once more after a failure. A node that has run
keeps its ports, because clients know them. So does the peer port of etcd, once a member has stored it. `bench run` reads the addresses before the start, and keeps them too.

**Cost.** None.

**Test.** `test_a_new_cluster_starts_although_its_ports_are_occupied` and `test_a_new_cluster_starts_although_a_port_is_taken_during_the_start`
