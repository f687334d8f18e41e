#pragma once

#include <map>
#include <mutex>
#include <string>
#include <string_view>

#include "base/uring/descriptor.h"

namespace handoff::uring {

using NamedDescriptors = std::map<std::string, SharedDescriptor>;

// The descriptors that the parent process keeps open across restarts of this one, by name. Until connect is
// called, the store is empty and retains nothing. Thread-safe.
//
// Each message on the connection is a name. With a descriptor it adds an entry, and without it removes one.
class DescriptorStore {
 public:
  static DescriptorStore& get_instance();

  // `connection` is a Unix socket of type SOCK_SEQPACKET. `inherited` are the entries of earlier processes.
  void connect(SharedDescriptor connection, NamedDescriptors inherited);

  bool is_connected() const;

  // Returns null unless an earlier process has added `name`, and this one has not claimed it.
  SharedDescriptor claim_descriptor(const std::string& name);
  NamedDescriptors list_unclaimed(std::string_view name_prefix) const;
  // Replaces an entry of the same name. The entry outlives this process once the call has returned.
  Result<> add_descriptor(const std::string& name, const Descriptor& descriptor);
  // Adds a file in memory with `contents`. Without a parent, it has no effect.
  Result<> add_file(const std::string& name, std::string_view contents);
  void remove_descriptor(const std::string& name);

 private:
  mutable std::mutex mutex_;
  SharedDescriptor connection_;
  NamedDescriptors unclaimed_;
};

// Returns a path that opens the file of `descriptor` again, in any process that has the same number.
inline std::string get_descriptor_path(const Descriptor& descriptor) {
  return "/proc/self/fd/" + std::to_string(descriptor.get());
}

// The parent's side: applies the messages that have arrived on `connection` to `entries`, without blocking.
void receive_store_updates(const Descriptor& connection, NamedDescriptors& entries);

}  // namespace handoff::uring
