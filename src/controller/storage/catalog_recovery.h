#pragma once

#include "controller/storage/catalog_creator.h"
#include "controller/storage/log_recovery.h"

namespace handoff::controller {

// Plans and performs the forced recovery of a catalog that is read-only. Catalog then continues its records.
class CatalogRecovery {
 public:
  // The clients of `context` must send requests while the catalog is read-only.
  CatalogRecovery(const TermContext& context, LogManager& logs, StorageRepair& repair, ImageManager& images,
                  CatalogCreator& creator, bool prefers_etcd);

  // Changes nothing. Fails, with the reason for being read-only, if no recovery would end that.
  Task<Result<>> plan_recovery();
  // Precondition: the report's state is PLANNED.
  Task<> run_recovery();

  const v1::LogRecovery& get_report() const { return report_; }

 private:
  void assess_loss();

  Catalog& catalog_;
  const Inventory& inventory_;
  CatalogCreator& creator_;
  const bool prefers_etcd_;
  // No catalog exists, and its creation was refused.
  const bool is_creation_ = !catalog_.is_known_to_exist() && !creator_.get_refusal();
  LogRecovery log_recovery_;
  v1::LogRecovery report_;
};

}  // namespace handoff::controller
