#include "controller/state/mac_address_index.h"

#include <algorithm>

#include "base/common/names.h"
#include "controller/state/group_record.h"
#include "protocol/qemu_machine.h"

namespace handoff::controller {
namespace {

std::multiset<std::pair<std::string, std::string>> list_addresses(const wire::VmSpec& spec) {
  std::multiset<std::pair<std::string, std::string>> addresses;
  for (int index = 0; index < spec.qemu().network_devices_size(); ++index) {
    std::string address = wire::get_mac_address(spec, index);
    std::ranges::transform(address, address.begin(), [](unsigned char digit) { return std::tolower(digit); });
    addresses.emplace(spec.qemu().network_devices(index).bridge(), std::move(address));
  }
  return addresses;
}

}  // namespace

void MacAddressIndex::add_group(const Group& group) {
  for (const auto& address : list_addresses(group.record.vm())) {
    groups_by_address_[address][group.get_id()] = &group;
  }
}

void MacAddressIndex::remove_group(const Group& group) {
  for (const auto& address : list_addresses(group.record.vm())) {
    groups_by_address_[address].erase(group.get_id());
    if (groups_by_address_[address].empty()) {
      groups_by_address_.erase(address);
    }
  }
}

Result<> MacAddressIndex::check_addresses_are_free(const stored::Group& record) const {
  const auto addresses = list_addresses(record.vm());
  for (const auto& address : addresses) {
    const std::string description =
        fmt::format("MAC address {} on bridge {}", quote_text(address.second), quote_text(address.first));
    if (addresses.count(address) > 1) {
      return make_error(ErrorCode::kInvalidArgument, "two network devices of vm {} have the {}",
                        record.vm().name(), description);
    }
    const auto entry = groups_by_address_.find(address);
    if (entry == groups_by_address_.end()) {
      continue;
    }
    for (const auto& [group_id, other] : entry->second) {
      if (group_id != record.id() && (other->record.should_run() || is_attached(other->record))) {
        return make_error(ErrorCode::kFailedPrecondition, "vm {} already uses the {}; stop it first",
                          other->get_name(), description);
      }
    }
  }
  return {};
}

}  // namespace handoff::controller
