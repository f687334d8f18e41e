#include "host/hook/hook_client.h"

#include "base/common/units.h"
#include "protocol/methods/external_migration_methods.h"

namespace handoff::host {
namespace {

constexpr Duration kRequestTimeout = 30s;
// It covers the flush of the domain's previous run.
constexpr Duration kAdmissionTimeout = 3min;
constexpr Duration kAdmissionPollInterval = 20ms;
// libvirt waits for it at the end of every domain that it has started.
constexpr Duration kAbandonTimeout = 2s;

}  // namespace

Task<Result<std::string>> HookClient::offer_vm(std::string vm_name, std::string definition) {
  wire::OfferVmRequest request;
  request.set_vm_name(std::move(vm_name));
  request.set_definition(std::move(definition));
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto reply, co_await client_.call(wire::kOfferVm, request, kRequestTimeout));
    if (!reply.message.definition().empty()) {
      co_return reply.message.definition();
    }
    request.set_migration_id(reply.message.migration_id());
    request.set_group_id(reply.message.group_id());
  }
}

Task<Result<>> HookClient::attach_vm(std::string vm_name, std::string refusal, bool is_paused) {
  wire::AttachVmRequest request;
  request.set_is_paused(is_paused);
  request.set_refusal(std::move(refusal));
  request.set_vm_name(std::move(vm_name));
  CO_RETURN_IF_ERROR(co_await client_.call(wire::kAttachVm, std::move(request), kRequestTimeout));
  co_return {};
}

Task<Result<>> HookClient::pin_vm(std::string vm_name, bool replaces_image) {
  wire::PinVmRequest request;
  request.set_replaces_image(replaces_image);
  request.set_vm_name(std::move(vm_name));
  CO_RETURN_IF_ERROR(co_await client_.call(wire::kPinVm, std::move(request), kRequestTimeout));
  co_return {};
}

Task<Result<>> HookClient::admit_start(wire::DomainStartRequest request) {
  request.set_start_id(runtime_.generate_random());
  for (const TimePoint deadline = get_time() + kAdmissionTimeout; get_time() < deadline;) {
    CO_ASSIGN_OR_RETURN(const auto reply, co_await client_.call(wire::kAdmitStart, request, kRequestTimeout));
    if (reply.message.is_admitted()) {
      co_return {};
    }
    co_await sleep_for(kAdmissionPollInterval);
  }
  co_return make_error(ErrorCode::kTimeout, "the start of vm {} was not admitted within {}",
                       request.vm_name(), format_duration(kAdmissionTimeout));
}

Task<Result<>> HookClient::complete_start(wire::DomainStartRequest request) {
  CO_RETURN_IF_ERROR(co_await client_.call(wire::kCompleteStart, std::move(request), kRequestTimeout));
  co_return {};
}

Task<> HookClient::abandon_start(wire::DomainStartRequest request) {
  std::ignore = co_await client_.call(wire::kAbandonStart, std::move(request), kAbandonTimeout);
}

}  // namespace handoff::host
