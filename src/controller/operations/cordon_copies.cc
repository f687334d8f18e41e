#include "controller/operations/cordon_copies.h"

#include <google/protobuf/util/message_differencer.h>

#include "common/names.h"
#include "controller/state/cordons.h"
#include "io/combinators.h"
#include "protocol/cluster_id.h"
#include "protocol/limits.h"

namespace handoff::controller {
namespace {

// Far below the timeout of a server's report, which a slow etcd must not fail.
constexpr Duration kSyncTimeout = 250ms;
constexpr Duration kCopyTimeout = wire::kReportInterval + 2 * kSyncTimeout;

}  // namespace

Task<std::optional<wire::CordonList>> CordonCopies::exchange_list(wire::StorageStatus& status) {
  const wire::CordonList reported = std::move(*status.mutable_cordons());
  status.clear_cordons();
  if (!wire::check_cluster_id("the server", status.cluster_id(), inventory_.cluster.cluster_id())) {
    co_return std::nullopt;
  }
  adopt_list(reported);
  wire::CordonList list = build_list();
  if (google::protobuf::util::MessageDifferencer::Equals(list, reported)) {
    co_return std::nullopt;
  }
  // The next leader must know every version that a server stores, and every cordon that a server drops.
  const auto sync_inventory = [this]() -> Task<Result<>> {
    co_await inventory_.sync();
    co_return {};
  };
  if (!co_await run_with_timeout(sync_inventory(), kSyncTimeout, "the write to etcd")) {
    co_return std::nullopt;
  }
  co_return std::move(list);
}

Task<> CordonCopies::wait_for_copy(const Host& host) {
  const TimePoint deadline = get_time() + kCopyTimeout;
  const uint64_t version = host.record.cordon_version();
  while (copied_versions_[host.get_name()] < version && get_time() < deadline) {
    co_await list_reported_.wait_until(deadline);
  }
}

void CordonCopies::adopt_for_new_host(Host& host) {
  copied_versions_.erase(host.get_name());
  if (const auto entry = unrecorded_.hosts().find(host.get_name()); entry != unrecorded_.hosts().end()) {
    adopt_cordons(inventory_, host, entry->second);
    unrecorded_.mutable_hosts()->erase(host.get_name());
  }
}

void CordonCopies::adopt_list(const wire::CordonList& list) {
  for (const auto& [name, state] : list.hosts()) {
    if (const auto host = inventory_.find_host(name)) {
      adopt_cordons(inventory_, **host, state);
      copied_versions_[name] = std::max(copied_versions_[name], state.version());
    } else if (validate_name("host", name) && !inventory_.deleted_host_cordon_versions.contains(name)) {
      if (wire::CordonState& known = (*unrecorded_.mutable_hosts())[name];
          state.version() > known.version()) {
        known = state;
      }
    }
  }
  list_reported_.notify_all();
}

wire::CordonList CordonCopies::build_list() const {
  wire::CordonList list = unrecorded_;
  for (const auto& [name, host] : inventory_.hosts) {
    if (host->record.is_cordoned()) {
      (*list.mutable_hosts())[name] = describe_cordons(*host);
    }
  }
  return list;
}

}  // namespace handoff::controller
