#include "host/supervisor/kill_pipe.h"

#include <fcntl.h>

#include <map>
#include <mutex>

#include "base/uring/descriptor_store.h"
#include "base/uring/system_call.h"

namespace handoff::supervisor {
namespace {

using uring::check_system_call;
using uring::DescriptorStore;
using uring::SharedDescriptor;

constexpr char kPipeNamePrefix[] = "kill-pipe.";

std::string make_end_name(const std::string& label, size_t end_index) {
  return fmt::format("{}{}.{}", kPipeNamePrefix, label, end_index);
}

// Adds `end` to the store until the last copy of the result is destroyed, unless a later call has replaced
// it: a label is a PID, which a new guest may have while the pipe of an exited one still exists.
Result<std::shared_ptr<const void>> add_store_entry(std::string name, const uring::Descriptor& end) {
  struct Entries {
    std::mutex mutex;
    std::map<std::string, const void*> owners;
  };
  // Never destroyed, like the store.
  static auto* const kEntries = new Entries;
  const auto remove_entry = [](const std::string* owned_name) {
    const std::unique_ptr<const std::string> owner(owned_name);
    const std::lock_guard lock(kEntries->mutex);
    if (const auto entry = kEntries->owners.find(*owner);
        entry != kEntries->owners.end() && entry->second == owner.get()) {
      kEntries->owners.erase(entry);
      DescriptorStore::get_instance().remove_descriptor(*owner);
    }
  };
  const std::shared_ptr<const std::string> owner(new std::string(std::move(name)), remove_entry);
  const std::lock_guard lock(kEntries->mutex);
  RETURN_IF_ERROR(DescriptorStore::get_instance().add_descriptor(*owner, end));
  kEntries->owners[*owner] = owner.get();
  return std::shared_ptr<const void>(owner);
}

}  // namespace

pid_t KillPipe::find_inherited_target(const std::string& label) {
  const auto ends = DescriptorStore::get_instance().list_unclaimed(make_end_name(label, 1));
  return ends.empty() ? 0 : fcntl(ends.begin()->second->get(), F_GETOWN);
}

void KillPipe::remove_unused_pipes() {
  for (const auto& [name, end] : DescriptorStore::get_instance().list_unclaimed(kPipeNamePrefix)) {
    if (fcntl(end->get(), F_GETOWN) == 0) {
      DescriptorStore::get_instance().remove_descriptor(name);
    }
  }
}

void KillPipe::disarm_inherited_pipes() {
  for (const auto& [name, end] : DescriptorStore::get_instance().list_unclaimed(kPipeNamePrefix)) {
    fcntl(end->get(), F_SETFL, 0);
  }
}

// When one end of a pipe is closed, the kernel sends the O_ASYNC signal of the other end to that end's owner.
Result<> KillPipe::arm(pid_t pid, const std::string& label) {
  const std::string subject = fmt::format("the kill pipe of pid={}", pid);
  DescriptorStore& store = DescriptorStore::get_instance();
  ends_ = {};
  store_entries_ = {};
  std::array ends{store.claim_descriptor(make_end_name(label, 0)),
                  store.claim_descriptor(make_end_name(label, 1))};
  if (!ends[0] || !ends[1]) {
    std::array<int, 2> numbers{};
    RETURN_IF_ERROR(check_system_call(pipe2(numbers.data(), O_CLOEXEC), "create", subject));
    ends = {std::make_shared<uring::Descriptor>(numbers[0]), std::make_shared<uring::Descriptor>(numbers[1])};
  }
  // Stored first, because a crash of this process would close an armed end.
  ends_ = ends;
  for (size_t index = 0; index < ends.size(); ++index) {
    ASSIGN_OR_RETURN(store_entries_[index], add_store_entry(make_end_name(label, index), *ends[index]));
  }
  const std::array<std::pair<int, int>, 3> settings{
      {{F_SETOWN, pid}, {F_SETSIG, signal_number_}, {F_SETFL, O_ASYNC}}};
  for (const SharedDescriptor& end : ends) {
    for (const auto& [command, value] : settings) {
      RETURN_IF_ERROR(check_system_call(fcntl(end->get(), command, value), "configure", subject));
    }
  }
  // The launcher's exit must send the signal before this process ends and closes the target's connections.
  if (store.is_connected()) {
    ends_[1].reset();
  }
  return {};
}

Result<> KillPipe::disarm() {
  for (const uring::SharedDescriptor& end : ends_) {
    if (end) {
      RETURN_IF_ERROR(check_system_call(fcntl(end->get(), F_SETFL, 0), "clear O_ASYNC of", "a kill pipe"));
    }
  }
  // The launcher's end is still armed, so it must be closed first.
  store_entries_[1].reset();
  return {};
}

}  // namespace handoff::supervisor
