#include "controller/metadata/controller_directory.h"

namespace handoff::controller {
namespace {

constexpr char kAddressPrefix[] = "/handoff/controller-addresses/";
constexpr Duration kDirectoryPollInterval = 1s;

}  // namespace

Entry ControllerDirectory::make_registration(const std::string& name, const std::string& address,
                                             const std::string& api_address) {
  return {kAddressPrefix + name, address + '\n' + api_address};
}

// Without etcd, the last addresses remain.
Task<> ControllerDirectory::poll_forever() {
  for (;; co_await sleep_for(kDirectoryPollInterval)) {
    const auto entries = co_await store_.read_page(kAddressPrefix, get_prefix_end(kAddressPrefix));
    if (!entries) {
      continue;
    }
    addresses_.clear();
    api_addresses_.clear();
    for (const Entry& entry : *entries) {
      const size_t separator_index = entry.value.find('\n');
      addresses_.push_back(entry.value.substr(0, separator_index));
      if (separator_index < entry.value.size() - 1) {
        api_addresses_.push_back(entry.value.substr(separator_index + 1));
      }
    }
  }
}

}  // namespace handoff::controller
