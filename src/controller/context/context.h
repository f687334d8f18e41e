#pragma once

#include "base/rpc/client_pool.h"
#include "controller/context/options.h"
#include "controller/state/inventory.h"
#include "replication/storage_pool.h"

namespace handoff::controller {

class Catalog;

// What the components of one leadership term share.
struct TermContext {
  Runtime& runtime;
  const ControllerOptions& options;
  Inventory& inventory;
  rpc::ClientPool& clients;
  replication::StoragePool& storage_pool;
  Catalog& catalog;

  int64_t get_wall_time_ns() const { return Duration(runtime.get_wall_time().time_since_epoch()).count(); }
  // IDs of logs, volumes and groups are random, so that a lossy recovery of the catalog reuses none.
  uint64_t generate_id() const { return runtime.generate_random() / 2 + 1; }
};

// Limits what one message of another process can add to a stored record.
inline constexpr size_t kMaxStoredMessageSize = 16 * kKiB;
Result<> check_message_size(const google::protobuf::Message& message,
                            size_t max_size = kMaxStoredMessageSize);

// Returns a bounded ASCII version of another process's error message, which a protobuf string can hold.
std::string sanitize_reason(std::string_view reason);

}  // namespace handoff::controller
