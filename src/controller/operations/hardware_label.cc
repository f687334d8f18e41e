#include "controller/operations/hardware_label.h"

#include "controller/state/layouts.h"
#include "protocol/repair_methods.h"
#include "repair/replica_calls.h"

namespace handoff::controller {
namespace {

constexpr Duration kGracePeriod = 50ms;

bool has_labeled_log(const Inventory& inventory, const stored::Group& group) {
  return group.vm().has_qemu() && has_ownership_log(inventory, group) &&
         inventory.logs.at(group.ownership_log_id()).record.is_created();
}

Task<Result<wire::LogResponse>> probe_label(const repair::ReplicaCaller& caller, wire::StorageServer server) {
  wire::ProbeRequest request;
  request.set_include_label(true);
  return caller.call(std::move(server), wire::kProbe, std::move(request));
}

std::optional<wire::QemuMachine> decode_booted_machine(const Result<wire::LogResponse>& response) {
  stored::LogLabel label;
  if (!response || !label.ParseFromString(response->label()) ||
      !label.group().vm().qemu().machine().has_boot()) {
    return std::nullopt;
  }
  return label.group().vm().qemu().machine();
}

}  // namespace

Task<> store_hardware_label(const Context& context, const Group& group) {
  if (!has_labeled_log(context.inventory, group.record) || !group.record.vm().qemu().machine().has_boot()) {
    co_return;
  }
  const wire::LogLayout layout = build_labeled_log_layout(context.inventory, group.record.ownership_log_id());
  const repair::ReplicaCaller caller(context.clients, layout);
  wire::SetLabelRequest request;
  request.set_label(layout.label());
  const auto update_label = [&](wire::StorageServer server) -> Task<Result<wire::LogResponse>> {
    auto response = co_await probe_label(caller, server);
    co_return !response || decode_booted_machine(response)
        ? response
        : co_await caller.call(server, wire::kSetLabel, request);
  };
  // The next start or stop repeats it.
  std::ignore = co_await repair::call_quorum(layout.membership(), update_label, kGracePeriod);
}

Task<Result<>> adopt_hardware_label(const Context& context, Group& group) {
  if (!has_labeled_log(context.inventory, group.record) || group.record.vm().qemu().machine().has_boot()) {
    co_return {};
  }
  const wire::LogLayout layout = build_log_layout(context.inventory, group.record.ownership_log_id());
  const repair::ReplicaCaller caller(context.clients, layout);
  CO_ASSIGN_OR_RETURN(const auto replies, co_await repair::call_quorum(
                                              layout.membership(),
                                              std::bind_front(probe_label, std::cref(caller)), kGracePeriod));
  for (const repair::ReplicaReply& reply : replies) {
    if (const auto machine = decode_booted_machine(reply.response)) {
      *group.record.mutable_vm()->mutable_qemu()->mutable_machine() = *machine;
      context.inventory.save_group(group);
      break;
    }
  }
  co_return {};
}

}  // namespace handoff::controller
