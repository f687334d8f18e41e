# A stalled server quarantined itself

**Found by** the random fleet simulation, model-run, once it stalled devices for longer than 30 s. There is no script.

**How it showed.** After 30 s without a completed write on any shard, a server logged "a witness proves a rollback" and quarantined all
its replicas. When two devices had stalled, their logs needed `storage recover --accept-data-loss`, although nothing was lost.

**Cause.** A stalled shard is reported as offline, so the status has its counter but no witness. A request with counters and no
witness is what a server of version 0.1 sends, so the peer stored the counters under the process's incarnation, and returned them. The
shard did not know that start. The bug came with the detection of [hung devices](hung-device-reported-healthy.md), and is in no release.

**Fix.** A server sends its counters to a peer only together with witnesses. It has no cost.

**Test.** `StalledDeviceTest.ServersWhoseShardsWereAllOfflineRejoinWithTheirReplicas`, and the random fault `long_device_stall`.
