# Running local clusters side by side

Tests and rehearsals start many clusters on one machine, kill their nodes and expect them back on the same addresses.

## Ports

- Port 0 yields an ephemeral port, which any outgoing connection can take while the node is down. Rejected without a trial.
- Random ports outside that range, checked with `bind`: the check cannot see a cluster that is starting or down. By
  calculation, two 18-port clusters among 27,000 ports collide in 1.2% of cases, too often for a parallel test suite.
- One loopback address per cluster would need no coordination, but tools and tunnels expect 127.0.0.1. Not tried.
- Chosen: random ports plus a per-user reservation, a symbolic link to the cluster's state file. Deleting the cluster
  frees its ports without a cleanup step. Reservations do not survive the loss of `/tmp`; a collision is then reported.

## Guests that outlive their host

QEMU survives a graceful host stop on purpose, in its own session, so neither the process group nor the parent finds it.
Reading each driver's PID files would tie the cluster to the drivers, and a cgroup needs privileges. Instead every node
gets the cluster's random ID in its environment. This also finds nodes that a killed `cluster up` never recorded.

## What measurements changed

Single runs on a shared 32-core machine with a load average near 27.

| Observation | Cause | Change |
|---|---|---|
| `down` took 7.2 s with 3 etcd members, 0.2 s with one | Presumably the leader's transfer to members that are stopping too | etcd gets `SIGKILL` |
| `down` took 60 s and killed two hosts after storage had crashed | Hosts wait for a quorum to flush | `down` restarts storage first |
| A test that restarts the controller during `host drain` took 21 s; the drain took 2 s | A failed gRPC channel advances its reconnection only while a thread polls it, and fail-fast calls never do | Each leader probe first waits up to 25 ms on the channel; the test takes under 6 s |
| `up` with 400 hosts returned 5.5 s after the last host had registered (load average 50) | Presumably one serial `GetHost` per host, each with a TLS handshake | Skipped if every controller is new too; the gain was not isolated, because the load had changed |

The first rollback of a failed `up` killed the new hosts and every guest. A mistyped option during a host upgrade would
have ended running VMs, so it now stops nodes gracefully, and kills guests only if no node remains.
