#include "host/hook/hook_client.h"

#include "protocol/methods/external_migration_methods.h"

namespace handoff::host {
namespace {

constexpr Duration kRequestTimeout = 30s;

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

Task<Result<>> HookClient::attach_vm(std::string vm_name, std::string refusal) {
  wire::AttachVmRequest request;
  request.set_refusal(std::move(refusal));
  request.set_vm_name(std::move(vm_name));
  CO_RETURN_IF_ERROR(co_await client_.call(wire::kAttachVm, std::move(request), kRequestTimeout));
  co_return {};
}

Task<Result<>> HookClient::pin_vm(std::string vm_name) {
  wire::PinVmRequest request;
  request.set_vm_name(std::move(vm_name));
  CO_RETURN_IF_ERROR(co_await client_.call(wire::kPinVm, std::move(request), kRequestTimeout));
  co_return {};
}

}  // namespace handoff::host
