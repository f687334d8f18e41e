#pragma once

#include "controller/catalog/catalog.h"
#include "controller/storage/unrecorded_logs.h"

namespace handoff::controller {

// While neither etcd nor a node knows of a catalog, this searches the servers for one, and otherwise requests
// its creation: in a new cluster, and in one whose records only etcd has.
class CatalogCreator {
 public:
  CatalogCreator(const TermContext& context, Catalog& catalog);

  // Fails while the creation is refused because etcd may lack records of what storage has.
  const Result<>& get_refusal() const { return refusal_; }
  // Ends that refusal. The records then need a confirmation, as after a forced recovery.
  void accept_missing_records() { accepts_missing_records_ = true; }

 private:
  struct Search {
    // With the newest membership of any replica. Its number is 0 if no replica exists.
    wire::LogLayout layout;
    bool has_records = false;
    // Fails if a server that is not lost has not answered.
    Result<> completeness;
  };

  Task<> request_creation_when_possible();
  Task<Result<>> request_creation();
  Task<bool> find_unannounced_catalog();
  Task<Search> search_servers(LogId log_id) const;
  // Both fail unless the inventory can be the first contents of a catalog.
  Result<> check_cluster_is_recorded() const;
  Task<Result<>> check_logs_are_recorded(UnrecordedLogs logs) const;

  const TermContext& context_;
  Inventory& inventory_;
  Catalog& catalog_;
  const bool has_stored_cluster_id_ = inventory_.cluster.cluster_id() != 0;
  const bool has_stored_logs_ = !inventory_.logs.empty();
  const TimePoint start_time_ = get_time();
  // The replicas that interrupted creations of a catalog have left.
  std::map<ServerId, uint64_t> empty_replica_counts_;
  Result<> refusal_;
  bool accepts_missing_records_ = false;
  TaskScope tasks_;
};

// Precondition: `membership` is valid, and the inventory lacks the log.
void add_catalog_log(Inventory& inventory, LogId log_id, const wire::Membership& membership);

}  // namespace handoff::controller
