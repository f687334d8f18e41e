#include <libvirt/libvirt.h>

#include <iostream>
#include <iterator>
#include <pugixml.hpp>

#include "base/runtime/shard_group.h"
#include "host/hook/exit_code.h"
#include "host/hook/hook_client.h"

namespace handoff::host {
namespace {

constexpr const char* kMarkerPath = "metadata/*[namespace-uri()='urn:handoff:domain:1']";

// It has the running domain and its job.
pugi::xml_document load_status(const std::string& domain_name) {
  pugi::xml_document status;
  status.load_file(fmt::format("/run/libvirt/qemu/{}.xml", domain_name).c_str());
  return status;
}

// libvirt gives the flags of its job to no hook and through no API.
std::optional<uint64_t> read_migration_flags(const std::string& domain_name) {
  const pugi::xml_document status = load_status(domain_name);
  const pugi::xml_attribute attribute =
      status.select_node("/domstatus/job[@async='migration in']/@flags").attribute();
  return attribute.empty() ? std::nullopt : std::optional(attribute.as_ullong());
}

// Returns AttachVmRequest.refusal.
std::string find_refusal(std::optional<uint64_t> known_flags) {
  if (!known_flags) {
    return "the hook cannot read the options of the migration from /run/libvirt/qemu; use qemu:///system, or "
           "'handoff vm migrate'";
  }
  const uint64_t flags = *known_flags;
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

// For a domain whose marker names an attachment, as only the definition of an externally managed VM does.
Result<> run_start_hook(const std::string& socket_path, std::string_view operation, pugi::xml_node domain,
                        const std::string& xml) {
  const pugi::xml_node marker = domain.select_node(kMarkerPath).node();
  wire::DomainStartRequest request;
  request.set_vm_name(marker.attribute("name").value());
  request.set_uuid(domain.child_value("uuid"));
  request.set_attachment_id(marker.attribute("attachment").as_ullong());
  return call_host(socket_path, [&](HookClient& client) -> Task<Result<>> {
    if (operation == "start") {
      request.set_definition(xml);
      co_return co_await client.admit_start(request);
    }
    if (operation == "release") {
      co_await client.abandon_start(request);
      co_return {};
    }
    co_return co_await client.complete_start(request);
  });
}

Result<> run_pin_hook(const std::string& socket_path, pugi::xml_node status, bool replaces_image) {
  const std::string vm_name =
      status.child("domain").select_node(kMarkerPath).node().attribute("name").value();
  Result<> result =
      call_host(socket_path, [&](HookClient& client) { return client.pin_vm(vm_name, replaces_image); });
  // Until its reload after an upgrade, a daemon of version 0.3 gives this answer to the first resume of a
  // boot.
  const bool is_old_boot = !result && result.error().message.ends_with(" does not run vm " + vm_name) &&
                           !status.select_nodes("self::*[@state='paused'][not(lockstate or job)]").empty();
  return is_old_boot ? Result<>() : result;
}

// Prints nothing unless the domain's XML must change.
Result<> run_hook(const std::string& socket_path, const std::string& domain_name,
                  std::string_view operation) {
  // The lock driver sends these three operations, without any XML.
  if (operation == "pin" || operation == "pin-replacement") {
    return run_pin_hook(socket_path, load_status(domain_name).child("domstatus"), operation != "pin");
  }
  if (operation == "supervise") {
    return run_start_hook(socket_path, operation, load_status(domain_name).child("domstatus").child("domain"),
                          "");
  }
  const std::string xml(std::istreambuf_iterator<char>(std::cin), {});
  if (operation != "migrate" && operation != "start" && operation != "started" && operation != "release") {
    return {};
  }
  pugi::xml_document document;
  if (const pugi::xml_parse_result parsed = document.load_string(xml.c_str()); !parsed) {
    return make_error(ErrorCode::kInvalidArgument, "the domain XML is malformed: {}", parsed.description());
  }
  const pugi::xml_node domain = document.child("domain");
  const pugi::xml_node marker = domain.select_node(kMarkerPath).node();
  const std::string vm_name = marker.attribute("name").value();
  if (operation != "migrate" && !marker.attribute("attachment").empty()) {
    return run_start_hook(socket_path, operation, domain, xml);
  }
  if (vm_name.empty() || operation == "start" || operation == "release") {
    return {};
  }
  return call_host(socket_path, [&](HookClient& client) -> Task<Result<>> {
    if (operation == "started") {
      const std::optional<uint64_t> flags = read_migration_flags(domain.child_value("name"));
      co_return co_await client.attach_vm(vm_name, find_refusal(flags),
                                          (flags.value_or(0) & VIR_MIGRATE_PAUSED) != 0);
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
               "libvirt's QEMU hook, which hands the disks of a domain off when 'virsh migrate' moves it,\n"
               "and admits the start of an externally managed domain.\n");
    return kUsageExitCode;
  }
  if (const auto result = handoff::host::run_hook(argv[2], argv[3], argv[4]); !result) {
    fmt::print(stderr, "handoff: {}\n", result.error().message);
    return result.error().code == handoff::ErrorCode::kLimitExceeded ? handoff::host::kRefusalExitCode
                                                                     : EXIT_FAILURE;
  }
  return EXIT_SUCCESS;
}
