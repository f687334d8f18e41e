#include "tools/guest/guest_service.h"

#include "host/hypervisor/workload/workload_spec.h"
#include "protocol/limits.h"

namespace handoff::guest {
namespace {

using wire::GuestRequest;
using wire::GuestResponse;

constexpr size_t kMaxGuestCount = 16384;

Result<> validate_disks(const wire::CreateGuestRequest& request) {
  if (request.disks().empty() || request.disks_size() > wire::kMaxDisksPerGroup) {
    return make_error(ErrorCode::kInvalidArgument, "a guest needs 1 to {} disks: disk_count={}",
                      wire::kMaxDisksPerGroup, request.disks_size());
  }
  for (const wire::GuestDisk& disk : request.disks()) {
    if (disk.size() == 0 || disk.size() % kSectorSize != 0) {
      return make_error(ErrorCode::kInvalidArgument, "disk {} has size={}, not a positive multiple of {}",
                        disk.name(), disk.size(), kSectorSize);
    }
  }
  return {};
}

Task<Result<>> save_guest_state(Guest& guest, const GuestRequest& /*request*/, GuestResponse& response) {
  CO_ASSIGN_OR_RETURN(*response.mutable_state(), co_await guest.save_state());
  co_return {};
}

Task<Result<>> stop_guest(Guest& guest, const GuestRequest& request, GuestResponse& response) {
  CO_ASSIGN_OR_RETURN(const Duration stall, guest.stop());
  response.set_stall_ns(stall.count());
  if (!guest.can_save_state_at_once()) {
    co_return {};
  }
  co_return co_await save_guest_state(guest, request, response);
}

Task<Result<>> load_guest_state(Guest& guest, const GuestRequest& request, GuestResponse& /*response*/) {
  return guest.load_state(request.state());
}

Task<Result<>> wait_for_memory_copy(Guest& guest, const GuestRequest& request, GuestResponse& response) {
  CO_ASSIGN_OR_RETURN(*response.mutable_memory(),
                      co_await guest.wait_for_memory_copy(Duration(request.downtime_limit_ns()),
                                                          request.throttle_percentage()));
  co_return {};
}

Task<Result<>> resume_guest(Guest& guest, const GuestRequest& /*request*/, GuestResponse& /*response*/) {
  return guest.resume();
}

Task<Result<>> wait_for_guest_exit(Guest& guest, const GuestRequest& /*request*/, GuestResponse& response) {
  response.set_text(co_await guest.wait_for_exit());
  co_return {};
}

Task<Result<>> get_guest_status(Guest& guest, const GuestRequest& /*request*/, GuestResponse& response) {
  response.set_text(guest.format_status());
  co_return {};
}

}  // namespace

// Every guest has a WaitForGuestExit request in progress, besides its other requests.
GuestService::GuestService(GuestEnvironment environment)
    : environment_(std::move(environment)),
      server_runtime_(environment_.runtime),
      server_(server_runtime_, {.max_in_flight_request_count = 3 * kMaxGuestCount}) {
  server_.register_handler(wire::kCreateGuest, [this](rpc::Call<wire::CreateGuestRequest> call) {
    return create_guest(std::move(call.message));
  });
  register_guest_handler(wire::kStopGuest, stop_guest);
  register_guest_handler(wire::kSaveGuestState, save_guest_state);
  register_guest_handler(wire::kLoadGuestState, load_guest_state);
  register_guest_handler(wire::kResumeGuest, resume_guest);
  register_guest_handler(wire::kWaitForGuestExit, wait_for_guest_exit);
  register_guest_handler(wire::kGetGuestStatus, get_guest_status);
  register_channel_handler(wire::kListenForMemory, &Guest::listen_for_memory);
  register_channel_handler(wire::kStartMemoryCopy, &Guest::start_memory_copy);
  register_guest_handler(wire::kWaitForMemoryCopy, wait_for_memory_copy);
  register_guest_handler(wire::kDestroyGuest,
                         [this](Guest& guest, const GuestRequest& request, GuestResponse&) -> Task<Result<>> {
                           guest.terminate("the VM was destroyed");
                           guests_.erase(request.guest_id());
                           co_return {};
                         });
}

Result<> GuestService::listen(const std::string& address) {
  if (!address.starts_with("unix:")) {
    return make_error(ErrorCode::kInvalidArgument, "the guest service needs a Unix socket: address={}",
                      address);
  }
  RETURN_IF_ERROR(server_.listen(address));
  address_ = address;
  return {};
}

void GuestService::register_guest_handler(const wire::GuestMethod& method, GuestHandler handler) {
  server_.register_handler(method, [this, handler](rpc::Call<GuestRequest> call) -> Task<Result<Reply>> {
    const auto entry = guests_.find(call.message.guest_id());
    if (entry == guests_.end()) {
      co_return make_error(ErrorCode::kNotFound, "unknown guest: guest_id={}", call.message.guest_id());
    }
    const std::shared_ptr<Guest> guest = entry->second;
    Reply reply;
    CO_RETURN_IF_ERROR(co_await handler(*guest, call.message, reply.message));
    co_return std::move(reply);
  });
}

void GuestService::register_channel_handler(const wire::GuestMethod& method, ChannelHandler handler) {
  register_guest_handler(
      method,
      [this, handler](Guest& guest, const GuestRequest& request, GuestResponse& response) -> Task<Result<>> {
        response.set_text(fmt::format("{}.{:x}", address_, ++memory_socket_count_));
        co_return (guest.*handler)(response.text(), request.channel_count());
      });
}

// A guest that fails to start stays until DestroyGuest, which the driver always sends.
Task<Result<GuestService::Reply>> GuestService::create_guest(wire::CreateGuestRequest request) {
  CO_ASSIGN_OR_RETURN(*request.mutable_spec(), workload::resolve_spec(request.spec()));
  CO_RETURN_IF_ERROR(validate_disks(request));
  if (guests_.size() >= kMaxGuestCount) {
    co_return make_error(ErrorCode::kLimitExceeded, "too many guests on one shard: guest_count={}",
                         guests_.size());
  }
  const auto guest = std::make_shared<Guest>(environment_, request);
  if (!guests_.emplace(request.guest_id(), guest).second) {
    co_return make_error(ErrorCode::kAlreadyExists, "duplicate guest: guest_id={}", request.guest_id());
  }
  CO_RETURN_IF_ERROR(co_await guest->start());
  co_return Reply();
}

}  // namespace handoff::guest
