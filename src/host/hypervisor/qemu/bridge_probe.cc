#include "host/hypervisor/qemu/bridge_probe.h"

#include <sys/stat.h>

#include "base/common/names.h"
#include "base/common/sizes.h"
#include "base/process/blocking_call.h"
#include "host/hypervisor/qemu/tap_device.h"

namespace handoff::qemu {
namespace {

constexpr Duration kFirstPassTimeout = 1s;
constexpr Duration kPassInterval = 250ms;
// A success is not repeated without a cause, because the kernel logs each new port.
constexpr Duration kHelperRetryInterval = 30s;
// The controller refuses a host whose record exceeds 16 KiB.
constexpr size_t kMaxListSize = 6 * kKiB;
constexpr char kAccessListPath[] = "/etc/qemu/bridge.conf";

// Changes if the file is replaced or written, or gets other permissions or capabilities.
std::string read_file_version(const std::string& path) {
  struct stat status{};
  stat(path.c_str(), &status);
  return fmt::format("{}:{}.{};", status.st_ino, status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
}

// Returns the names by interface index. No VM can name the other bridges.
std::map<int, std::string> list_valid_bridges(const LinkTable& table) {
  std::map<int, std::string> names;
  for (const auto& [index, bridge] : table.get_bridges()) {
    if (validate_name("bridge", bridge.name())) {
      names[index] = bridge.name();
    }
  }
  return names;
}

}  // namespace

Task<Result<>> BridgeProbe::start() {
  CO_RETURN_IF_ERROR(co_await links_.start());
  tasks_.spawn(probe_changed_bridges());
  co_await first_pass_ended_.wait_until(get_time() + kFirstPassTimeout);
  co_return {};
}

void BridgeProbe::add_bridges(wire::QemuSupport& support) const {
  const std::shared_ptr<const LinkTable> table = links_.get_table();
  wire::BridgeList list;
  const std::scoped_lock lock(mutex_);
  for (const auto& [index, name] : list_valid_bridges(*table)) {
    const auto outcome = outcomes_.find(index);
    const wire::Bridge* joined =
        outcome == outcomes_.end() ? nullptr : table->find_bridge(outcome->second.joined_index.value_or(0));
    wire::Bridge& bridge = *list.add_bridges() = joined != nullptr ? *joined : *table->find_bridge(index);
    bridge.set_name(name);
    if (outcome == outcomes_.end()) {
      bridge.set_helper_error("the host has not run the bridge helper yet");
      bridge.set_is_pending(bridge.is_pending() || bridge.error().empty());
    } else if (!outcome->second.joined_index) {
      bridge.set_helper_error(outcome->second.joined_index.error().message);
    }
  }
  for (wire::Bridge& bridge : *list.mutable_bridges()) {
    if (!bridge.helper_error().empty() && list.ByteSizeLong() > kMaxListSize) {
      bridge.set_helper_error("the helper fails");
    }
  }
  if (list.ByteSizeLong() <= kMaxListSize) {
    *support.mutable_bridge_list() = std::move(list);
  }
}

void BridgeProbe::record_join(const std::string& bridge_name, bool has_succeeded) {
  const int index = links_.get_table()->find_index(bridge_name);
  const std::scoped_lock lock(mutex_);
  const auto outcome = outcomes_.find(index);
  if (outcome != outcomes_.end() && outcome->second.joined_index.has_value() != has_succeeded) {
    is_contradicted_ = true;
  }
}

// Only this task changes outcomes_, so it reads them without the lock.
Task<> BridgeProbe::probe_changed_bridges() {
  const auto read_helper_version = [program = helper_program_] {
    return read_file_version(program) + read_file_version(kAccessListPath);
  };
  for (std::string helper_version;; co_await sleep_for(kPassInterval)) {
    const std::map<int, std::string> names = list_valid_bridges(*links_.get_table());
    const std::string previous_version = helper_version;
    if (!names.empty()) {
      helper_version = co_await uring::call_on_worker(read_helper_version);
    }
    const bool are_outdated = is_contradicted_.exchange(false) || helper_version != previous_version;
    for (const auto& [index, name] : names) {
      const auto previous = outcomes_.find(index);
      if (are_outdated || previous == outcomes_.end() ||
          (!previous->second.joined_index && get_time() >= previous->second.time + kHelperRetryInterval)) {
        Result<int> joined_index = co_await probe_bridge(name);
        const std::scoped_lock lock(mutex_);
        outcomes_[index] = {std::move(joined_index), get_time()};
      }
    }
    first_pass_ended_.set_value(true);
    const std::scoped_lock lock(mutex_);
    std::erase_if(outcomes_, [&](const auto& entry) { return !names.contains(entry.first); });
  }
}

Task<Result<int>> BridgeProbe::probe_bridge(std::string name) {
  const InstanceDirectory directory{directory_ + "/bridge-probe"};
  CO_RETURN_IF_ERROR(co_await runtime_.get_file_system().create_directories(directory.path));
  const auto tap = std::make_shared<Result<uring::SharedDescriptor>>(
      co_await open_tap_device(helper_program_, std::move(name), directory));
  co_return co_await uring::call_on_worker([tap, directory]() -> Result<int> {
    directory.kill_process_and_remove_files();
    // The deletion of the device blocks, so this thread closes it.
    ASSIGN_OR_RETURN(const uring::SharedDescriptor descriptor, std::move(*tap));
    ASSIGN_OR_RETURN(const std::string tap_name, read_tap_name(getpid(), descriptor->get()));
    ASSIGN_OR_RETURN(const LinkTable table, read_link_table());
    const Link* link = table.find_link(table.find_index(tap_name));
    if (link == nullptr || table.find_bridge(link->master_index) == nullptr) {
      return make_error(ErrorCode::kFailedPrecondition, "the helper's tap device is not a port of a bridge");
    }
    return link->master_index;
  });
}

}  // namespace handoff::qemu
