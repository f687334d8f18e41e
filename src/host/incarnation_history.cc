#include "host/incarnation_history.h"

#include "host/host_identity.pb.h"
#include "io/file_util.h"

namespace handoff::host {
namespace {

// The controller's record is older than the previous process after a crash loop or an etcd restore.
constexpr int kMaxPredecessorCount = 16;
constexpr Duration kWriteRetryInterval = 5s;

}  // namespace

Task<> IncarnationHistory::record_start(wire::HostStatus& identity, bool is_directory_used) {
  const Result<Buffer> contents = co_await read_file(file_system_, path_, kMiB);
  Incarnations history;
  const bool is_valid =
      contents && history.ParseFromArray(contents->data(), static_cast<int>(contents->size()));
  // Guests are found through the socket directory, and end with a reboot. With another boot ID and another
  // address, the data directory may be a copy on a second machine.
  const bool is_successor = history.boot_id() == options_.boot_id
                                ? history.socket_directory() == options_.socket_directory
                                : history.address() == identity.address();
  if (!is_valid || !is_successor) {
    history.Clear();
  }
  auto& incarnations = *history.mutable_incarnations();
  if (!contents && contents.error().code == ErrorCode::kNotFound && is_directory_used) {
    identity.clear_predecessors();
  } else {
    *identity.mutable_predecessors()->mutable_incarnations() = incarnations;
  }
  if (incarnations.size() >= kMaxPredecessorCount) {
    incarnations.erase(incarnations.begin(), incarnations.end() - (kMaxPredecessorCount - 1));
  }
  incarnations.Add(identity.incarnation());
  history.set_boot_id(options_.boot_id);
  history.set_address(identity.address());
  history.set_socket_directory(options_.socket_directory);
  writer_.spawn([this, bytes = history.SerializeAsString()]() -> Task<> {
    while (!co_await replace_file(file_system_, path_, Buffer::copy_from(bytes))) {
      co_await sleep_for(kWriteRetryInterval);
    }
  });
}

}  // namespace handoff::host
