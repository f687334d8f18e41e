#include "host/directory/incarnation_history.h"

#include "base/io/file_util.h"
#include "host/directory/clean_stop_file.h"
#include "host/directory/host_identity.pb.h"

namespace handoff::host {
namespace {

// The controller's record is older than the previous process after a crash loop or a catalog recovery.
constexpr int kMaxPredecessorCount = 16;
constexpr Duration kWriteRetryInterval = 5s;

}  // namespace

Task<> IncarnationHistory::record_start(wire::HostStatus& identity, bool is_directory_used) {
  const Result<Buffer> contents = co_await read_file(file_system_, path_, kMiB);
  Incarnations history;
  const bool is_valid =
      contents && history.ParseFromArray(contents->data(), static_cast<int>(contents->size()));
  // The marker shows that the socket directory has not been emptied since the last start.
  const std::string marker_path = options_.socket_directory + "/incarnation-marker";
  const bool has_marker = (co_await read_file(file_system_, marker_path, kKiB)).has_value();
  const Result<CleanStop> clean_stop = co_await read_clean_stop(file_system_, options_.data_directory);
  const bool can_find_guests = history.socket_directory() == options_.socket_directory &&
                               (has_marker || (clean_stop && clean_stop->has_settings()));
  // Guests end with a reboot. With another boot ID and another address, the data directory may be a copy on a
  // second machine.
  const bool is_successor =
      history.boot_id() == options_.boot_id ? can_find_guests : history.address() == identity.address();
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
  writer_.spawn([this, has_marker, marker_path, bytes = history.SerializeAsString()]() -> Task<> {
    while (!co_await replace_file(file_system_, path_, Buffer::copy_from(bytes))) {
      co_await sleep_for(kWriteRetryInterval);
    }
    while (!has_marker && !co_await replace_file(file_system_, marker_path, Buffer::copy_from("\n"))) {
      co_await sleep_for(kWriteRetryInterval);
    }
  });
}

}  // namespace handoff::host
