# An early loss of etcd locked out the hosts

**Found by** the fleet simulation's fault `etcd_loss`, model-run, in 3 of 700 seeds. It has no script.

**How it showed.** Every host was refused for good, because its data directory "belongs to another cluster".

**Cause.** A host adopted a new cluster ID as soon as etcd had it. If etcd was lost before a storage server had stored it, the next
leader generated another, because it adopts only that of a server.

**Fix.** Hosts get the ID only after a storage server has reported it.

**Cost.** The hosts of a new cluster store it about 1 s later.

**Test.** `EtcdLossTest.HostsStoreNoClusterIdThatOnlyEtcdHas`
