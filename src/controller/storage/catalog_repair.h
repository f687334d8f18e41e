#pragma once

#include "controller/catalog/catalog.h"
#include "controller/storage/storage_registry.h"

namespace handoff::controller {

// Keeps the catalog's own log available. StorageRepair does the work while the catalog is writable. The
// repairs here need no record, and so also run while it is not.
class CatalogRepair {
 public:
  CatalogRepair(const TermContext& context, LogManager& logs, StorageRepair& repair,
                StorageRegistry& registry);

  // Makes the inventory show the log as the nodes know it, and the losses that an operator has declared.
  // etcd may lack both, and a later term then adds them again.
  void update_inventory();

 private:
  Task<> check_periodically();
  void request_replacement(LogId log_id);
  Task<Result<>> restore_quorum();

  const TermContext& context_;
  Catalog& catalog_;
  LogManager& logs_;
  StorageRepair& repair_;
  StorageRegistry& registry_;
  TaskScope tasks_;
};

// If `log` is the catalog's, returns a member that is absent and that another server can replace. The loss of
// a second one would stop all commands, so that does not wait for storage_down_timeout.
const StorageServer* find_absent_catalog_member(const TermContext& context, const Log& log);

}  // namespace handoff::controller
