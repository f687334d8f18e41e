# A power loss that one server does not survive

## Problem

A rebooted server looks like a rolled-back one, so its replicas are unconfirmed. Two of them beside a silent third may both lack an acknowledged write.
In model-run power losses of a whole site at version 0.2.0, one dead server kept 11 and 14 of 21 VMs and disks down, stopped ones included, and 1,501 of 2,500 VMs on five servers.
The only remedy was `storage recover --accept-data-loss`, although no run had lost a write.

Version 0.2.0 could continue such a log at its *final position*, but derived that from five things: the stored position, three flags of the group, the group's epoch,
a volatile flag that the position was not from an etcd backup, and the reason for the third member's absence. Each had a case in which intact data stayed unavailable:

| Case | Cause |
|---|---|
| Any failover | The volatile flag was lost, and only two confirmed replicas could restore it. |
| A failed or hung device, or missing files | The third member was neither "down" nor "corrupt". |
| A start during the outage | The host's "no quorum" was taken for a lost answer, which outdated the position. |
| A stop during the outage | The position came from a probe of a quorum, within 0.5 s. |

## Decision

`Log.known_end` is present only while no owner may append. A log gets it at its allocation and from a close, and every acquisition clears it first.
The catalog never goes back in time, so nothing needs to verify it, and the third member's state does not matter.

A log without a known end waits, and `cluster status` names `storage declare-lost`. After that command the controller runs the forced recovery itself, unless something shows a loss.

`specs/known_end.pml` has 6.9 million states and ten guards. One of them, `end_recheck`, was not in the old code: a reinstatement reads the end before it probes, so a
whole ownership and a rollback can lie in between. It now compares the end again when it stores the membership.

In one run of the same site-wide power loss on real processes, the VMs and disks that had been attached were usable 3 to 5 s after `declare-lost`, and the checker found no violation in 75,351 requests.
With 12 servers and 40 VMs, the 10 stopped VMs started without a command, and the 30 others ran after that one.

## Options

No option was timed; they differ in which cases they cover.

| Question | Option | Result |
|---|---|---|
| How does a failed start keep the end? | The host says that it sent no fence. | Rejected: an answer can be lost, and a delayed open can still succeed. |
| | Keep the end, and check that the ownership log has no later record. | Rejected: every reinstatement would depend on a second log's quorum. |
| | The controller probes every log before it clears the ends. | Chosen. It costs one round trip for each start. A quorum that is lost between that probe and the host's fence still needs `declare-lost`. |
| Where does the end come from? | A probe after the close | Insufficient: it needs the quorum that the outage has taken, and two virtual votes prove no end. |
| | The answer to the close | Chosen, but a failover loses it. |
| | The host remembers its last closes. | Rejected: a failed boot on another host outdates them, which needs another stored epoch. |
| | The `DETACHED` record lists the ends of the data logs. | Chosen for lost answers. It is valid as long as it is the ownership log's last record. |
| When is the lost member replaced? | During the recovery, as for `storage recover` | Rejected: the VM would wait for a copy of its whole disk. |
| | Afterwards, by the ordinary rebuild | Chosen. |
| How long does a declaration last? | As a flag of the server | Insufficient: it resets a damaged shard within a second, which clears the flag before any recovery. |
| | Also in each log, until its membership changes | Chosen. |

## Writes that the lost server returns with

A fork saved only applied records. The last flushed write before a power loss is usually still in the tail, where the next append would have dropped it as uncommitted,
and the removal of a former member saved nothing. A replica that has missed a forced recovery now refuses appends until the controller has told it the recovered position. It then applies its
later records, which makes it an ordinary fork. A write that was never acknowledged is saved too, because the replica cannot tell.

## A known end that a restarted host outdated

An independent test, model-run, read an old write on real processes. A host stopped gracefully, which detaches a standalone disk, and first restarted on an empty directory.
The controller read the `DETACHED` record, and recorded the detachment and the ends. Back on its own directory, the host reacquired the disk, as after any graceful restart.
That is the one acquisition that no controller requests, so the model lacks it, and the ends stayed. A rollback beside a lagging and a dead server then went unnoticed.

| Option | Result |
|---|---|
| Clear the ends when a host reports the disk. | Rejected: the host writes before its report arrives. |
| Mark the record of a restart, and leave such a disk abandoned. | Rejected: a host of version 0.2.0 sets no mark, and the disk would have no end. |
| The controller acquires and detaches the disk before it records the detachment. | Chosen. A disk that was shown as detached stays so, and its clients need a new attach. |

## Related bugs

- **A forced recovery failed forever** if a member lacked a tail record that was corrupt on the source, because a voter copies no such record, and the status named no command.
  The automatic recovery now reports it. `storage recover --accept-data-loss` quarantines that member, which then copies the record with its lost sectors.
- **An interrupted import needed `--accept-data-loss`**, and kept its name until then, although no client had been told of its success. The declaration now deletes it.
- **A missed replica was created as quarantined** on any server that had ever been rolled back, because its mark had generation 0. A log now records its members' generations at its allocation.
- **A reinstatement counted concurrent writes as divergence.** The comparison took the local replica for a lagging peer, against a precondition that is now checked.
- **A new epoch never caught up two lagging members** if both answered before the third, and one was unconfirmed. The leader took them for proof that a forced recovery had
  lost a committed record. Only a trusted quorum now proves that.
- **A deleted log's leftover replica** was suspected, and was not reproduced. `DeletedLogTest` covers a server that was down, and one that had been replaced.
