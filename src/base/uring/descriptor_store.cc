#include "base/uring/descriptor_store.h"

#include <poll.h>
#include <sys/mman.h>

#include <climits>
#include <utility>

#include "base/uring/descriptor_passing.h"
#include "base/uring/system_call.h"

namespace handoff::uring {
namespace {

constexpr size_t kMaxStoreNameSize = 2 * size_t{PATH_MAX};

}  // namespace

// Never destroyed, because worker threads may use it during the exit.
DescriptorStore& DescriptorStore::get_instance() {
  static auto* const kInstance = new DescriptorStore;
  return *kInstance;
}

void DescriptorStore::connect(SharedDescriptor connection, NamedDescriptors inherited) {
  const std::lock_guard lock(mutex_);
  connection_ = std::move(connection);
  unclaimed_ = std::move(inherited);
}

bool DescriptorStore::is_connected() const {
  const std::lock_guard lock(mutex_);
  return connection_ != nullptr;
}

SharedDescriptor DescriptorStore::claim_descriptor(const std::string& name) {
  const std::lock_guard lock(mutex_);
  auto entry = unclaimed_.extract(name);
  return entry ? std::move(entry.mapped()) : nullptr;
}

NamedDescriptors DescriptorStore::list_unclaimed(std::string_view name_prefix) const {
  const std::lock_guard lock(mutex_);
  NamedDescriptors entries = unclaimed_;
  std::erase_if(entries, [&](const auto& entry) { return !entry.first.starts_with(name_prefix); });
  return entries;
}

Result<> DescriptorStore::add_descriptor(const std::string& name, const Descriptor& descriptor) {
  const std::lock_guard lock(mutex_);
  unclaimed_.erase(name);
  if (!connection_) {
    return {};
  }
  pollfd request{.fd = connection_->get(), .events = POLLOUT};
  TEMP_FAILURE_RETRY(poll(&request, 1, -1));
  return send_descriptor(*connection_, std::as_bytes(std::span(name)), descriptor.get(),
                         "the descriptor store");
}

Result<> DescriptorStore::add_file(const std::string& name, std::string_view contents) {
  if (!is_connected()) {
    return {};
  }
  const Descriptor file(memfd_create("handoff-retained-file", MFD_CLOEXEC));
  RETURN_IF_ERROR(check_system_call(file.get(), "create the memfd", name));
  if (std::cmp_not_equal(write(file.get(), contents.data(), contents.size()), contents.size())) {
    return make_error(ErrorCode::kNoSpace, "cannot write to the memfd {}: size={}", name, contents.size());
  }
  return add_descriptor(name, file);
}

// A failure means that the parent has exited, which removes every entry.
void DescriptorStore::remove_descriptor(const std::string& name) {
  const std::lock_guard lock(mutex_);
  unclaimed_.erase(name);
  if (connection_) {
    TEMP_FAILURE_RETRY(send(connection_->get(), name.data(), name.size(), MSG_NOSIGNAL));
  }
}

void receive_store_updates(const Descriptor& connection, NamedDescriptors& entries) {
  while (true) {
    std::string name(kMaxStoreNameSize, '\0');
    auto [size, descriptor] = receive_descriptor(connection, std::as_writable_bytes(std::span(name)));
    // If the peer has exited with unread messages, this error precedes those that it has sent.
    if (size < 0 && errno == ECONNRESET) {
      continue;
    }
    if (size <= 0) {
      return;
    }
    name.resize(size);
    if (descriptor) {
      entries[name] = std::move(descriptor);
    } else {
      entries.erase(name);
    }
  }
}

}  // namespace handoff::uring
