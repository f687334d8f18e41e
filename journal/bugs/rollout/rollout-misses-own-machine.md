# A rollout missed the daemons on its own machine

**Found by** a review of [the lookup of advertised names](rollout-ignores-failed-lookup.md), model-run.

**Symptom.** `handoff rollout` ran on a machine with a host and a storage server. That machine's `/etc/hosts` gave the server's advertised
name the address 127.0.1.1, as Debian's installer does. The rollout patched it together with another machine of the same quorum, and guests stalled.

**Cause.** A host reports only the addresses that other machines can reach, so the loopback address matched no host.

**Fix.** A name that resolves to a loopback address belongs to the host that advertises a name or address of the rollout's machine, or has exactly its interface addresses. `localhost` and numeric
addresses do not, because a daemon on any machine can advertise them.

**Failed attempts.** The name first stood for every address of that machine. An independent test, model-run, gave all machines libvirt's 192.168.122.1, and
every host was then blocked. Matching only the advertised address missed a host behind NAT, or with such a name.

**Cost.** None.

**Test.** `QuorumCheckTest.NameThatResolvesToLoopbackIsTheRolloutsMachine`.
