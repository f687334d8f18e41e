#include <libvirt/libvirt.h>

#include <iostream>
#include <iterator>
#include <pugixml.hpp>

#include "base/runtime/shard_group.h"
#include "host/hook/hook_client.h"

namespace handoff::host {
namespace {

constexpr const char* kMarkerPath = "/domain/metadata/*[namespace-uri()='urn:handoff:domain:1']/@name";

// libvirt gives the flags of its job to no hook and through no API, but has saved them in its status file.
// Returns AttachVmRequest.refusal.
std::string find_refusal(const std::string& domain_name) {
  pugi::xml_document status;
  status.load_file(fmt::format("/run/libvirt/qemu/{}.xml", domain_name).c_str());
  const pugi::xml_attribute attribute =
      status.select_node("/domstatus/job[@async='migration in']/@flags").attribute();
  const uint64_t flags = attribute.as_ullong();
  if (attribute.empty() || (flags & VIR_MIGRATE_PAUSED) != 0) {
    return "a paused domain and --suspend are refused, because libvirt would end the source's QEMU before "
           "the commit; resume the domain, or use 'handoff vm migrate'";
  }
  if ((flags & VIR_MIGRATE_TLS) != 0 && (flags & VIR_MIGRATE_PARALLEL) != 0) {
    return "--tls with --parallel is refused, because the source's QEMU can crash if the handshake of one "
           "connection fails; omit --parallel, or use 'handoff vm migrate'";
  }
  if ((flags & (VIR_MIGRATE_NON_SHARED_DISK | VIR_MIGRATE_NON_SHARED_INC)) != 0) {
    return "--copy-storage-all and --copy-storage-inc are refused, because both hosts use the same disks; "
           "omit the option";
  }
  return "";
}

Result<> call_host(const std::string& socket_path, const std::function<Task<Result<>>(HookClient&)>& call) {
  ASSIGN_OR_RETURN(const auto shards, ShardGroup::start({}));
  return shards->run_and_wait(0, [&]() -> Task<Result<>> {
    HookClient client(shards->get_runtime(0), socket_path);
    co_return co_await call(client);
  });
}

// Prints nothing unless the domain's XML must change.
Result<> run_hook(const std::string& socket_path, const std::string& domain_name,
                  std::string_view operation) {
  // The lock driver sends this operation, without any XML.
  if (operation == "pin") {
    return call_host(socket_path, [&](HookClient& client) { return client.pin_vm(domain_name); });
  }
  const std::string xml(std::istreambuf_iterator<char>(std::cin), {});
  if (operation != "migrate" && operation != "started") {
    return {};
  }
  pugi::xml_document document;
  if (const pugi::xml_parse_result parsed = document.load_string(xml.c_str()); !parsed) {
    return make_error(ErrorCode::kInvalidArgument, "the domain XML is malformed: {}", parsed.description());
  }
  const std::string vm_name = document.select_node(kMarkerPath).attribute().value();
  if (vm_name.empty()) {
    return {};
  }
  return call_host(socket_path, [&](HookClient& client) -> Task<Result<>> {
    if (operation == "started") {
      co_return co_await client.attach_vm(vm_name,
                                          find_refusal(document.child("domain").child_value("name")));
    }
    CO_ASSIGN_OR_RETURN(const std::string accepted_xml, co_await client.offer_vm(vm_name, xml));
    std::cout << accepted_xml;
    co_return {};
  });
}

}  // namespace
}  // namespace handoff::host

int main(int argc, char** argv) {
  constexpr int kUsageExitCode = 2;
  if (argc < 5 || std::string_view(argv[1]) != "--socket") {
    fmt::print(stderr,
               "Usage: handoff-libvirt-hook --socket SOCKET_DIR/libvirt-hook.sock DOMAIN OPERATION ...\n"
               "libvirt's QEMU hook, which hands the disks of a domain off when 'virsh migrate' moves it.\n");
    return kUsageExitCode;
  }
  if (const auto result = handoff::host::run_hook(argv[2], argv[3], argv[4]); !result) {
    fmt::print(stderr, "handoff: {}\n", result.error().message);
    return EXIT_FAILURE;
  }
  return EXIT_SUCCESS;
}
