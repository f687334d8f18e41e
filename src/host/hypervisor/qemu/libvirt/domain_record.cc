#include "host/hypervisor/qemu/libvirt/domain_record.h"

#include "base/common/units.h"
#include "base/memory/checksum.h"
#include "protocol/domain_blockers.h"

namespace handoff::qemu {
namespace {

void limit_contents_size(wire::LibvirtDomain& domain, bool is_externally_managed) {
  if (domain.xml().size() + domain.nvram().size() <= wire::kMaxDomainContentsSize) {
    return;
  }
  domain.clear_nvram();
  if (is_externally_managed) {
    return;
  }
  if (domain.xml().size() > wire::kMaxDomainContentsSize) {
    domain.clear_xml();
  }
  domain.add_blockers(fmt::format("the definition and the compressed UEFI variable store exceed {}",
                                  format_size(wire::kMaxDomainContentsSize)));
}

}  // namespace

// Storage keeps the result across upgrades, and the hosts' versions of libvirt format the XML differently.
Result<uint32_t> compute_disk_digest(const wire::LibvirtDomain& domain) {
  ASSIGN_OR_RETURN(DomainDescription description, describe_domain(domain.xml()));
  std::ranges::sort(description.disks, {}, &DomainDisk::target);
  std::string text = std::ranges::any_of(domain.blockers(), wire::is_disk_blocker) ? "blocked\n" : "";
  for (const DomainDisk& disk : description.disks) {
    for (const DiskImage& image : disk.images) {
      if (!disk.is_removable && image.role != DiskImage::Role::kMirror) {
        text += fmt::format("{} {} {} {}\n", disk.target, image.format, image.disk_name,
                            image.disk_name.empty() ? image.location : "");
      }
    }
  }
  return std::max(compute_crc32c(std::as_bytes(std::span(text))), 1U);
}

Result<wire::DomainPin> make_initial_pin(const wire::LibvirtDomain& domain, const std::string& host_name) {
  ASSIGN_OR_RETURN(const uint32_t digest, compute_disk_digest(domain));
  return wire::DomainPin{
      .host_name = host_name, .is_exclusive = !domain.blockers().empty(), .disk_digest = digest};
}

Result<> complete_record(DomainState& state, bool is_externally_managed) {
  wire::LibvirtDomain& domain = *state.spec.mutable_qemu()->mutable_domain();
  ASSIGN_OR_RETURN(const uint32_t digest, compute_disk_digest(domain));
  domain.set_disk_digest(state.is_copying ? 0 : digest);
  limit_contents_size(domain, is_externally_managed);
  return {};
}

}  // namespace handoff::qemu
