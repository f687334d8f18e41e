# Journal

Why the product is as it is. An entry describes the code of its time, and later ones may supersede it. [The manual](../README.md#documentation) describes the present.

| Entry | File | Content |
|---|---|---|
| [A design decision](#decisions) | `decisions/NAME.md` | The problem, every option with its figures, what failed, and the reason for the choice |
| [A bug](#bugs-by-cause) | `bugs/COMPONENT/NAME.md` | Its symptom, cause, fix, cost and regression test, if it teaches more than its commit and its test |
| [Figures of development builds](earlier-figures.md) | `earlier-figures.md` | The measurements that the release did not repeat, and their methods |

Add each new entry to this index. The grouping is model-labelled.

## Decisions

### Replication and ownership

- [Replication: a quorum log led by the host](decisions/replication.md)
- [Epochs and leases](decisions/epochs-and-leases.md)
- [Lease generations in memory](decisions/lease-generations.md)
- [Stopping the old copy of a VM](decisions/run-leases.md)
- [A release without a record](decisions/release-record.md)
- [Deleting an ownership log](decisions/ownership-log-deletion.md)
- [Detecting a rolled-back storage server](decisions/rollback-detection.md)
- [A declared platform replaces the clock heuristics](decisions/declared-platform.md)
- [A power loss that one server does not survive](decisions/known-log-end.md)
- [Writeback and a slow replica](decisions/slow-replicas.md)
- [Fan-out or forwarding](decisions/payload-forwarding.md)
- [Versions for storage addresses](decisions/storage-addresses.md)
- [No recovery accepts a loss by default](decisions/consent-to-a-loss.md)

### The handoff and the pause

- [The handoff as two single decisions](decisions/handoff-state-machine.md)
- [A handoff in one step](decisions/one-step-handoff.md)
- [One durable commit for every VM](decisions/single-commit.md)
- [The admission of a pause on top of flow-control windows](decisions/admission-with-windows.md)
- [The rest of the pause](decisions/pause-floor.md)
- [The figures of release 0.3.0](decisions/release-figures.md)
- [The pause in a flush storm](decisions/flush-storm-pause.md)
- [The gap of a Linux guest in a wave](decisions/switchover-priority.md)
- [One state for a hosted group](decisions/hosted-group-life-cycle.md)

### Flow control

- [Credit pacing](decisions/credit-pacing.md)
- [Windows instead of credits](decisions/flow-control.md)
- [Stalls on slow links](decisions/slow-links.md)
- [Fast writers on slow links](decisions/fast-writers.md)
- [Why windows drained slowly on separate machines](decisions/windows-on-separate-machines.md)
- [Sharing a device between bulk data and urgent commits](decisions/device-scheduling.md)
- [One model of the device, and overlapping batches](decisions/device-model.md)
- [Batches on a device whose syncs slow down under load](decisions/saturated-device.md)
- [What keeps a flush storm from its floor](decisions/storm-limits.md)
- [Rate limits that cost the pause nothing, and figures for each disk](decisions/disk-limits.md)
- [Sharing a server's bandwidth and last space between disks](decisions/disk-sharing.md)

### Cache and NBD

- [Cache memory: sharing between shards, index and eviction](decisions/cache-memory.md)
- [A cache that survives its daemon](decisions/cache-region.md)
- [Slowing a guest that outruns writeback](decisions/cache-convergence.md)
- [NBD request path](decisions/nbd-request-path.md)
- [The CPU time of a cache miss](decisions/cache-miss-cpu.md)
- [The cost of block status](decisions/block-status.md)

### QEMU and libvirt

- [Carrying guest RAM](decisions/qemu-memory-stream.md)
- [Copies in the relay of guest RAM](decisions/relay-copies.md)
- [The timeline of a one-second drain](decisions/drain-timeline.md)
- [Compressing guest RAM](decisions/memory-compression.md)
- [Keeping the guarantees of one relayed stream with several channels](decisions/multifd-guarantees.md)
- [Freezes and convergence under emulation](decisions/qemu-freezes.md)
- [Guests run with ioeventfd](decisions/ioeventfd.md)
- [A launcher that outlives the host's daemon](decisions/host-launcher.md)
- [The lifetime of a QEMU process](decisions/qemu-process-lifetime.md)
- [A guest's write cache mode across a migration](decisions/qemu-write-cache.md)
- [A host must show that its bridges serve a guest](decisions/guest-network-checks.md)
- [Running under libvirt](decisions/libvirt.md)
- [Adopting libvirt domains](decisions/domain-adoption.md)
- [Domains whose placement belongs to a cloud manager](decisions/external-management.md)
- [A lock driver that makes libvirt wait for the pin](decisions/libvirt-lock-driver.md)
- [OpenStack without a patch](decisions/openstack.md)
- [Block copies and backups through libvirt](decisions/block-copy-and-backup.md)

### Storage and repair

- [Storage engine](decisions/storage-engine.md)
- [Staying on RocksDB 7.8.3](decisions/rocksdb-version.md)
- [Full servers](decisions/full-servers.md)
- [Event-loop turns on large shards](decisions/large-shards.md)
- [Defragmentation](decisions/defragmentation.md)
- [Tombstones outside memory](decisions/tombstone-archive.md)
- [Verifying copies without trusting one index](decisions/replica-comparison.md)
- [Urgent catch-up](decisions/urgent-catch-up.md)
- [Pacing, ordering and finishing repairs](decisions/repair-pacing-and-salvage.md)
- [Separating the scheduling of repairs from their execution](decisions/repair-scheduling-and-execution.md)
- [Failure domains](decisions/failure-domains.md)
- [Sealing a running disk, and reading through its layers](decisions/seals-and-layer-reads.md)
- [Deleting a snapshot: merging layers behind running hosts](decisions/layer-merges.md)

### The controller and the catalog

- [Controller state: an in-memory copy with ordered group commit](decisions/controller-state.md)
- [Recovering what a restored etcd backup lacks](decisions/etcd-restore.md)
- [The catalog as a log on storage](decisions/catalog-log.md)
- [Keeping the catalog available, and continuing it after a loss](decisions/catalog-availability.md)
- [Trusting the catalog: what was deleted, and the one check that remains](decisions/trusting-the-catalog.md)
- [A control plane for thousands of hosts](decisions/control-plane-scale.md)
- [A run queue for reports, and the limits of one thread](decisions/report-queue.md)
- [Histories in the catalog](decisions/history-in-the-catalog.md)
- [Commands that take effect after their failure](decisions/command-expiry.md)
- [A command succeeds, is rejected, or is pending](decisions/command-outcomes.md)
- [The outcomes of resizes and domain changes](decisions/resize-and-domain-outcomes.md)
- [Reconciling ownership with hosts](decisions/ownership-reconciliation.md)
- [Host health and automatic takeovers](decisions/host-health-and-takeovers.md)
- [Zones, and the restarts after the loss of one](decisions/zones-and-restarts.md)
- [A node is usable only if it answers at its address](decisions/node-reachability.md)
- [What may be deleted after a lossy recovery of the catalog](decisions/data-after-a-lossy-recovery.md)

### Drains and operations

- [How many migrations a drain runs, and when](decisions/drain-scheduling.md)
- [Scheduling a wave by RAM and dirty data](decisions/wave-scheduling.md)
- [Scheduling RAM copies by dirty rate](decisions/copy-scheduling.md)
- [Choosing a destination](decisions/vm-placement.md)
- [Rollouts: at most one command for each host](decisions/rollout.md)
- [A rollout that outlives its terminal](decisions/rollout-service.md)
- [A rollout of a whole cell](decisions/cell-rollout.md)
- [Verdict, doctor and a site's shutdown](decisions/operator-commands.md)
- [The history of a VM](decisions/vm-history.md)
- [Growing a disk](decisions/disk-resize.md)
- [Imports that are exact or refused](decisions/image-import.md)
- [Exports of changes, imports of disks, and used bytes](decisions/usage-and-exports.md)
- [Renewing certificates and logging without blocking](decisions/certificate-renewal.md)
- [Running local clusters side by side](decisions/local-cluster.md)
- [What runs after a daemon has failed](decisions/failed-restarts.md)

### Runtime and source

- [Event loop](decisions/event-loop.md)
- [Polling before sleeping](decisions/busy-polling.md)
- [Detecting a dead RPC connection](decisions/rpc-failure-detection.md)
- [Overloads that feed themselves](decisions/overload.md)
- [TLS records and handshakes](decisions/tls-record-layer.md)
- [Data path tuning](decisions/data-path-tuning.md)
- [Types, editors and assertions](decisions/typed-identifiers.md)
- [The source layout](decisions/source-layout.md)
- [Merging f59c5a9](decisions/merge-of-f59c5a9.md)

### Testing

- [Model checking the protocol](decisions/model-checking.md)
- [The model of the catalog](decisions/catalog-model.md)
- [The independent promise check](decisions/promise-check.md)
- [Testing that a restore of etcd equals a failover](decisions/restore-property.md)
- [Scheduling in the simulator](decisions/simulator-scheduling.md)
- [Checking snapshots against a recorded history](decisions/snapshot-promise-check.md)
- [Injecting network faults between real processes](decisions/fault-injection.md)
- [Emulating a link without distorting the pause](decisions/link-emulation.md)
- [Guest versions and history](decisions/guest-history.md)
- [Shrinking size thresholds in tests](decisions/size-thresholds.md)
- [Tests that hold on any seed](decisions/test-seeds.md)
- [Fuzzing](decisions/fuzzing.md)
- [What separate machines found](decisions/multi-machine-faults.md)
- [Tests that the catalog, the platforms and pending commands replaced](decisions/replaced-tests-catalog.md)
- [The bug scripts after the catalog](decisions/bug-scripts-after-catalog.md)
- [The duration of the test script](decisions/ci-duration.md)
- [Tests cross the budgets](decisions/budgets-in-tests.md)

### Measurements

- [The baseline](decisions/baseline.md)
- [Past measurements](decisions/past-measurements.md)
- [Earlier figures of the flush storm](decisions/flush-storm-figures.md)
- [Measuring whole VMs](decisions/whole-vm-benchmarks.md)
- [Where the time of a wave goes](decisions/wave-time-profile.md)
- [A wave on separate machines](decisions/wave-on-separate-machines.md)
- [Where devices idle during a drain across machines](decisions/multi-machine-drain.md)
- [Costs at fleet scale](decisions/fleet-scale.md)
- [Simulating the 5 TiB storm](decisions/elided-storm.md)
- [The aged-pool scenario](decisions/aged-pool.md)
- [The cost of the fault fixes](decisions/cost-of-fault-fixes.md)
- [The Kiwara scenario on 40 servers](decisions/kiwara-on-40-servers.md)

## Bugs by cause

| Cause | Entries | Lesson |
|---|---|---|
| [Absence taken as evidence](#absence-taken-as-evidence) | 25 | A node that did not answer, or a search that found nothing, was taken as proof. Act only on a positive answer. |
| [An outdated record was trusted](#an-outdated-record-was-trusted) | 90 | Mostly etcd after a restore, while it was a second authority beside storage. [The catalog](decisions/catalog-log.md) removed this kind. |
| [A clock was trusted](#a-clock-was-trusted) | 9 | A virtual machine stops its clocks, and no heuristic detects that reliably. [The declared platform](decisions/declared-platform.md) replaced those. |
| [A delayed request or an unknown outcome](#a-delayed-request-or-an-unknown-outcome) | 22 | A timeout does not show that a request had no effect. See [pending commands](decisions/command-outcomes.md). |
| [A copy was misjudged](#a-copy-was-misjudged) | 24 | A replica was trusted, overwritten or deleted although another had other or better data. |
| [Steps in the wrong order, or a race](#steps-in-the-wrong-order-or-a-race) | 32 | A state changed between a check and the action that relied on it. |
| [State was lost in a restart or a failover](#state-was-lost-in-a-restart-or-a-failover) | 11 | A fact was only in memory, or only one node had it. |
| [A condition covered the wrong cases](#a-condition-covered-the-wrong-cases) | 36 | A check omitted a case, or demanded more than safety needs. |
| [Starvation or a circular wait](#starvation-or-a-circular-wait) | 26 | Work waited without a limit, or for something that waited for it. |
| [A wrong estimate, timeout or account](#a-wrong-estimate-timeout-or-account) | 33 | A model of time, space or progress did not match the load. |
| [An exhausted or unlimited resource](#an-exhausted-or-unlimited-resource) | 15 | Memory, descriptors, threads or space had no limit, or their end was not handled. |
| [A misleading status](#a-misleading-status) | 24 | A state, metric or message was derived from something that did not imply it. |
| [Behavior of another program](#behavior-of-another-program) | 26 | QEMU, libvirt, gRPC or the kernel did something other than assumed. |
| [Unchecked input](#unchecked-input) | 11 | A file, option or certificate was accepted or refused on too little evidence. |
| [An earlier release](#an-earlier-release) | 10 | Its daemons, guests or stored data lacked something that the code assumed. |
| [Tests and their environment](#tests-and-their-environment) | 4 | Collections of findings, and failures of the tests themselves. |

### Absence taken as evidence

- **cli:** [command-hangs-on-dead-leader](bugs/cli/command-hangs-on-dead-leader.md)
- **controller:** [check-reboot-with-stalled-device](bugs/controller/check-reboot-with-stalled-device.md),
  [disk-delete-without-quorum](bugs/controller/disk-delete-without-quorum.md),
  [duplicate-host-name-after-failover](bugs/controller/duplicate-host-name-after-failover.md),
  [failed-migration-completes-later](bugs/controller/failed-migration-completes-later.md),
  [failed-migration-of-unreachable-hosts](bugs/controller/failed-migration-of-unreachable-hosts.md),
  [start-during-restart-has-no-effect](bugs/controller/start-during-restart-has-no-effect.md),
  [unanswered-attachment-hides-frozen-owner](bugs/controller/unanswered-attachment-hides-frozen-owner.md)
- **host:** [emptied-socket-directory-runs-two-copies](bugs/host/emptied-socket-directory-runs-two-copies.md),
  [removed-supervisor-socket-stops-guest](bugs/host/removed-supervisor-socket-stops-guest.md),
  [restart-with-empty-data-directory](bugs/host/restart-with-empty-data-directory.md)
- **migration:** [revocation-in-network-outage-reboots-vm](bugs/migration/revocation-in-network-outage-reboots-vm.md)
- **ownership:** [failed-takeover-drops-writes](bugs/ownership/failed-takeover-drops-writes.md),
  [rollback-forgets-membership](bugs/ownership/rollback-forgets-membership.md), [rollback-forgets-takeover](bugs/ownership/rollback-forgets-takeover.md),
  [unconfirmed-resume-reboots-vm](bugs/ownership/unconfirmed-resume-reboots-vm.md)
- **repair:** [recover-skips-reconfigured-log](bugs/repair/recover-skips-reconfigured-log.md)
- **rollout:** [rollout-ignores-failed-lookup](bugs/rollout/rollout-ignores-failed-lookup.md),
  [rollout-shared-log-directory](bugs/rollout/rollout-shared-log-directory.md), [slow-etcd-rollout](bugs/rollout/slow-etcd-rollout.md)
- **storage:** [damaged-shard-confirms-older-data](bugs/storage/damaged-shard-confirms-older-data.md),
  [hung-device-reported-healthy](bugs/storage/hung-device-reported-healthy.md), [returning-member-loses-writes](bugs/storage/returning-member-loses-writes.md),
  [rollback-beside-damaged-shard](bugs/storage/rollback-beside-damaged-shard.md), [rollback-with-boot-record](bugs/storage/rollback-with-boot-record.md)

### An outdated record was trusted

- **controller:** [repeated-drain-stale-safe](bugs/controller/repeated-drain-stale-safe.md)
- **etcd-restore:** [damaged-etcd-record](bugs/etcd-restore/damaged-etcd-record.md),
  [decommission-ignores-incomplete-log-of-down-server](bugs/etcd-restore/decommission-ignores-incomplete-log-of-down-server.md),
  [deleted-host-resets-cordon-version](bugs/etcd-restore/deleted-host-resets-cordon-version.md),
  [deleted-image-takes-name-beside-running-clone](bugs/etcd-restore/deleted-image-takes-name-beside-running-clone.md),
  [deleted-log-blocks-maintenance](bugs/etcd-restore/deleted-log-blocks-maintenance.md),
  [disk-recovered-by-earlier-release-cannot-be-deleted](bugs/etcd-restore/disk-recovered-by-earlier-release-cannot-be-deleted.md),
  [early-change-hides-restored-cordon](bugs/etcd-restore/early-change-hides-restored-cordon.md),
  [early-deletion-misses-recreated-vm](bugs/etcd-restore/early-deletion-misses-recreated-vm.md), [empty-etcd-resets-shard](bugs/etcd-restore/empty-etcd-resets-shard.md),
  [etcd-loss-locks-out-hosts](bugs/etcd-restore/etcd-loss-locks-out-hosts.md),
  [graceful-restart-drops-recorded-stop](bugs/etcd-restore/graceful-restart-drops-recorded-stop.md),
  [hidden-successor-revives-ownership-log](bugs/etcd-restore/hidden-successor-revives-ownership-log.md),
  [image-not-rebuilt-after-reboot](bugs/etcd-restore/image-not-rebuilt-after-reboot.md),
  [late-successor-loses-reused-name](bugs/etcd-restore/late-successor-loses-reused-name.md),
  [leftover-replicas-after-restore](bugs/etcd-restore/leftover-replicas-after-restore.md),
  [lost-server-locks-out-hosts](bugs/etcd-restore/lost-server-locks-out-hosts.md), [moved-image-forgets-name](bugs/etcd-restore/moved-image-forgets-name.md),
  [moves-after-restore-hide-release](bugs/etcd-restore/moves-after-restore-hide-release.md),
  [moves-before-restore-hide-release](bugs/etcd-restore/moves-before-restore-hide-release.md),
  [old-backup-stops-running-vm](bugs/etcd-restore/old-backup-stops-running-vm.md), [orphaned-image-hides-clones](bugs/etcd-restore/orphaned-image-hides-clones.md),
  [partial-image-cannot-be-deleted](bugs/etcd-restore/partial-image-cannot-be-deleted.md),
  [rebuilt-disk-forgets-its-release](bugs/etcd-restore/rebuilt-disk-forgets-its-release.md),
  [rebuilt-log-counts-as-current](bugs/etcd-restore/rebuilt-log-counts-as-current.md),
  [rebuilt-record-blocks-recovery-forever](bugs/etcd-restore/rebuilt-record-blocks-recovery-forever.md),
  [recovered-disk-cannot-be-deleted](bugs/etcd-restore/recovered-disk-cannot-be-deleted.md),
  [recovery-deletes-finished-import](bugs/etcd-restore/recovery-deletes-finished-import.md),
  [recovery-deletes-rebuilt-vm](bugs/etcd-restore/recovery-deletes-rebuilt-vm.md),
  [recovery-revives-deleted-ownership-log](bugs/etcd-restore/recovery-revives-deleted-ownership-log.md),
  [restore-after-server-removal](bugs/etcd-restore/restore-after-server-removal.md),
  [restore-after-two-replacements](bugs/etcd-restore/restore-after-two-replacements.md),
  [restore-beside-two-lost-servers-hides-vms](bugs/etcd-restore/restore-beside-two-lost-servers-hides-vms.md),
  [restore-boots-vm-stopped-by-first-release](bugs/etcd-restore/restore-boots-vm-stopped-by-first-release.md),
  [restore-clones-deleted-image](bugs/etcd-restore/restore-clones-deleted-image.md),
  [restore-counts-graceful-stop-as-crash](bugs/etcd-restore/restore-counts-graceful-stop-as-crash.md),
  [restore-counts-moved-vms-as-crashed](bugs/etcd-restore/restore-counts-moved-vms-as-crashed.md),
  [restore-deleted-disk-blocks-vm-delete](bugs/etcd-restore/restore-deleted-disk-blocks-vm-delete.md),
  [restore-during-import](bugs/etcd-restore/restore-during-import.md), [restore-during-log-creation](bugs/etcd-restore/restore-during-log-creation.md),
  [restore-during-rebuild](bugs/etcd-restore/restore-during-rebuild.md), [restore-fails-patched-hosts](bugs/etcd-restore/restore-fails-patched-hosts.md),
  [restore-fails-restarting-done-host](bugs/etcd-restore/restore-fails-restarting-done-host.md),
  [restore-forgets-cordon-of-down-host](bugs/etcd-restore/restore-forgets-cordon-of-down-host.md),
  [restore-forgets-running-rollout](bugs/etcd-restore/restore-forgets-running-rollout.md),
  [restore-forgets-vm-hardware](bugs/etcd-restore/restore-forgets-vm-hardware.md),
  [restore-hides-disk-beside-lost-server](bugs/etcd-restore/restore-hides-disk-beside-lost-server.md),
  [restore-hides-disk-that-needs-recovery](bugs/etcd-restore/restore-hides-disk-that-needs-recovery.md),
  [restore-hides-migration-source](bugs/etcd-restore/restore-hides-migration-source.md),
  [restore-hides-vm-with-reused-name](bugs/etcd-restore/restore-hides-vm-with-reused-name.md),
  [restore-ignores-confirmed-command](bugs/etcd-restore/restore-ignores-confirmed-command.md),
  [restore-ignores-last-image-replica](bugs/etcd-restore/restore-ignores-last-image-replica.md),
  [restore-leaves-rollout-cordon](bugs/etcd-restore/restore-leaves-rollout-cordon.md),
  [restore-leaves-unavailable-log](bugs/etcd-restore/restore-leaves-unavailable-log.md),
  [restore-leaves-undeletable-vm](bugs/etcd-restore/restore-leaves-undeletable-vm.md),
  [restore-leaves-unused-ownership-log](bugs/etcd-restore/restore-leaves-unused-ownership-log.md),
  [restore-misleads-detach-with-host](bugs/etcd-restore/restore-misleads-detach-with-host.md),
  [restore-misses-moved-tombstones](bugs/etcd-restore/restore-misses-moved-tombstones.md),
  [restore-never-adopts-rebooted-image](bugs/etcd-restore/restore-never-adopts-rebooted-image.md),
  [restore-removed-servers-block-vm-delete](bugs/etcd-restore/restore-removed-servers-block-vm-delete.md),
  [restore-reuses-migration-ids](bugs/etcd-restore/restore-reuses-migration-ids.md),
  [restore-shows-owner-of-detached-disk](bugs/etcd-restore/restore-shows-owner-of-detached-disk.md),
  [restore-starts-deleted-vm-after-move](bugs/etcd-restore/restore-starts-deleted-vm-after-move.md),
  [restore-starts-deleted-vm](bugs/etcd-restore/restore-starts-deleted-vm.md), [restore-starts-stopped-vm](bugs/etcd-restore/restore-starts-stopped-vm.md),
  [restore-stops-running-vm](bugs/etcd-restore/restore-stops-running-vm.md), [restore-two-running-copies](bugs/etcd-restore/restore-two-running-copies.md),
  [restore-with-new-server](bugs/etcd-restore/restore-with-new-server.md),
  [returning-server-revives-deleted-vm](bugs/etcd-restore/returning-server-revives-deleted-vm.md),
  [run-lease-lost-in-restore](bugs/etcd-restore/run-lease-lost-in-restore.md), [second-owner-after-etcd-restore](bugs/etcd-restore/second-owner-after-etcd-restore.md),
  [second-restore-forgets-cordon](bugs/etcd-restore/second-restore-forgets-cordon.md),
  [second-restore-keeps-deleted-ownership-log](bugs/etcd-restore/second-restore-keeps-deleted-ownership-log.md),
  [second-restore-recovery-deletes-vm](bugs/etcd-restore/second-restore-recovery-deletes-vm.md),
  [stale-replica-blocks-maintenance](bugs/etcd-restore/stale-replica-blocks-maintenance.md),
  [stale-replica-takes-reused-name](bugs/etcd-restore/stale-replica-takes-reused-name.md),
  [unadoptable-log-blocks-maintenance](bugs/etcd-restore/unadoptable-log-blocks-maintenance.md),
  [unanswered-start-in-backup-stops-vm](bugs/etcd-restore/unanswered-start-in-backup-stops-vm.md),
  [unconfirmed-image-blocks-maintenance](bugs/etcd-restore/unconfirmed-image-blocks-maintenance.md)
- **import-export:** [export-reads-former-members](bugs/import-export/export-reads-former-members.md),
  [transfer-fails-after-replicas-move](bugs/import-export/transfer-fails-after-replicas-move.md)
- **ownership:** [recovery-forgets-takeover](bugs/ownership/recovery-forgets-takeover.md),
  [recovery-resumes-replaced-guest](bugs/ownership/recovery-resumes-replaced-guest.md),
  [recovery-reuses-forgotten-epochs](bugs/ownership/recovery-reuses-forgotten-epochs.md)
- **repair:** [returning-servers-undo-recovery](bugs/repair/returning-servers-undo-recovery.md)
- **rollout:** [rollout-blocks-on-own-cordon](bugs/rollout/rollout-blocks-on-own-cordon.md),
  [rollout-forgets-restarted-etcd](bugs/rollout/rollout-forgets-restarted-etcd.md), [rollout-misses-late-address](bugs/rollout/rollout-misses-late-address.md)
- **storage:** [stale-damage-report-hides-rollback](bugs/storage/stale-damage-report-hides-rollback.md),
  [stalled-server-stays-full](bugs/storage/stalled-server-stays-full.md)

### A clock was trusted

- **controller:** [leader-pause-takes-servers-down](bugs/controller/leader-pause-takes-servers-down.md)
- **host:** [stopped-clock-revives-command](bugs/host/stopped-clock-revives-command.md)
- **ownership:** [stopped-clock-serves-stale-read](bugs/ownership/stopped-clock-serves-stale-read.md)
- **repair:** [replacement-trusts-reverted-member](bugs/repair/replacement-trusts-reverted-member.md)
- **storage:** [clock-drift-blocks-takeover](bugs/storage/clock-drift-blocks-takeover.md),
  [clock-drift-keeps-restarting-shards](bugs/storage/clock-drift-keeps-restarting-shards.md),
  [clock-jump-keeps-restarting-shards](bugs/storage/clock-jump-keeps-restarting-shards.md), [frozen-server-loses-time](bugs/storage/frozen-server-loses-time.md),
  [idle-host-unconfirms-pool](bugs/storage/idle-host-unconfirms-pool.md)

### A delayed request or an unknown outcome

- **cli:** [reset-connection-hides-effect](bugs/cli/reset-connection-hides-effect.md)
- **controller:** [attach-to-deleted-host-stays-pending](bugs/controller/attach-to-deleted-host-stays-pending.md),
  [detach-completes-after-two-resets](bugs/controller/detach-completes-after-two-resets.md), [detach-outlives-leader](bugs/controller/detach-outlives-leader.md),
  [failed-migration-runs-later](bugs/controller/failed-migration-runs-later.md),
  [failed-stop-after-failover-ends-guest](bugs/controller/failed-stop-after-failover-ends-guest.md),
  [failed-stop-reboots-guest](bugs/controller/failed-stop-reboots-guest.md),
  [failed-stop-reboots-unreachable-guest](bugs/controller/failed-stop-reboots-unreachable-guest.md),
  [failed-transfer-completes](bugs/controller/failed-transfer-completes.md), [pending-create-ignores-host](bugs/controller/pending-create-ignores-host.md),
  [rejected-detach-cancels-transfer](bugs/controller/rejected-detach-cancels-transfer.md),
  [superseded-attach-creates-export](bugs/controller/superseded-attach-creates-export.md),
  [unreachable-host-completes-failed-command](bugs/controller/unreachable-host-completes-failed-command.md)
- **host:** [failed-detach-completes-later](bugs/host/failed-detach-completes-later.md)
- **migration:** [storage-outage-in-a-pause](bugs/migration/storage-outage-in-a-pause.md)
- **nbd:** [nbd-lost-connections](bugs/nbd/nbd-lost-connections.md)
- **ownership:** [corrupt-tail-blocks-takeover](bugs/ownership/corrupt-tail-blocks-takeover.md),
  [delayed-fence-drops-writes](bugs/ownership/delayed-fence-drops-writes.md), [in-doubt-rebooted-replica-kills-vm](bugs/ownership/in-doubt-rebooted-replica-kills-vm.md),
  [partition-after-revocation-reboots-vm](bugs/ownership/partition-after-revocation-reboots-vm.md),
  [unfinished-takeover-ends-owner](bugs/ownership/unfinished-takeover-ends-owner.md)
- **qemu:** [failed-shutdown-takes-effect-later](bugs/qemu/failed-shutdown-takes-effect-later.md)

### A copy was misjudged

- **ownership:** [aborted-handoff-hides-lossy-recovery](bugs/ownership/aborted-handoff-hides-lossy-recovery.md),
  [export-commits-withdrawn-records](bugs/ownership/export-commits-withdrawn-records.md),
  [stale-tail-hides-lossy-recovery](bugs/ownership/stale-tail-hides-lossy-recovery.md)
- **repair:** [absent-member-discards-intact-copy](bugs/repair/absent-member-discards-intact-copy.md),
  [conflict-reads-return-either-value](bugs/repair/conflict-reads-return-either-value.md),
  [corrupt-copies-vote-for-lost-branch](bugs/repair/corrupt-copies-vote-for-lost-branch.md),
  [emptied-member-only-saves-intact-copy](bugs/repair/emptied-member-only-saves-intact-copy.md),
  [failed-learner-removed-without-salvage](bugs/repair/failed-learner-removed-without-salvage.md), [fork-after-many-epochs](bugs/repair/fork-after-many-epochs.md),
  [former-replica-deleted-beside-known-damage](bugs/repair/former-replica-deleted-beside-known-damage.md),
  [lagging-member-defers-salvage](bugs/repair/lagging-member-defers-salvage.md), [lagging-member-fakes-conflict](bugs/repair/lagging-member-fakes-conflict.md),
  [last-intact-copy-deleted](bugs/repair/last-intact-copy-deleted.md), [learner-with-last-intact-copy-deleted](bugs/repair/learner-with-last-intact-copy-deleted.md),
  [lost-writes-return-after-recover](bugs/repair/lost-writes-return-after-recover.md), [partial-copy-accepts-new-branch](bugs/repair/partial-copy-accepts-new-branch.md),
  [quarantined-files-deleted-beside-damage](bugs/repair/quarantined-files-deleted-beside-damage.md),
  [recovery-copies-from-learner](bugs/repair/recovery-copies-from-learner.md), [recovery-empties-only-intact-copy](bugs/repair/recovery-empties-only-intact-copy.md),
  [recovery-ignores-former-member](bugs/repair/recovery-ignores-former-member.md), [replacement-copies-corrupt-tail](bugs/repair/replacement-copies-corrupt-tail.md),
  [unreported-learner-removed-without-salvage](bugs/repair/unreported-learner-removed-without-salvage.md),
  [unverified-replicas-return-old-data](bugs/repair/unverified-replicas-return-old-data.md)
- **storage:** [corrupt-last-batch-read-as-old-data](bugs/storage/corrupt-last-batch-read-as-old-data.md)

### Steps in the wrong order, or a race

- **cache:** [cache-fill-races](bugs/cache/cache-fill-races.md), [overlapping-base-fills](bugs/cache/overlapping-base-fills.md)
- **cli:** [cluster-up-loses-port](bugs/cli/cluster-up-loses-port.md), [console-follow-ends-at-migration](bugs/cli/console-follow-ends-at-migration.md)
- **controller:** [controller-missing-from-status](bugs/controller/controller-missing-from-status.md),
  [drain-attempts-after-host-restart](bugs/controller/drain-attempts-after-host-restart.md),
  [failover-reboots-migrated-vm](bugs/controller/failover-reboots-migrated-vm.md), [reboot-check-ignores-learners](bugs/controller/reboot-check-ignores-learners.md),
  [repair-deletes-live-ownership-log](bugs/controller/repair-deletes-live-ownership-log.md)
- **host:** [blocked-flush-stops-other-guests](bugs/host/blocked-flush-stops-other-guests.md), [early-sigterm-stops-guest](bugs/host/early-sigterm-stops-guest.md),
  [failed-start-kills-guests](bugs/host/failed-start-kills-guests.md), [failed-start-survives-graceful-restart](bugs/host/failed-start-survives-graceful-restart.md),
  [graceful-restart-during-failover](bugs/host/graceful-restart-during-failover.md),
  [graceful-stop-at-switchover-freezes-guest](bugs/host/graceful-stop-at-switchover-freezes-guest.md),
  [repeated-stop-attempt-refuses-commands](bugs/host/repeated-stop-attempt-refuses-commands.md),
  [start-during-graceful-stop-runs-two-copies](bugs/host/start-during-graceful-stop-runs-two-copies.md),
  [stopping-host-boots-guest](bugs/host/stopping-host-boots-guest.md)
- **import-export:** [export-mixes-recreated-volume](bugs/import-export/export-mixes-recreated-volume.md)
- **migration:** [incoming-read-fails-at-abort](bugs/migration/incoming-read-fails-at-abort.md),
  [interrupted-flush-hides-deadline](bugs/migration/interrupted-flush-hides-deadline.md)
- **nbd:** [closed-connection-order](bugs/nbd/closed-connection-order.md), [closed-connections-reorder-writes](bugs/nbd/closed-connections-reorder-writes.md)
- **ownership:** [idle-log-never-confirmed](bugs/ownership/idle-log-never-confirmed.md),
  [recovery-during-attach-times-out](bugs/ownership/recovery-during-attach-times-out.md)
- **qemu:** [second-cont-loses-failed-requests](bugs/qemu/second-cont-loses-failed-requests.md)
- **repair:** [appends-roll-back-replacement](bugs/repair/appends-roll-back-replacement.md),
  [decommissioned-server-gains-replica](bugs/repair/decommissioned-server-gains-replica.md),
  [restart-during-recovery-strands-log](bugs/repair/restart-during-recovery-strands-log.md),
  [returning-nonmember-removed-without-salvage](bugs/repair/returning-nonmember-removed-without-salvage.md)
- **storage:** [lost-time-reopen-hits-index-lock](bugs/storage/lost-time-reopen-hits-index-lock.md), [writes-of-a-dead-process](bugs/storage/writes-of-a-dead-process.md)

### State was lost in a restart or a failover

- **controller:** [alert-misses-first-failed-migration](bugs/controller/alert-misses-first-failed-migration.md),
  [alert-misses-last-failed-migration](bugs/controller/alert-misses-last-failed-migration.md), [drain-wait-stale-safe](bugs/controller/drain-wait-stale-safe.md),
  [failover-forgets-lagging-replicas](bugs/controller/failover-forgets-lagging-replicas.md),
  [run-lease-outlives-node-timeout](bugs/controller/run-lease-outlives-node-timeout.md)
- **host:** [graceful-restart-drops-incoming-export](bugs/host/graceful-restart-drops-incoming-export.md),
  [graceful-stop-drops-witnesses](bugs/host/graceful-stop-drops-witnesses.md)
- **ownership:** [restart-hides-lossy-recovery](bugs/ownership/restart-hides-lossy-recovery.md)
- **qemu:** [panic-state-lost-in-restart](bugs/qemu/panic-state-lost-in-restart.md)
- **storage:** [replaced-engine-repeats-generation](bugs/storage/replaced-engine-repeats-generation.md), [status-forgets-damage](bugs/storage/status-forgets-damage.md)

### A condition covered the wrong cases

- **cli:** [console-follow-exits-at-host-crash](bugs/cli/console-follow-exits-at-host-crash.md), [repeated-vm-migrate](bugs/cli/repeated-vm-migrate.md)
- **controller:** [detach-refused-after-unanswered-attach](bugs/controller/detach-refused-after-unanswered-attach.md),
  [reboot-check-counts-quarantined-replica](bugs/controller/reboot-check-counts-quarantined-replica.md),
  [recovery-never-reaches-closing-owner](bugs/controller/recovery-never-reaches-closing-owner.md),
  [start-beside-unrecorded-destination](bugs/controller/start-beside-unrecorded-destination.md),
  [stop-drops-unflushed-writes](bugs/controller/stop-drops-unflushed-writes.md)
- **host:** [second-host-kills-guests-after-rename](bugs/host/second-host-kills-guests-after-rename.md), [second-host-kills-guests](bugs/host/second-host-kills-guests.md)
- **import-export:** [overwritten-image-damage-fails-export](bugs/import-export/overwritten-image-damage-fails-export.md)
- **migration:** [migration-waits-for-descriptor](bugs/migration/migration-waits-for-descriptor.md)
- **nbd:** [interruption-fails-other-clients](bugs/nbd/interruption-fails-other-clients.md)
- **ownership:** [lossless-recovery-drops-writes](bugs/ownership/lossless-recovery-drops-writes.md)
- **repair:** [offline-shard-stops-catch-up](bugs/repair/offline-shard-stops-catch-up.md), [rebuild-onto-offline-shard](bugs/repair/rebuild-onto-offline-shard.md),
  [rebuilt-replica-keeps-lost-extents](bugs/repair/rebuilt-replica-keeps-lost-extents.md), [recover-never-returns](bugs/repair/recover-never-returns.md),
  [recover-omits-base-image](bugs/repair/recover-omits-base-image.md), [replaced-server-blocks-reinstatement](bugs/repair/replaced-server-blocks-reinstatement.md),
  [source-failure-discards-copy](bugs/repair/source-failure-discards-copy.md), [spare-replaces-wrong-member](bugs/repair/spare-replaces-wrong-member.md)
- **rollout:** [deleted-host-holds-rollout-slot](bugs/rollout/deleted-host-holds-rollout-slot.md),
  [drained-canary-widens-wave](bugs/rollout/drained-canary-widens-wave.md), [halted-vm-blocks-soak](bugs/rollout/halted-vm-blocks-soak.md),
  [retry-exceeds-wave-size](bugs/rollout/retry-exceeds-wave-size.md), [rollout-cancels-operator-drain](bugs/rollout/rollout-cancels-operator-drain.md),
  [rollout-misses-etcd-address](bugs/rollout/rollout-misses-etcd-address.md), [rollout-misses-own-machine](bugs/rollout/rollout-misses-own-machine.md),
  [rollout-passes-panicked-guest](bugs/rollout/rollout-passes-panicked-guest.md), [rollout-retry-ignores-gates](bugs/rollout/rollout-retry-ignores-gates.md)
- **storage:** [corrupt-inode-keeps-old-shard](bugs/storage/corrupt-inode-keeps-old-shard.md), [hung-segment-allocation](bugs/storage/hung-segment-allocation.md),
  [index-on-own-device-never-replaced](bugs/storage/index-on-own-device-never-replaced.md), [shard-on-own-mount](bugs/storage/shard-on-own-mount.md),
  [shard-recreated-below-mount-point](bugs/storage/shard-recreated-below-mount-point.md),
  [stalled-server-quarantines-itself](bugs/storage/stalled-server-quarantines-itself.md)

### Starvation or a circular wait

- **cache:** [discard-hangs-on-full-server](bugs/cache/discard-hangs-on-full-server.md), [small-dirty-limit-stalls-writes](bugs/cache/small-dirty-limit-stalls-writes.md)
- **controller:** [command-waits-beyond-its-deadline](bugs/controller/command-waits-beyond-its-deadline.md),
  [in-doubt-source-blocks-restart](bugs/controller/in-doubt-source-blocks-restart.md)
- **host:** [stop-hangs-after-pending-detach](bugs/host/stop-hangs-after-pending-detach.md), [stop-while-start-waits](bugs/host/stop-while-start-waits.md)
- **migration:** [hot-set-starves-writeback](bugs/migration/hot-set-starves-writeback.md)
- **ownership:** [failed-takeover-blocks-confirmation](bugs/ownership/failed-takeover-blocks-confirmation.md),
  [idle-log-blocks-recovered-disk](bugs/ownership/idle-log-blocks-recovered-disk.md), [min-epoch-doubles-pause](bugs/ownership/min-epoch-doubles-pause.md),
  [missed-membership-never-confirmed](bugs/ownership/missed-membership-never-confirmed.md),
  [storage-reboot-blocks-takeover](bugs/ownership/storage-reboot-blocks-takeover.md),
  [storage-reboot-stalls-released-guest](bugs/ownership/storage-reboot-stalls-released-guest.md)
- **repair:** [decommission-waits-for-slow-server](bugs/repair/decommission-waits-for-slow-server.md),
  [former-member-blocks-rebuild](bugs/repair/former-member-blocks-rebuild.md),
  [former-replica-waits-for-lagging-member](bugs/repair/former-replica-waits-for-lagging-member.md),
  [interrupted-import-blocks-recovery](bugs/repair/interrupted-import-blocks-recovery.md),
  [joint-membership-blocks-recovery](bugs/repair/joint-membership-blocks-recovery.md), [move-starves-behind-catch-ups](bugs/repair/move-starves-behind-catch-ups.md),
  [rebalance-delays-rebuild](bugs/repair/rebalance-delays-rebuild.md), [rebuild-on-slow-server](bugs/repair/rebuild-on-slow-server.md),
  [rebuild-waits-for-catch-ups](bugs/repair/rebuild-waits-for-catch-ups.md), [recover-hides-corrupt-image](bugs/repair/recover-hides-corrupt-image.md),
  [reinstatement-on-slow-server](bugs/repair/reinstatement-on-slow-server.md), [slow-repair-starves-replacement](bugs/repair/slow-repair-starves-replacement.md)
- **storage:** [raised-backlog-stalls-bystanders](bugs/storage/raised-backlog-stalls-bystanders.md)

### A wrong estimate, timeout or account

- **cache:** [full-cache-never-admits-base-image](bugs/cache/full-cache-never-admits-base-image.md),
  [image-scan-evicts-hot-blocks](bugs/cache/image-scan-evicts-hot-blocks.md), [large-writes-never-converge](bugs/cache/large-writes-never-converge.md),
  [paced-write-delays-enospc](bugs/cache/paced-write-delays-enospc.md), [single-scan-evicts-hot-blocks](bugs/cache/single-scan-evicts-hot-blocks.md)
- **cli:** [leader-search-misses-new-leader](bugs/cli/leader-search-misses-new-leader.md)
- **controller:** [drain-gives-up-on-silent-source](bugs/controller/drain-gives-up-on-silent-source.md), [slow-name-resolution](bugs/controller/slow-name-resolution.md)
- **host:** [detach-flushes-twice](bugs/host/detach-flushes-twice.md)
- **import-export:** [concurrent-exports-time-out](bugs/import-export/concurrent-exports-time-out.md), [export-long-hole](bugs/import-export/export-long-hole.md),
  [import-long-zero-range](bugs/import-export/import-long-zero-range.md)
- **migration:** [abort-stops-guest-again](bugs/migration/abort-stops-guest-again.md), [bandwidth-exceeded](bugs/migration/bandwidth-exceeded.md),
  [burst-during-convergence-refused](bugs/migration/burst-during-convergence-refused.md),
  [deep-queue-refused-needlessly](bugs/migration/deep-queue-refused-needlessly.md), [many-disks-never-admitted](bugs/migration/many-disks-never-admitted.md),
  [outstanding-reads-extend-pause](bugs/migration/outstanding-reads-extend-pause.md),
  [pause-grows-with-vcpus-and-disks](bugs/migration/pause-grows-with-vcpus-and-disks.md), [pause-on-an-aged-pool](bugs/migration/pause-on-an-aged-pool.md),
  [queue-estimate-prolongs-copy](bugs/migration/queue-estimate-prolongs-copy.md), [queue-estimate-too-low](bugs/migration/queue-estimate-too-low.md),
  [repeated-outages-prolong-copy](bugs/migration/repeated-outages-prolong-copy.md), [small-reads-extend-pause](bugs/migration/small-reads-extend-pause.md),
  [small-writes-extend-pause](bugs/migration/small-writes-extend-pause.md), [stalled-write-queue-delays-abort](bugs/migration/stalled-write-queue-delays-abort.md),
  [write-queue-never-admitted](bugs/migration/write-queue-never-admitted.md), [zeroing-extends-pause](bugs/migration/zeroing-extends-pause.md)
- **ownership:** [stop-fails-on-busy-device](bugs/ownership/stop-fails-on-busy-device.md)
- **repair:** [failover-discards-partial-copy](bugs/repair/failover-discards-partial-copy.md),
  [recovery-ignores-half-full-learner](bugs/repair/recovery-ignores-half-full-learner.md),
  [retried-move-hides-partial-copy](bugs/repair/retried-move-hides-partial-copy.md),
  [verify-crawls-beside-lagging-replica](bugs/repair/verify-crawls-beside-lagging-replica.md)
- **rollout:** [rollout-ignores-lag-of-misplaced-logs](bugs/rollout/rollout-ignores-lag-of-misplaced-logs.md)

### An exhausted or unlimited resource

- **cache:** [blocked-disks-exhaust-reserve](bugs/cache/blocked-disks-exhaust-reserve.md), [unbounded-base-promotion](bugs/cache/unbounded-base-promotion.md)
- **controller:** [controller-descriptor-limit](bugs/controller/controller-descriptor-limit.md), [descriptor-exhaustion](bugs/controller/descriptor-exhaustion.md)
- **host:** [clean-stop-on-full-file-system](bugs/host/clean-stop-on-full-file-system.md), [stalled-host-directory](bugs/host/stalled-host-directory.md),
  [thread-limit-crash](bugs/host/thread-limit-crash.md)
- **nbd:** [block-status-reply-memory](bugs/nbd/block-status-reply-memory.md)
- **ownership:** [full-pool-blocks-takeover](bugs/ownership/full-pool-blocks-takeover.md),
  [restart-beside-full-server-stalls-reads](bugs/ownership/restart-beside-full-server-stalls-reads.md),
  [takeover-beside-lagging-member-ends-owner](bugs/ownership/takeover-beside-lagging-member-ends-owner.md)
- **qemu:** [event-log-grows-quadratically](bugs/qemu/event-log-grows-quadratically.md)
- **repair:** [lagging-replica-on-full-pool](bugs/repair/lagging-replica-on-full-pool.md)
- **security:** [metrics-request-memory](bugs/security/metrics-request-memory.md)
- **storage:** [enospc-while-collecting](bugs/storage/enospc-while-collecting.md)

### A misleading status

- **cli:** [console-follow-misses-restart](bugs/cli/console-follow-misses-restart.md)
- **controller:** [available-log-reported-unavailable](bugs/controller/available-log-reported-unavailable.md),
  [dead-guest-reported-running](bugs/controller/dead-guest-reported-running.md), [drain-hides-stalled-vm](bugs/controller/drain-hides-stalled-vm.md),
  [limit-status-codes](bugs/controller/limit-status-codes.md), [pause-alert-overstates-pause](bugs/controller/pause-alert-overstates-pause.md),
  [repairing-count-exceeds-logs](bugs/controller/repairing-count-exceeds-logs.md),
  [running-destination-reported-down](bugs/controller/running-destination-reported-down.md)
- **host:** [graceful-stop-misreports-detach](bugs/host/graceful-stop-misreports-detach.md),
  [reacquisition-not-reported-as-stall](bugs/host/reacquisition-not-reported-as-stall.md)
- **import-export:** [export-timeout-names-no-cause](bugs/import-export/export-timeout-names-no-cause.md)
- **migration:** [pause-of-an-abort](bugs/migration/pause-of-an-abort.md), [pause-understated-after-commit](bugs/migration/pause-understated-after-commit.md),
  [stalls-reported-as-outage](bugs/migration/stalls-reported-as-outage.md)
- **repair:** [recover-after-controller-restart](bugs/repair/recover-after-controller-restart.md),
  [recover-understates-recorded-loss](bugs/repair/recover-understates-recorded-loss.md),
  [recovery-denies-image-of-running-import](bugs/repair/recovery-denies-image-of-running-import.md),
  [repeated-recovery-understates-loss](bugs/repair/repeated-recovery-understates-loss.md),
  [verify-reports-scattered-damage-as-range](bugs/repair/verify-reports-scattered-damage-as-range.md)
- **rollout:** [soak-blames-crash-elsewhere](bugs/rollout/soak-blames-crash-elsewhere.md), [soak-blames-earlier-crash](bugs/rollout/soak-blames-earlier-crash.md),
  [soak-misses-early-crash](bugs/rollout/soak-misses-early-crash.md)
- **security:** [monitor-certificate-status](bugs/security/monitor-certificate-status.md)
- **storage:** [read-fails-in-device-outage](bugs/storage/read-fails-in-device-outage.md)

### Behavior of another program

- **controller:** [etcd-connection-backoff](bugs/controller/etcd-connection-backoff.md)
- **host:** [sighup-ends-host](bugs/host/sighup-ends-host.md)
- **import-export:** [export-needs-hard-links](bugs/import-export/export-needs-hard-links.md)
- **migration:** [throttled-writes-extend-pause](bugs/migration/throttled-writes-extend-pause.md)
- **qemu:** [abort-after-final-pass-restarts-suspended-guest](bugs/qemu/abort-after-final-pass-restarts-suspended-guest.md),
  [abort-reboots-suspended-guest](bugs/qemu/abort-reboots-suspended-guest.md), [cancellation-at-the-stop-hangs-guest](bugs/qemu/cancellation-at-the-stop-hangs-guest.md),
  [cleanup-freezes-reading-old-guest](bugs/qemu/cleanup-freezes-reading-old-guest.md),
  [emulated-migration-loses-ram-writes](bugs/qemu/emulated-migration-loses-ram-writes.md),
  [guest-frozen-at-migration-start](bugs/qemu/guest-frozen-at-migration-start.md),
  [io-error-guest-paused-through-memory-copy](bugs/qemu/io-error-guest-paused-through-memory-copy.md),
  [libvirt-console-tail-lost](bugs/qemu/libvirt-console-tail-lost.md), [libvirt-power-off-during-restart](bugs/qemu/libvirt-power-off-during-restart.md),
  [libvirt-rejects-cpu-max](bugs/qemu/libvirt-rejects-cpu-max.md), [lost-disk-interrupt](bugs/qemu/lost-disk-interrupt.md),
  [migration-after-restart-freezes-guest](bugs/qemu/migration-after-restart-freezes-guest.md),
  [migration-cleanup-freezes-guest](bugs/qemu/migration-cleanup-freezes-guest.md), [paused-stream-freezes-guest](bugs/qemu/paused-stream-freezes-guest.md),
  [qemu-probe-hangs](bugs/qemu/qemu-probe-hangs.md), [reboot-during-migration-hangs](bugs/qemu/reboot-during-migration-hangs.md),
  [stop-event-replaced-by-read-error](bugs/qemu/stop-event-replaced-by-read-error.md),
  [suspended-guest-hangs-on-older-qemu](bugs/qemu/suspended-guest-hangs-on-older-qemu.md)
- **rollout:** [exit-code-124-reported-as-timeout](bugs/rollout/exit-code-124-reported-as-timeout.md),
  [rollout-counts-etcd-learner](bugs/rollout/rollout-counts-etcd-learner.md)
- **security:** [partial-certificate-blocks-api](bugs/security/partial-certificate-blocks-api.md)
- **storage:** [corrupt-inode-aborts-server](bugs/storage/corrupt-inode-aborts-server.md)

### Unchecked input

- **cli:** [empty-kernel-path-aborts-cli](bugs/cli/empty-kernel-path-aborts-cli.md), [workload-aging-passes](bugs/cli/workload-aging-passes.md)
- **import-export:** [differencing-vmdk-loses-parent](bugs/import-export/differencing-vmdk-loses-parent.md),
  [import-compressed-qcow2-backup](bugs/import-export/import-compressed-qcow2-backup.md),
  [import-fixed-vhd-with-guest-header](bugs/import-export/import-fixed-vhd-with-guest-header.md),
  [import-undetected-modification](bugs/import-export/import-undetected-modification.md),
  [import-unrecognized-archives](bugs/import-export/import-unrecognized-archives.md)
- **security:** [boot-file-is-host-key](bugs/security/boot-file-is-host-key.md), [cert-issue-etcd-name](bugs/security/cert-issue-etcd-name.md),
  [empty-certificate-crashes-controller](bugs/security/empty-certificate-crashes-controller.md),
  [host-certificate-accepted-as-server](bugs/security/host-certificate-accepted-as-server.md)

### An earlier release

- **controller:** [upgrade-adopts-foreign-cluster-id](bugs/controller/upgrade-adopts-foreign-cluster-id.md)
- **host:** [upgraded-empty-host-delays-restarts](bugs/host/upgraded-empty-host-delays-restarts.md)
- **migration:** [old-source-reports-huge-pause](bugs/migration/old-source-reports-huge-pause.md)
- **qemu:** [no-restart-on-old-host](bugs/qemu/no-restart-on-old-host.md), [write-cache-mode-lost-by-version-0-1](bugs/qemu/write-cache-mode-lost-by-version-0-1.md),
  [write-through-lost-via-3101ec1](bugs/qemu/write-through-lost-via-3101ec1.md)
- **repair:** [old-server-rejects-lost-extents](bugs/repair/old-server-rejects-lost-extents.md), [salvage-trusts-version-0-1](bugs/repair/salvage-trusts-version-0-1.md),
  [upgrade-repairs-from-lost-branch](bugs/repair/upgrade-repairs-from-lost-branch.md), [upgrade-stalls-cold-reads](bugs/repair/upgrade-stalls-cold-reads.md)

### Tests and their environment

- **tests:** [intermittent-tests](bugs/tests/intermittent-tests.md), [simulation-bugs](bugs/tests/simulation-bugs.md),
  [simulation-destroys-two-servers](bugs/tests/simulation-destroys-two-servers.md), [stalls-on-a-starved-machine](bugs/tests/stalls-on-a-starved-machine.md)

## Tests that no longer exist

The catalog, the declared platform and pending commands deleted the mechanisms in which many of these bugs occurred, above all those of `bugs/etcd-restore`. Their tests
went with them, or were renamed for the new contract, and each such entry says so at its end. [A review](decisions/replaced-tests-catalog.md) compared the old tests with their
successors. `git log -S NAME -- tests` finds the commit that removed one.

## Bugs of release 0.3.0

They are not part of the counts above.

### Fixed

- **cache:** [full-layer-maps-return-stale-data](bugs/cache/full-layer-maps-return-stale-data.md)
- **controller:** [clones-bypass-vm-log-limit](bugs/controller/clones-bypass-vm-log-limit.md),
  [confirm-all-merges-parent-of-unrecorded-clone](bugs/controller/confirm-all-merges-parent-of-unrecorded-clone.md),
  [confirmed-disk-loses-flattened-layer](bugs/controller/confirmed-disk-loses-flattened-layer.md),
  [delete-unrecorded-destroys-resized-disk](bugs/controller/delete-unrecorded-destroys-resized-disk.md),
  [export-by-id-follows-deleted-image](bugs/controller/export-by-id-follows-deleted-image.md),
  [failover-rejects-snapshot-of-detached-disk](bugs/controller/failover-rejects-snapshot-of-detached-disk.md),
  [forced-confirmation-destroys-clone](bugs/controller/forced-confirmation-destroys-clone.md),
  [leader-without-catalog-quorum](bugs/controller/leader-without-catalog-quorum.md),
  [snapshot-behind-migration-lacks-writes](bugs/controller/snapshot-behind-migration-lacks-writes.md),
  [snapshot-below-log-limit-strands-vm](bugs/controller/snapshot-below-log-limit-strands-vm.md),
  [unrecorded-list-hides-latest-volume](bugs/controller/unrecorded-list-hides-latest-volume.md)
- **etcd-restore:** [read-only-leader-stale-answer](bugs/etcd-restore/read-only-leader-stale-answer.md),
  [restore-and-rollback-lose-writes](bugs/etcd-restore/restore-and-rollback-lose-writes.md)
- **host:** [core-dump-has-tenant-data](bugs/host/core-dump-has-tenant-data.md),
  [crash-with-staged-config-kills-guests](bugs/host/crash-with-staged-config-kills-guests.md), [empty-program-ends-launcher](bugs/host/empty-program-ends-launcher.md),
  [failed-reload-kills-stand-in-guests](bugs/host/failed-reload-kills-stand-in-guests.md),
  [failed-transfer-completes-after-reload](bugs/host/failed-transfer-completes-after-reload.md),
  [first-daemon-crash-kills-adopted-guests](bugs/host/first-daemon-crash-kills-adopted-guests.md),
  [frozen-host-without-supervisor-runs-two-copies](bugs/host/frozen-host-without-supervisor-runs-two-copies.md),
  [killed-launcher-closes-connections-first](bugs/host/killed-launcher-closes-connections-first.md),
  [large-pool-refuses-base-image](bugs/host/large-pool-refuses-base-image.md), [oversized-report-takes-host-down](bugs/host/oversized-report-takes-host-down.md),
  [reload-after-fix-reports-failure](bugs/host/reload-after-fix-reports-failure.md), [reload-drops-group-without-record](bugs/host/reload-drops-group-without-record.md),
  [reload-revives-replaced-guest](bugs/host/reload-revives-replaced-guest.md),
  [reload-with-wrong-libvirt-uri-cannot-be-undone](bugs/host/reload-with-wrong-libvirt-uri-cannot-be-undone.md),
  [reload-without-controller-loses-guests](bugs/host/reload-without-controller-loses-guests.md),
  [restart-with-read-only-catalog-stops-guest](bugs/host/restart-with-read-only-catalog-stops-guest.md),
  [second-crash-in-outage-stops-guest](bugs/host/second-crash-in-outage-stops-guest.md),
  [source-crash-in-revocation-kills-both-copies](bugs/host/source-crash-in-revocation-kills-both-copies.md),
  [third-restart-kills-stopped-guest](bugs/host/third-restart-kills-stopped-guest.md)
- **import-export:** [incremental-export-loses-marker](bugs/import-export/incremental-export-loses-marker.md)
- **migration:** [completed-migration-becomes-failed](bugs/migration/completed-migration-becomes-failed.md),
  [migration-resumes-guest-in-resize](bugs/migration/migration-resumes-guest-in-resize.md), [pause-estimate-overflows](bugs/migration/pause-estimate-overflows.md)
- **openstack:** [reused-image-id-gets-deleted-data](bugs/openstack/reused-image-id-gets-deleted-data.md)
- **qemu:** [backing-file-is-no-blocker](bugs/qemu/backing-file-is-no-blocker.md), [block-copy-in-drain-crashes-qemu](bugs/qemu/block-copy-in-drain-crashes-qemu.md),
  [cdrom-read-crashes-destination](bugs/qemu/cdrom-read-crashes-destination.md), [client-pause-fails-requests](bugs/qemu/client-pause-fails-requests.md),
  [copied-xml-starts-after-reload](bugs/qemu/copied-xml-starts-after-reload.md), [copy-between-disks-boots-old-disk](bugs/qemu/copy-between-disks-boots-old-disk.md),
  [copy-out-boots-old-disk](bugs/qemu/copy-out-boots-old-disk.md), [detach-after-reload-keeps-guest-paused](bugs/qemu/detach-after-reload-keeps-guest-paused.md),
  [detach-removes-backing-disk](bugs/qemu/detach-removes-backing-disk.md), [domain-change-lost](bugs/qemu/domain-change-lost.md),
  [failed-boot-clears-pin](bugs/qemu/failed-boot-clears-pin.md), [full-variable-store-freezes-definition](bugs/qemu/full-variable-store-freezes-definition.md),
  [idle-disk-fails-migration-after-reload](bugs/qemu/idle-disk-fails-migration-after-reload.md),
  [lsi-controller-crashes-source](bugs/qemu/lsi-controller-crashes-source.md),
  [overlay-guest-gets-io-errors-in-reload](bugs/qemu/overlay-guest-gets-io-errors-in-reload.md),
  [pinned-host-boots-recorded-definition](bugs/qemu/pinned-host-boots-recorded-definition.md),
  [reboot-in-outage-kills-domain](bugs/qemu/reboot-in-outage-kills-domain.md),
  [recreated-domain-reads-deleted-variable-store](bugs/qemu/recreated-domain-reads-deleted-variable-store.md),
  [reload-crashes-guest-reading-cdrom](bugs/qemu/reload-crashes-guest-reading-cdrom.md),
  [renamed-domain-cannot-be-backed-up](bugs/qemu/renamed-domain-cannot-be-backed-up.md),
  [resize-during-backup-is-not-applied](bugs/qemu/resize-during-backup-is-not-applied.md),
  [restart-overwrites-foreign-variable-store](bugs/qemu/restart-overwrites-foreign-variable-store.md),
  [scsi-zeroing-crashes-destination](bugs/qemu/scsi-zeroing-crashes-destination.md),
  [snapshot-misses-unbound-definition](bugs/qemu/snapshot-misses-unbound-definition.md), [tcg-loses-ram-write](bugs/qemu/tcg-loses-ram-write.md),
  [usb-write-through-never-migrates](bugs/qemu/usb-write-through-never-migrates.md), [vm-snapshot-misses-overlay-writes](bugs/qemu/vm-snapshot-misses-overlay-writes.md),
  [volume-disk-fails-every-boot](bugs/qemu/volume-disk-fails-every-boot.md), [write-through-lost-on-later-overlay](bugs/qemu/write-through-lost-on-later-overlay.md),
  [write-through-lost-on-qcow2-disk](bugs/qemu/write-through-lost-on-qcow2-disk.md)
- **repair:** [corrupt-header-taken-as-torn](bugs/repair/corrupt-header-taken-as-torn.md),
  [declare-lost-drops-flushed-write](bugs/repair/declare-lost-drops-flushed-write.md), [reverted-write-keeps-one-copy](bugs/repair/reverted-write-keeps-one-copy.md),
  [takeover-blocked-recover-empty](bugs/repair/takeover-blocked-recover-empty.md)
- **storage:** [returning-server-fills-with-deleted-logs](bugs/storage/returning-server-fills-with-deleted-logs.md),
  [server-full-after-power-loss](bugs/storage/server-full-after-power-loss.md),
  [unreadable-server-fails-all-flushes](bugs/storage/unreadable-server-fails-all-flushes.md),
  [unreadable-unused-sector-keeps-shard-offline](bugs/storage/unreadable-unused-sector-keeps-shard-offline.md)

### Open

- **cache:** [many-cache-misses-stall-host](bugs/cache/many-cache-misses-stall-host.md), [throttle-outlasts-storage-stall](bugs/cache/throttle-outlasts-storage-stall.md),
  [trim-storm-stalls-other-disks](bugs/cache/trim-storm-stalls-other-disks.md)
- **cli:** [doctor-passes-unusable-addresses](bugs/cli/doctor-passes-unusable-addresses.md),
  [shutdown-ignores-unrecorded-owner](bugs/cli/shutdown-ignores-unrecorded-owner.md),
  [superseded-command-reported-pending](bugs/cli/superseded-command-reported-pending.md)
- **controller:** [crash-backoff-loses-capacity](bugs/controller/crash-backoff-loses-capacity.md),
  [delayed-start-breaks-anti-affinity](bugs/controller/delayed-start-breaks-anti-affinity.md),
  [drain-misses-domain-with-stale-marker](bugs/controller/drain-misses-domain-with-stale-marker.md),
  [drain-of-unconfirmed-vm-blocks-leaders](bugs/controller/drain-of-unconfirmed-vm-blocks-leaders.md),
  [drain-waits-forever-for-stuck-seal](bugs/controller/drain-waits-forever-for-stuck-seal.md),
  [existing-disk-not-found-during-vm-delete](bugs/controller/existing-disk-not-found-during-vm-delete.md),
  [flatten-skips-snapshots-before-revert](bugs/controller/flatten-skips-snapshots-before-revert.md),
  [full-etcd-quota-leaves-no-leader](bugs/controller/full-etcd-quota-leaves-no-leader.md), [incoming-export-reappears](bugs/controller/incoming-export-reappears.md),
  [rebalance-ignores-empty-host](bugs/controller/rebalance-ignores-empty-host.md), [rejected-snapshot-blocks-disk](bugs/controller/rejected-snapshot-blocks-disk.md),
  [rejected-start-boots-powered-off-vm](bugs/controller/rejected-start-boots-powered-off-vm.md),
  [removed-interface-leaves-dangling-mac-entry](bugs/controller/removed-interface-leaves-dangling-mac-entry.md),
  [restart-on-old-host-drops-serials](bugs/controller/restart-on-old-host-drops-serials.md),
  [revert-accepts-ancestor-of-origin](bugs/controller/revert-accepts-ancestor-of-origin.md),
  [stalled-drain-inflates-later-estimates](bugs/controller/stalled-drain-inflates-later-estimates.md),
  [start-in-outage-kills-live-guest](bugs/controller/start-in-outage-kills-live-guest.md),
  [status-demands-reboot-of-new-domains](bugs/controller/status-demands-reboot-of-new-domains.md)
- **host:** [daemon-crash-kills-domain](bugs/host/daemon-crash-kills-domain.md),
  [daemon-crash-kills-vms-with-snapshots](bugs/host/daemon-crash-kills-vms-with-snapshots.md),
  [drain-misses-domains-without-libvirtd](bugs/host/drain-misses-domains-without-libvirtd.md),
  [snapshot-of-busy-disk-never-ends](bugs/host/snapshot-of-busy-disk-never-ends.md),
  [snapshots-stall-idle-host-every-second](bugs/host/snapshots-stall-idle-host-every-second.md)
- **import-export:** [export-during-revert-not-found](bugs/import-export/export-during-revert-not-found.md),
  [flatten-releases-image-under-export](bugs/import-export/flatten-releases-image-under-export.md),
  [later-exports-block-flattening](bugs/import-export/later-exports-block-flattening.md)
- **migration:** [drain-of-vms-with-snapshots-never-ends](bugs/migration/drain-of-vms-with-snapshots-never-ends.md),
  [frozen-source-keeps-guest-paused](bugs/migration/frozen-source-keeps-guest-paused.md), [migration-refused](bugs/migration/migration-refused.md),
  [paused-guest-runs](bugs/migration/paused-guest-runs.md), [stalled-flush-blocks-later-drain](bugs/migration/stalled-flush-blocks-later-drain.md)
- **nbd:** [many-nbd-connections-stall-host](bugs/nbd/many-nbd-connections-stall-host.md)
- **openstack:** [attach-kills-started-guest](bugs/openstack/attach-kills-started-guest.md),
  [drain-ignores-incoming-resize](bugs/openstack/drain-ignores-incoming-resize.md), [drain-passes-during-cell-outage](bugs/openstack/drain-passes-during-cell-outage.md),
  [drain-passes-running-instance](bugs/openstack/drain-passes-running-instance.md),
  [extension-during-restart-blocks-drain](bugs/openstack/extension-during-restart-blocks-drain.md),
  [failed-unshelve-locks-volumes](bugs/openstack/failed-unshelve-locks-volumes.md),
  [instance-that-fills-pool-cannot-be-deleted](bugs/openstack/instance-that-fills-pool-cannot-be-deleted.md),
  [interrupted-clone-leaks-snapshot](bugs/openstack/interrupted-clone-leaks-snapshot.md),
  [openstack-client-ignores-new-leader](bugs/openstack/openstack-client-ignores-new-leader.md),
  [paused-instance-runs-after-daemon-restart](bugs/openstack/paused-instance-runs-after-daemon-restart.md),
  [reboot-on-cordoned-host-stops-guest](bugs/openstack/reboot-on-cordoned-host-stops-guest.md),
  [start-before-host-daemon-fails](bugs/openstack/start-before-host-daemon-fails.md)
- **ownership:** [rejected-takeover-stalls-owner](bugs/ownership/rejected-takeover-stalls-owner.md),
  [reload-beside-full-server-blocks-disk](bugs/ownership/reload-beside-full-server-blocks-disk.md),
  [resize-hangs-with-virtual-server-down](bugs/ownership/resize-hangs-with-virtual-server-down.md)
- **qemu:** [aborted-migration-fails-guest-writes](bugs/qemu/aborted-migration-fails-guest-writes.md),
  [adoption-resumes-paused-domain](bugs/qemu/adoption-resumes-paused-domain.md),
  [concurrent-virsh-migrations-deadlock](bugs/qemu/concurrent-virsh-migrations-deadlock.md),
  [drain-capped-after-virsh-migrate](bugs/qemu/drain-capped-after-virsh-migrate.md),
  [drain-disconnects-libvirt-mac-table-guest](bugs/qemu/drain-disconnects-libvirt-mac-table-guest.md),
  [libvirtd-restart-kills-arriving-guest](bugs/qemu/libvirtd-restart-kills-arriving-guest.md),
  [memory-snapshot-is-not-cancelled](bugs/qemu/memory-snapshot-is-not-cancelled.md), [pivot-crashes-qemu](bugs/qemu/pivot-crashes-qemu.md),
  [refused-migration-pauses](bugs/qemu/refused-migration-pauses.md), [rejected-detach-unplugs-later](bugs/qemu/rejected-detach-unplugs-later.md),
  [released-domain-hangs-at-gate](bugs/qemu/released-domain-hangs-at-gate.md), [resize-undoes-suspend](bugs/qemu/resize-undoes-suspend.md),
  [resume-during-restart-fails-requests](bugs/qemu/resume-during-restart-fails-requests.md),
  [transient-domain-reboots-after-power-off](bugs/qemu/transient-domain-reboots-after-power-off.md),
  [tunnelled-abort-hangs-libvirtd](bugs/qemu/tunnelled-abort-hangs-libvirtd.md), [virsh-reboot-powers-off](bugs/qemu/virsh-reboot-powers-off.md)
- **repair:** [recover-fails-on-former-members](bugs/repair/recover-fails-on-former-members.md),
  [truncation-skips-updated-hosts](bugs/repair/truncation-skips-updated-hosts.md), [two-zones-never-rebuild](bugs/repair/two-zones-never-rebuild.md)
- **rollout:** [old-standby-counts-as-healthy](bugs/rollout/old-standby-counts-as-healthy.md),
  [rollout-accepts-crashing-etcd](bugs/rollout/rollout-accepts-crashing-etcd.md), [rollout-cordon-loses-zone](bugs/rollout/rollout-cordon-loses-zone.md),
  [rollout-counts-dead-controller](bugs/rollout/rollout-counts-dead-controller.md),
  [rollout-fails-hosts-after-runner-zone-loss](bugs/rollout/rollout-fails-hosts-after-runner-zone-loss.md),
  [rollout-spreads-patch-on-shared-machines](bugs/rollout/rollout-spreads-patch-on-shared-machines.md),
  [rollout-takes-etcd-restart-for-reboot](bugs/rollout/rollout-takes-etcd-restart-for-reboot.md)
- **security:** [handshake-stall](bugs/security/handshake-stall.md)
- **storage:** [concurrent-merges-fill-pool](bugs/storage/concurrent-merges-fill-pool.md), [full-pool-refuses-slower-disk](bugs/storage/full-pool-refuses-slower-disk.md),
  [oldest-first-deletion-frees-nothing-on-full-pool](bugs/storage/oldest-first-deletion-frees-nothing-on-full-pool.md),
  [slow-link-forwarder-delays-flushes](bugs/storage/slow-link-forwarder-delays-flushes.md), [slow-link-server-paces-drain](bugs/storage/slow-link-server-paces-drain.md),
  [small-latest-snapshot-keeps-space-on-full-pool](bugs/storage/small-latest-snapshot-keeps-space-on-full-pool.md),
  [snapshot-delete-frees-nothing-on-full-pool](bugs/storage/snapshot-delete-frees-nothing-on-full-pool.md), [snapshot-space-kept](bugs/storage/snapshot-space-kept.md),
  [stalled-forwarder-stops-flushes](bugs/storage/stalled-forwarder-stops-flushes.md),
  [stalled-local-replica-delays-reads](bugs/storage/stalled-local-replica-delays-reads.md)
