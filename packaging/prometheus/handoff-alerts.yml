# Each `runbook` is a section of /usr/share/doc/handoff/guides/runbook.md.
groups:
  - name: handoff
    rules:
      - alert: HandoffDaemonUnreachable
        expr: up{job="handoff"} == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not serve metrics."
          runbook: dead-host
      - alert: HandoffCertificateExpiresSoon
        expr: handoff_certificate_expiry_timestamp_seconds - time() < 30 * 24 * 3600
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
          runbook: expiring-certificates
      - alert: HandoffNoLeader
        expr: absent(handoff_controller_is_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No controller leads. Guests run, but nothing is restarted or repaired."
          runbook: no-leader
      - alert: HandoffCatalogReadOnly
        expr: max(handoff_controller_catalog_is_read_only) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The catalog is read-only. Guests run, but commands fail, and nothing is restarted or repaired."
          runbook: read-only-catalog
      - alert: HandoffRecordsUnconfirmed
        expr: max(handoff_controller_unconfirmed_records) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} VMs, disks and images are not managed until an operator confirms them."
          runbook: recovered-catalog
      - alert: HandoffHostDown
        expr: max by (host) (handoff_controller_host_down{is_expected="false"})
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Host {{ $labels.host }} is down, and no drain or rollout has just emptied it."
          runbook: dead-host
      - alert: HandoffHostCrashed
        expr: >-
          max by (host) (handoff_controller_host_crashes_total)
          > min by (host) (min_over_time(handoff_controller_host_crashes_total[1h]))
        labels: {severity: warning}
        annotations:
          summary: "The daemon or the machine of host {{ $labels.host }} has crashed within the last hour."
          runbook: crashed-host
      - alert: HandoffHostUnhealthy
        expr: max by (host, cause) (handoff_controller_host_unhealthy)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Host {{ $labels.host }} is unfit for VMs because of {{ $labels.cause }}."
          runbook: unhealthy-host
      - alert: HandoffVmDown
        expr: max by (vm) (handoff_controller_vm_down{cause="host"})
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "VM {{ $labels.vm }} cannot start, keeps crashing, waits for storage or is on a host that is down."
          runbook: vm-down
      - alert: HandoffGuestNotRunning
        expr: max by (vm) (handoff_controller_vm_down{cause="guest"})
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The guest of VM {{ $labels.vm }} has panicked, is paused or suspended, or its QEMU does not answer."
          runbook: vm-down
      - alert: HandoffVmDisconnected
        expr: max by (vm) (handoff_controller_vm_down{cause="network"})
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "VM {{ $labels.vm }} runs, but its host does not pass its packets."
          runbook: vm-down
      - alert: HandoffRolloutStopped
        expr: max by (rollout, cause) (handoff_controller_rollout_stopped)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.rollout }} is {{ $labels.cause }}, and needs an operator."
          runbook: stopped-rollout
      - alert: HandoffRolloutHostFailed
        expr: max by (rollout, host) (handoff_controller_rollout_failed_host)
        labels: {severity: warning}
        annotations:
          summary: "Host {{ $labels.host }} has failed in {{ $labels.rollout }}."
          runbook: stopped-rollout
      - alert: HandoffVmStateUnknown
        expr: handoff_controller_vms{state="unknown"} > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} VMs are on hosts that do not report."
          runbook: dead-host
      - alert: HandoffStorageServerDown
        expr: handoff_controller_nodes{role="storage", state=~"down|quarantined"} > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} storage servers are {{ $labels.state }}."
          runbook: lost-storage-server
      - alert: HandoffLogsDegraded
        expr: handoff_controller_degraded_logs > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} logs have fewer than 3 current replicas."
          runbook: lost-storage-server
      - alert: HandoffZoneLost
        expr: handoff_controller_zone_is_lost > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Most hosts or most storage servers of zone {{ $labels.zone }} are down."
          runbook: lost-zone
      - alert: HandoffLogsMisplaced
        expr: handoff_controller_misplaced_logs > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} logs have two replicas in one failure domain."
          runbook: misplaced-logs
      - alert: HandoffTooFewStorageMachines
        expr: handoff_controller_storage_machines < 3
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Storage runs on {{ $value }} machines, so the loss of one can lose data."
          runbook: sizing
      - alert: HandoffLogsUnavailable
        expr: handoff_controller_unavailable_logs > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} logs have no quorum, so their guests wait."
          runbook: lost-storage-server
      - alert: HandoffDataCorruption
        expr: increase(handoff_storage_corrupt_ranges_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The device of {{ $labels.instance }} returned data with a wrong checksum."
          runbook: damaged-data
      - alert: HandoffDataDamaged
        expr: handoff_storage_damaged_logs > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} logs on {{ $labels.instance }} have sectors without an intact copy, or replicas in conflict."
          runbook: damaged-data
      - alert: HandoffReplicaDiverged
        expr: increase(handoff_storage_divergent_ranges_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A replica on {{ $labels.instance }} lacked or contradicted its peers' data, and was repaired."
          runbook: damaged-data
      - alert: HandoffReplicasUnverified
        expr: handoff_storage_unverified_replicas > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} have not been compared with their peers."
          runbook: damaged-data
      - alert: HandoffPoolFilling
        expr: sum(handoff_storage_live_bytes) / sum(handoff_storage_capacity_bytes) > 0.75
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The storage pool is {{ $value | humanizePercentage }} full."
          runbook: full-pool
      - alert: HandoffStorageServerFilling
        expr: handoff_storage_live_bytes / handoff_storage_capacity_bytes > 0.75
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value | humanizePercentage }} full."
          runbook: full-pool
      - alert: HandoffStorageServerFull
        expr: max by (server) (handoff_controller_full_server_vms)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Storage server {{ $labels.server }} is full, and has replicas of {{ $value }} VMs, which `cluster status` names."
          runbook: full-pool
      - alert: HandoffDiskGrowthRefused
        expr: max by (disk, vm) (handoff_controller_refused_disk)
        labels: {severity: critical}
        annotations:
          summary: "Disk {{ $labels.disk }}{{ if $labels.vm }} of VM {{ $labels.vm }}{{ end }} is filling the pool, so its writes are refused."
          runbook: full-pool
      - alert: HandoffWritebackStalled
        expr: >-
          min_over_time(handoff_host_dirty_bytes[10m]) > 0
          and rate(handoff_host_storage_write_bytes_total[10m]) == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has dirty data and writes nothing back."
          runbook: full-pool
      - alert: HandoffPauseTooLong
        # The quantile is exact only at a bound of a bucket, and 0.302 is the one next to 300 ms.
        expr: histogram_quantile(0.99, rate(handoff_controller_migration_pause_seconds_bucket[15m])) > 0.302
        labels: {severity: warning}
        annotations:
          summary: "More than 1% of the guest pauses exceed 300 ms."
          runbook: stuck-migration
      - alert: HandoffMigrationFailed
        # The counter starts with the term, so its first sample can already include a failure.
        # The gauge has the failures of earlier terms, unless their records were deleted.
        expr: >-
          increase(handoff_controller_migrations_total{outcome="failed"}[15m]) > 0
          or (handoff_controller_migrations_total{outcome="failed"} > 0
          and on (instance) handoff_controller_term_duration_seconds < 15 * 60)
          or on (instance) handoff_controller_recent_failed_migrations > 0
        labels: {severity: warning}
        annotations:
          summary: "A migration failed, so its VM may have restarted."
          runbook: stuck-migration
      - alert: HandoffDrainStalled
        expr: >-
          handoff_controller_active_drains > 0
          unless on (instance) increase(handoff_controller_migrations_total{outcome="completed"}[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A drain runs, and no migration completes."
          runbook: stuck-migration
