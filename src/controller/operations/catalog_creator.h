#pragma once

#include "controller/catalog/catalog.h"
#include "controller/operations/context.h"

namespace handoff::controller {

// While neither etcd nor a node knows of a catalog, this searches the servers for one, and otherwise requests
// its creation: in a new cluster, and in one whose records only etcd has.
class CatalogCreator {
 public:
  CatalogCreator(const Context& context, Catalog& catalog);

 private:
  struct Search {
    // The newest one of any replica. Its number is 0 if no replica exists.
    wire::Membership membership;
    bool has_records = false;
    // Fails if a server that is not lost has not answered.
    Result<> completeness;
  };

  Task<> request_creation_when_possible();
  Task<Result<>> request_creation();
  Task<Search> search_servers(uint64_t log_id) const;
  // Fails unless the inventory can be the first contents of a catalog.
  Task<Result<>> check_creation_is_safe() const;
  void add_log(uint64_t log_id, const wire::Membership& membership);

  const Context& context_;
  Inventory& inventory_;
  Catalog& catalog_;
  const bool has_stored_cluster_id_ = inventory_.cluster.cluster_id() != 0;
  const bool has_stored_logs_ = !inventory_.logs.empty();
  const TimePoint start_time_ = get_time();
  TaskScope tasks_;
};

}  // namespace handoff::controller
