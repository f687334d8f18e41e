# What may be deleted after a lossy recovery of the catalog

## Problem

Model-run tests that followed the runbook destroyed intact data in four ways. Each deletion trusted the recovered records, or had its own partial check of the labels.

## Decision

Three rules replace those checks:

1. An unconfirmed record is only ever forgotten. Its logs stay, with their labels, so `--force` needs no proof that nobody reads them.
2. `cluster delete-unrecorded` deletes no volume while a record is unconfirmed, or while a host has it open.
3. A recorded layer or image is not changed or deleted while an unrecorded label leads to it. `Cluster.may_lack_records` limits that search to the time from a recovery to the end of its cleanup.

| Option | Result |
|---|---|
| One reachability function over records, labels, size records and hosts | Not needed. An unconfirmed record can reach logs through a resize, a seal, a revert, a merge or a flattening, and the confirmation already detects each. Rule 2 waits for it. |
| Stop all merges until the cleanup has ended. | Rejected: one volume that the operator keeps would make every disk reach its layer limit. |
| Search the labels always, without a flag. | Rejected: the search must fail while a server is down, which would stop merges in every ordinary outage. |
| `--force` closes the group. | Rejected: forgetting its ownership log keeps the guest running, and `delete-unrecorded --id` already flushes and detaches. |

A label that is only on lost servers protects nothing.
