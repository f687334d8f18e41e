#include "host/supervisor/kill_pipe.h"

#include <fcntl.h>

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

// The last copy of the result removes the store's entry.
SharedDescriptor bind_to_store_entry(SharedDescriptor end, std::string name) {
  const uring::Descriptor* pointer = end.get();
  return {pointer, [end = std::move(end), name = std::move(name)](const uring::Descriptor* /*pointer*/) {
            DescriptorStore::get_instance().remove_descriptor(name);
          }};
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
  std::array ends{store.claim_descriptor(make_end_name(label, 0)),
                  store.claim_descriptor(make_end_name(label, 1))};
  if (!ends[0] || !ends[1]) {
    std::array<int, 2> numbers{};
    RETURN_IF_ERROR(check_system_call(pipe2(numbers.data(), O_CLOEXEC), "create", subject));
    ends = {std::make_shared<uring::Descriptor>(numbers[0]), std::make_shared<uring::Descriptor>(numbers[1])};
  }
  const std::array<std::pair<int, int>, 3> settings{
      {{F_SETOWN, pid}, {F_SETSIG, signal_number_}, {F_SETFL, O_ASYNC}}};
  for (const SharedDescriptor& end : ends) {
    for (const auto& [command, value] : settings) {
      RETURN_IF_ERROR(check_system_call(fcntl(end->get(), command, value), "configure", subject));
    }
  }
  for (size_t index = 0; index < ends.size(); ++index) {
    ends_[index] = bind_to_store_entry(ends[index], make_end_name(label, index));
    RETURN_IF_ERROR(store.add_descriptor(make_end_name(label, index), *ends[index]));
  }
  return {};
}

Result<> KillPipe::disarm() {
  for (const uring::SharedDescriptor& end : ends_) {
    if (end) {
      RETURN_IF_ERROR(check_system_call(fcntl(end->get(), F_SETFL, 0), "clear O_ASYNC of", "a kill pipe"));
    }
  }
  return {};
}

}  // namespace handoff::supervisor
