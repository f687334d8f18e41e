# Guest stalls of 3.8 s on a starved machine

**Found by** one run of `scenarios/kiwara.toml`, on a machine whose virtual CPUs waited 241 s for their physical host. It has not been reproduced.

**Tried.** The fleet simulation froze the source, the destination, one server, all servers, or all of these, for 0.1 to 3.5 s, at ten instants of a
migration. With all servers frozen, the longest request took as long as the freeze. In the other cases it took at most 49 ms; a frozen source's
guest was frozen with it.

**Result.** No timeout or backoff there lengthens a freeze, so nothing was changed. That does not identify the cause of that run's stalls.
