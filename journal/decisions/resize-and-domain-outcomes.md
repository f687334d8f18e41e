# The outcomes of resizes and domain changes

`disk resize`, `vm adopt`, `vm release`, `vm attach-disk` and `vm detach-disk` reported a failure after a timeout, although the change could still follow. They are now
[commands with three outcomes](command-outcomes.md), and their requests to hosts have generations. Everything below was found by reading the code, and has a test in `DomainCommandTest` or `ResizeTest`.

| Problem | Decision |
|---|---|
| A recorded size must outlive a stop, a detachment and a move of the disk into a VM. | The resize claims the volume, and no part of the group. Nothing supersedes it, and later attempts only observe `is_resizing`. |
| A new log has a known end, and so has a detached disk. A running owner gets both without an open. | The ends are cleared no later than the batch that adds the logs to the group. Clearing them before the request to the host would be too late: a migration's layout also has them. |
| A refused device left the disk in the VM. | The command takes the disk back before its rejection, unless the VM had it before. It is pending while that fails. |
| Each change sends the host a whole layout. | A pending change of one disk rejects changes of the others. An attachment and a detachment of the same disk supersede each other. |
| An unanswered adoption left the start to the reconciler, which could boot the domain on another host while it ran unsupervised on its own. | The adoption requires its host until the VM has had an owner. |
| After an unanswered release, the domain may run without a run lease. | `is_releasing` forbids a restart. Recording a stop first would make the reconciler end the guest. |
| A lossy recovery of the catalog can lose a resize. | `catalog confirm` adopts the size and the added logs from the size record. A refusal would leave a record that can be neither used nor deleted. |
| It can also lose a hot plug, and a domain's label lists no disks. | `catalog confirm` asks the hosts for the disks of their domains, and refuses such a disk until that VM has stopped. |

A hot plug gives the host no known end, so on `virtual` servers it waits while one of the disk's servers is down.
