# An early loss of etcd locked out the hosts

**Found by** the fleet simulation's fault `etcd_loss`, model-run, in 3 of 700 seeds.

**How it showed.** Every host was refused for good, because its data directory "belongs to another cluster".

**Cause.** A host adopted a new cluster ID as soon as etcd had it. If etcd was lost before a storage server had stored it, the next
leader generated another, because it adopts only that of a server. The same happened if every server had lost its identity file with etcd.

**Fix.** Hosts get the ID only after a storage server has reported it. A controller without an ID adopts a host's if a server has data but no ID.

**Cost.** The hosts of a new cluster store it about 1 s later. In the second case, a host must report within the 3 s before an ID is generated.

**Tests.** `EtcdLossTest.HostsStoreNoClusterIdThatOnlyEtcdHas` and `HostsRestoreTheClusterIdThatEveryServerHasLost`
