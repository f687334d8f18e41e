#include "host/hypervisor/qemu/libvirt/domain_scanner.h"

#include <libvirt/virterror.h>

#include "host/hypervisor/qemu/libvirt/domain_xml.h"

namespace handoff::qemu {
namespace {

constexpr Duration kScanInterval = 1s;

Result<std::vector<std::string>> list_unmanaged_domains(Session& session) {
  ASSIGN_OR_RETURN(const auto domains, session.list_domains(VIR_CONNECT_LIST_DOMAINS_ACTIVE));
  std::vector<std::string> names;
  for (const DomainHandle& domain : domains) {
    if (!take_string(virDomainGetMetadata(domain.get(), VIR_DOMAIN_METADATA_ELEMENT, kMarkerNamespace,
                                          VIR_DOMAIN_AFFECT_LIVE),
                     "read the marker") &&
        virGetLastErrorCode() == VIR_ERR_NO_DOMAIN_METADATA) {
      names.emplace_back(virDomainGetName(domain.get()));
    }
  }
  std::ranges::sort(names);
  return names;
}

}  // namespace

DomainScanner::DomainScanner(Runtime& runtime, std::string uri)
    : mailbox_(std::make_shared<Mailbox>(runtime)), client_(mailbox_, std::move(uri)) {
  tasks_.spawn([this]() -> Task<> {
    for (;; co_await sleep_for(kScanInterval)) {
      if (auto names = co_await client_.call(list_unmanaged_domains)) {
        unmanaged_names_ = std::move(*names);
      }
    }
  });
}

}  // namespace handoff::qemu
