# The history of a VM

A tenant asks why a VM was slow at 03:12. Metrics are per host, `vm show` has only the present, and no component timed a guest's requests.

## Where it is stored

| Option | Result |
|---|---|
| Prometheus series per VM | 12,000 VMs times several causes, no reasons, and a scrape misses a short wait. Rejected. |
| On the host | A patch night reboots every host that a VM has visited. Rejected. |
| One etcd key per event | About 3 million keys at 264 events per VM. Rejected. |
| One etcd value per VM | Each event would rewrite about 20 KiB, and etcd retains up to 2,000 revisions. Rejected. |
| A record of 8 to 15 recent events per VM, and a ring of 32 older chunks | Chosen. An event is one small write, and only the recent records are in memory. |

The rejected options are estimates. The first version wrote every event from a queue, at 640 VMs a second. The scale test then
counted 21 transactions in an idle period that allows 3, because the events of 1,200 creations were still queued. An event that an operation
causes now joins that operation's group commit. Only events from reports are queued, because a storage outage gives every VM one each second.
In the simulation, creating 12,000 VMs takes 950 transactions, and the next 5 idle seconds take 3.

## What is measured

- Recording a request when it ends would miss the worst case, a request that never ends. Each report also has the oldest pending one.
- A stopped daemon sees its storage responses late, and would attribute the wait to storage. A timer detects the stall, and takes precedence
  if it covers half of a wait. It first ran always, which the check that an empty host has no timer rejected.
- A takeover can begin before the periodic comparison of states sees `unknown`, so the history would omit the outage. The event is
  therefore added with the takeover, and dated from the host's last report.
- A restart of the daemon was first timed until the new process served. After a restart of 3.1 s, a migration then aborted with a pause of
  1.38 s, at a deadline of 250 ms: QEMU reconnects after 1, 3 and 7 s, and cannot stop before that. The wait now ends at the reconnection, and so
  does the phase `prepare` of a migration.

The simulation compares the recorded maximum with the latency that the guest measured, within 10 ms.

## Cost

`fio` read cached 4 KiB blocks over NBD at queue depth 32, in alternating runs of 4 s on 32 shared cores. The baseline also lacks
unrelated changes. The values are the host's user time per request, in ns.

| Variant | Load average | Without the history | With it |
|---|---|---|---|
| Two clock readings per request | 43 | 1,935, 2,166, 2,204 | 1,882, 2,339, 2,391 |
| The start time of the event loop's turn, which is chosen | 63 | 3,083, 2,569, 2,544, 2,469, 2,134 | 2,546, 2,747, 2,387, 2,626, 2,487 |

The noise exceeds both differences. The second variant was kept because a cache hit then reads no clock.
