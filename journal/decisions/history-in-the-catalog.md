# Histories in the catalog

The audit log, the load samples and the events of VMs were designed for a controller whose authority was etcd ([vm-history.md](vm-history.md)). The
catalog is now a log on storage, and a restore of etcd must equal a failover ([catalog-log.md](catalog-log.md)). A key that only etcd has breaks that.

## What the catalog changes

| Assumption of the first design | With the catalog |
|---|---|
| Older events stay in etcd, and are read on demand. | A leader loads every record before it acts, because it compares their hash with the log's. |
| 264 events of each VM cost only etcd's disk. | At about 75 bytes each, 60,000 VMs would have 1.1 GiB of them, beside 41 MiB of other records (calculated). |
| The store is writable whenever a leader exists. | It is read-only during a storage outage, which is when most events arise and an operator reads them. |

## Options

| Option | Result |
|---|---|
| Keep the events in etcd alone, as the witness cache | No cost for a failover, but an emptied etcd loses them. Rejected. |
| A second log for histories | It needs its own membership, repair and recovery. Rejected. |
| A shorter ring for every VM | A VM with a problem, whose history is the one that is read, loses it first. Rejected. |
| The same ring, and 32 MiB for the chunks of all VMs | Chosen. The oldest chunk of any VM is erased first. Each VM keeps its recent record of 8 to 15 events. |

The audit log (10,000 events) and the load samples (1,440 chunks) were already bounded independently of the cluster's size.

## Consequences

- A query reads the leader's memory. It used to wait for the queued writes, which would block it for the whole outage.
- While the catalog is read-only, events accumulate in the recent record, up to the size of the ring. A failover during the outage loses them.
- An operation adds one mutation for its VM's events. Splitting a backlog into chunks there could have exceeded the 126 mutations of a transaction.
- A malformed history record is erased at the load. Any other malformed record stops the load, because decisions depend on it.

## Cost at the limit

Synthetic records of 60,000 VMs, with 12 recent migration events of 83 bytes each and 32 MiB of chunks, have 94 MiB. In three runs of a development build on
shared cores, hashing them took 0.34 to 0.35 s of CPU time and parsing 0.59 to 0.77 s, and the process had 435 MiB. Reading them from etcd was not measured.
If that delays a failover too much, the next step is to keep the chunks serialized, and then to shorten the recent records.
