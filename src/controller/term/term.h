#pragma once

#include "controller/catalog/effect_gate.h"
#include "controller/context/name_locks.h"
#include "controller/drain/drain_scheduler.h"
#include "controller/drain/load_monitor.h"
#include "controller/history/vm_history.h"
#include "controller/metadata/controller_directory.h"
#include "controller/storage/automatic_recovery.h"
#include "controller/storage/catalog_creator.h"
#include "controller/storage/catalog_repair.h"
#include "controller/storage/image_manager.h"
#include "controller/storage/placement_monitor.h"
#include "controller/storage/storage_registry.h"
#include "controller/storage/unrecorded_readers.h"
#include "controller/storage/volume_usage.h"
#include "controller/vm/command_runner.h"
#include "controller/vm/deleted_log_cleaner.h"
#include "controller/vm/disk_resizer.h"
#include "controller/vm/domain_starts.h"
#include "controller/vm/layer_collector.h"

namespace handoff::controller {

// A handler that uses the term. It belongs to its caller, and leaves the term's list when it is destroyed.
struct TermCall
    : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  Condition ended;
  TaskScope scope;
};

// The components that run while this controller is the leader. Destroying the term cancels all of their
// work, and the next term continues from the catalog. A leader starts another term if it finds that etcd's
// records were outdated.
struct LeadershipTerm {
  // Precondition: loaded_inventory has been loaded.
  LeadershipTerm(Runtime& runtime, const ControllerOptions& options, MetadataStore& metadata_store,
                 const ControllerDirectory& controller_directory, LeaderElection& won_election,
                 Catalog& leader_catalog, MetadataWriter& writer, Inventory& loaded_inventory)
      : store(metadata_store),
        directory(controller_directory),
        election(won_election),
        catalog(leader_catalog),
        inventory(loaded_inventory),
        clients(runtime, create_effect_gate(writer)),
        storage_pool(runtime, options.name),
        context{runtime, options, inventory, clients, storage_pool, catalog} {}
  ~LeadershipTerm() {
    for (TermCall& call : calls) {
      call.scope.cancel_all();
      call.ended.notify_all();
    }
  }

  MetadataStore& store;
  const ControllerDirectory& directory;
  LeaderElection& election;
  Catalog& catalog;
  Inventory& inventory;
  rpc::ClientPool clients;
  replication::StoragePool storage_pool;
  const TermContext context;

  // Each component uses only those before it, except through the callbacks. No constructor or destructor may
  // call one of those, because its target does not exist then.
  CatalogCreator catalog_creator{context, catalog};
  VmHistory vm_history{context};
  HostClient host_client{context};
  LayoutPublisher layout_publisher{context, host_client};
  LogManager logs{context, layout_publisher, [this](LogId log_id) { repair.request_repair(log_id); }};
  UnrecordedReaders unrecorded_readers{context, logs};
  ImageManager images{context, logs};
  UsageRefresher usage{context};
  LayerWriter layer_writer{context, logs, usage};
  LayerCopier layer_copier{context, logs, layer_writer, images.get_export_read_slots()};
  RunLeases run_leases{context};
  TakeoverGate takeover_gate{context, host_client, run_leases};
  OwnershipAuthority authority{context, host_client, logs, takeover_gate};
  StorageRepair repair{
      context,
      logs,
      {.request_deletion_check = [this](GroupId group_id) { deleted_log_cleaner.request_check(group_id); },
       .check_wait = [this](LogId log_id) { return automatic_recovery.check_wait(log_id); }}};
  AutomaticRecovery automatic_recovery{context, logs, repair, images};
  ReplicaScanner scanner{context, logs, repair};
  StorageRegistry storage_registry{context, layout_publisher, repair, scanner};
  CatalogRepair catalog_repair{context, logs, repair, storage_registry};
  PlacementMonitor placement_monitor{context, repair};
  SharedReservations reservations;
  RestartPlanner restart_planner{context, reservations};
  GroupManager groups{context, host_client, authority, restart_planner};
  DiskResizer resizer{context, logs, authority, groups};
  DiskSealer sealer{context, logs, authority, groups};
  DeletedLogCleaner deleted_log_cleaner{context, logs, authority, groups};
  UnrecordedGroups unrecorded_groups{context, host_client};
  Reconciler reconciler{context, groups, unrecorded_groups, layout_publisher, takeover_gate, restart_planner};
  HostRegistry host_registry{context, host_client, run_leases, takeover_gate, reconciler};
  MigrationManager migrations{
      context,
      host_client,
      authority,
      groups,
      reconciler,
      vm_history,
      [this](const v1::Migration& migration) { drains.record_migration_end(migration); }};
  DrainScheduler drains{context, host_client, host_registry, migrations, reservations};
  LoadMonitor load_monitor{context, migrations, drains};
  NameLocks disk_creations;
  NameLocks vm_creations;
  CommandRunner commands{context};
  LayerCollector layer_collector{context, host_client, logs,     layer_copier,
                                 groups,  sealer,      commands, unrecorded_readers};
  DomainStarts domain_starts{context, groups, commands,
                             [this](GroupId group_id) { reconciler.request_reconciliation(group_id); }};
  // The running handlers of API calls and reports.
  boost::intrusive::list<TermCall, boost::intrusive::constant_time_size<false>> calls;
};

}  // namespace handoff::controller
