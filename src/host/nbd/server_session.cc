#include "host/nbd/server_session.h"

#include <algorithm>

#include "base/common/log.h"

namespace handoff::nbd {
namespace {

// With more unsent reply bytes than this, a request stays in flight until its reply has been sent.
constexpr size_t kMaxUncountedReplyBytes = 128 * kKiB;
constexpr size_t kMaxDescriptorCount = 8192;

// Returns nullopt for an unsupported command. The specification permits FUA on every command.
std::optional<uint16_t> get_permitted_flags(uint16_t command, const NegotiatedOptions& negotiated) {
  switch (command) {
    case kCommandRead:
      return negotiated.has_structured_replies ? kFlagFua | kFlagDontFragment : kFlagFua;
    case kCommandWrite:
    case kCommandFlush:
    case kCommandTrim:
      return kFlagFua;
    case kCommandWriteZeroes:
      return kFlagFua | kFlagNoHole;
    case kCommandBlockStatus:
      return negotiated.has_allocation_context ? std::optional<uint16_t>(kFlagFua | kFlagRequestOne)
                                               : std::nullopt;
    default:
      return std::nullopt;
  }
}

ErrorNumber get_error_number(ErrorCode code) {
  switch (code) {
    case ErrorCode::kNoSpace:
      return kEnospc;
    case ErrorCode::kNotOwner:
    case ErrorCode::kPermissionDenied:
      return kEperm;
    default:
      return kEio;
  }
}

RequestKind get_request_kind(const RequestHeader& request) {
  return request.command == kCommandRead || request.command == kCommandBlockStatus ? RequestKind::kRead
                                                                                   : RequestKind::kWrite;
}

size_t get_max_descriptor_count(const RequestHeader& request) {
  return (request.flags & kFlagRequestOne) != 0
             ? 1
             : std::min<size_t>(request.length / kSectorSize, kMaxDescriptorCount);
}

// Of the payload, or of the largest possible reply.
uint64_t get_transfer_size(const RequestHeader& request) {
  if (request.command == kCommandBlockStatus) {
    return get_max_descriptor_count(request) * sizeof(BlockDescriptor);
  }
  return request.command == kCommandRead || request.command == kCommandWrite ? request.length.value() : 0;
}

std::string describe_invalid_request(const RequestHeader& request) {
  return fmt::format("invalid request: magic={:#x} command={} flags={:#x} offset={} length={}",
                     request.magic.value(), request.command.value(), request.flags.value(),
                     request.offset.value(), request.length.value());
}

// Merges adjacent extents that have the same allocation state.
std::vector<BlockDescriptor> build_descriptors(const std::vector<Extent>& extents, size_t max_count) {
  std::vector<BlockDescriptor> descriptors;
  for (const Extent& extent : extents) {
    const uint32_t flags = extent.kind == ExtentKind::kData ? 0 : kStateHole | kStateZero;
    if (!descriptors.empty() && descriptors.back().flags == flags) {
      descriptors.back().length += extent.range.length;
    } else if (descriptors.size() < max_count) {
      descriptors.push_back({extent.range.length, flags});
    } else {
      break;
    }
  }
  return descriptors;
}

}  // namespace

ServerSession::ServerSession(Channel& channel, BlockDevice& device, SessionGroup& group,
                             NegotiatedOptions negotiated, const ServerOptions& options)
    : channel_(channel),
      device_(device),
      group_(group),
      negotiated_(std::move(negotiated)),
      options_(options) {
  group_.sessions.push_back(this);
}

ServerSession::~ServerSession() {
  group_.sessions.remove(this);
  group_.capacity_waiters.remove(this);
  release_bytes(in_flight_bytes_);
}

Task<Result<>> ServerSession::serve_requests() {
  std::vector<RequestHeader> deferred_reads;
  CO_RETURN_IF_ERROR(co_await receive_requests(deferred_reads));
  has_received_disconnect_ = true;
  group_.changed.notify_all();
  for (const RequestHeader& request : deferred_reads) {
    co_await wait_for_capacity(get_transfer_size(request));
    if (has_output_failed_) {
      break;
    }
    reserve_bytes(get_transfer_size(request));
    start_request(request, {});
  }
  while (!reads_.requests.empty() || !writes_.requests.empty()) {
    co_await group_.changed.wait();
  }
  co_return co_await channel_.writer.flush();
}

// Once the input is closed, no limit delays its end, which decides whether the writes complete or are
// cancelled. The reads that it contains are added to deferred_reads.
Task<Result<>> ServerSession::receive_requests(std::vector<RequestHeader>& deferred_reads) {
  // A connection that was closed before a request was sent is detected by any check after its receipt.
  bool has_unchecked_input = true;
  for (bool is_first_request = true;; is_first_request = false) {
    std::optional<Buffer> header = channel_.reader.try_read_exact(sizeof(RequestHeader));
    if (!header) {
      CO_ASSIGN_OR_RETURN(header, co_await channel_.reader.read_exact(sizeof(RequestHeader)));
      has_unchecked_input = true;
    }
    const auto request = Decoder(*header).decode_field<RequestHeader>();
    has_received_request_ = true;
    const bool has_payload = request.command == kCommandWrite;
    const bool is_read = get_request_kind(request) == RequestKind::kRead;
    if (request.magic != kRequestMagic || (has_payload && request.length > kMaxPayloadSize)) {
      co_return Failure(Error{ErrorCode::kProtocolError, describe_invalid_request(request)});
    }
    if (request.command == kCommandDisconnect) {
      co_return {};
    }
    if ((!is_read || is_first_request) && std::exchange(has_unchecked_input, false)) {
      while (is_behind_closed_session()) {
        co_await group_.changed.wait();
      }
    }
    const uint64_t request_bytes = get_transfer_size(request);
    if (!has_connection_capacity() || !has_export_capacity(request_bytes)) {
      co_await wait_for_capacity(request_bytes);
    }
    if (is_read && is_input_closed_) {
      deferred_reads.push_back(request);
      continue;
    }
    reserve_bytes(request_bytes);
    std::optional<Buffer> payload = has_payload ? channel_.reader.try_read_exact(request.length) : Buffer();
    if (!payload) {
      CO_ASSIGN_OR_RETURN(payload, co_await receive_payload(request.length));
      has_unchecked_input = true;
    }
    start_request(request, std::move(*payload));
  }
}

Task<Result<Buffer>> ServerSession::receive_payload(size_t size) {
  payload_wait_start_time_ = get_time();
  Result<Buffer> payload = co_await channel_.reader.read_exact(size);
  payload_wait_start_time_ = kNoDeadline;
  co_return std::move(payload);
}

// A session that waits does not read, so only the socket's state shows that its client is gone.
bool ServerSession::check_input_closed() {
  if (!is_input_closed_ && channel_.stream->is_peer_closed()) {
    is_input_closed_ = true;
    group_.changed.notify_all();
  }
  return is_input_closed_;
}

bool ServerSession::has_pending_writes() const {
  return !has_received_disconnect_ || !std::ranges::all_of(writes_.requests, &Request::is_answered);
}

// A request that was sent after another connection's close belongs to a connection that is open or has closed
// later. The closes have one order, so no two sessions wait for each other.
bool ServerSession::is_behind_closed_session() {
  bool is_behind = false;
  for (ServerSession* other : group_.sessions) {
    if (other != this && other->has_pending_writes() && other->check_input_closed()) {
      const uint64_t other_index = other->channel_.stream->get_close_index().value_or(UINT64_MAX);
      is_behind |= other_index < channel_.stream->get_close_index().value_or(UINT64_MAX);
    }
  }
  return is_behind;
}

bool ServerSession::has_connection_capacity() const {
  return reads_.requests.size() + writes_.requests.size() < options_.max_in_flight_requests;
}

bool ServerSession::has_export_capacity(uint64_t request_bytes) const {
  // Another client whose requests wait must not keep the hypervisor's from being read and interrupted.
  if (is_hypervisor()) {
    return in_flight_bytes_ == 0 || in_flight_bytes_ + request_bytes <= options_.max_in_flight_bytes;
  }
  const bool is_next = group_.capacity_waiters.empty() || group_.capacity_waiters.front() == this;
  return request_bytes == 0 ||
         (is_next && (group_.in_flight_bytes == 0 ||
                      group_.in_flight_bytes + request_bytes <= options_.max_in_flight_bytes));
}

// Also returns if the input is closed and has not been read to its end, or if no reply can be sent.
Task<> ServerSession::wait_for_capacity(uint64_t request_bytes) {
  const auto should_wait = [this] {
    return has_received_disconnect_ ? !has_output_failed_ : !check_input_closed();
  };
  while (!has_connection_capacity() && should_wait()) {
    co_await group_.changed.wait();
  }
  group_.capacity_waiters.push_back(this);
  while (!has_export_capacity(request_bytes) && should_wait()) {
    close_stalled_sessions();
    co_await group_.changed.wait_until(get_time() + options_.stall_timeout / 8);
  }
  group_.capacity_waiters.remove(this);
  group_.changed.notify_all();
}

// Recovers the capacity that the other connections hold without using it.
void ServerSession::close_stalled_sessions() {
  if (group_.capacity_waiters.front() != this) {
    return;
  }
  for (ServerSession* other : group_.sessions) {
    if (other->in_flight_bytes_ == 0) {
      continue;
    }
    if (other != this) {
      other->check_input_closed();
    }
    const bool is_needed_by_another = other != this || group_.capacity_waiters.size() > 1;
    if (is_needed_by_another && std::min(other->payload_wait_start_time_, other->reply_wait_start_time_) <=
                                    get_time() - options_.stall_timeout) {
      log_warning("closing a stalled NBD connection: export={} in_flight_bytes={}", negotiated_.export_name,
                  other->in_flight_bytes_);
      other->channel_.stream->close();
      other->is_input_closed_ = true;
      other->payload_wait_start_time_ = other->reply_wait_start_time_ = kNoDeadline;
      group_.changed.notify_all();
    }
  }
}

void ServerSession::reserve_bytes(uint64_t byte_count) {
  in_flight_bytes_ += byte_count;
  group_.in_flight_bytes += byte_count;
}

void ServerSession::release_bytes(uint64_t byte_count) {
  in_flight_bytes_ -= byte_count;
  group_.in_flight_bytes -= byte_count;
  group_.changed.notify_all();
}

void ServerSession::start_request(const RequestHeader& request, Buffer payload) {
  RequestSet& set = get_request_set(get_request_kind(request));
  set.tasks.spawn(
      execute_request(set, set.requests.insert(set.requests.end(), {request}), std::move(payload)));
}

void ServerSession::fail_requests(RequestKind kind, const Error& error) {
  RequestSet& set = get_request_set(kind);
  set.tasks.cancel_all();
  reply_wait_start_time_ = kNoDeadline;
  for (const Request& request : std::exchange(set.requests, {})) {
    if (!request.is_answered) {
      send_error(request.header, error);
    }
    release_bytes(get_transfer_size(request.header));
  }
}

ErrorNumber ServerSession::validate_request(const RequestHeader& request) const {
  const std::optional<uint16_t> permitted_flags = get_permitted_flags(request.command, negotiated_);
  if (!permitted_flags || (request.flags & ~*permitted_flags) != 0) {
    return kEinval;
  }
  if (request.command == kCommandFlush) {
    return request.offset == 0 && request.length == 0 ? kNoError : kEinval;
  }
  if (request.length == 0 || request.offset % kSectorSize != 0 || request.length % kSectorSize != 0 ||
      get_transfer_size(request) > kMaxPayloadSize) {
    return kEinval;
  }
  if (request.offset > negotiated_.export_size || request.length > negotiated_.export_size - request.offset) {
    return request.command == kCommandWrite || request.command == kCommandWriteZeroes ? kEnospc : kEinval;
  }
  return kNoError;
}

Task<> ServerSession::execute_request(RequestSet& set, std::list<Request>::iterator position,
                                      Buffer payload) {
  const RequestHeader& request = position->header;
  const ByteRange range{request.offset, request.length};
  const bool force_unit_access = (request.flags & kFlagFua) != 0;
  const std::shared_ptr<BlockDevice> hypervisor_device = is_hypervisor() ? group_.hypervisor_device : nullptr;
  BlockDevice& device = hypervisor_device ? *hypervisor_device : device_;
  if (const ErrorNumber error_number = validate_request(request); error_number != kNoError) {
    send_error(request, error_number, describe_invalid_request(request));
  } else if (request.command == kCommandRead) {
    send_reply(request, co_await device.read(range));
  } else if (request.command == kCommandWrite) {
    send_reply(request, co_await device.write(range.offset, std::move(payload), force_unit_access));
  } else if (request.command == kCommandFlush) {
    send_reply(request, co_await device.flush());
  } else if (request.command == kCommandBlockStatus) {
    const StatusScope scope =
        (request.flags & kFlagRequestOne) != 0 ? StatusScope::kFirstExtent : StatusScope::kAllExtents;
    send_reply(request, co_await device.get_block_status(range, scope));
  } else {
    send_reply(request, co_await device.write_zeroes(range, force_unit_access));
  }
  position->is_answered = true;
  if (channel_.writer.get_queued_bytes() > kMaxUncountedReplyBytes) {
    group_.changed.notify_all();
    reply_wait_start_time_ = std::min(reply_wait_start_time_, get_time());
    has_output_failed_ = !co_await channel_.writer.flush();
    reply_wait_start_time_ =
        channel_.writer.get_queued_bytes() > kMaxUncountedReplyBytes ? get_time() : kNoDeadline;
  }
  release_bytes(get_transfer_size(request));
  set.requests.erase(position);
}

void ServerSession::send_reply(const RequestHeader& request, const Result<>& result) {
  if (result) {
    channel_.writer.enqueue(encode_fields(SimpleReply{.cookie = request.cookie}));
  } else {
    send_error(request, result.error());
  }
}

void ServerSession::send_reply(const RequestHeader& request, Result<BufferList> data) {
  if (!data) {
    send_error(request, data.error());
    return;
  }
  HANDOFF_CHECK(get_total_size(*data) == request.length, "read_size={} length={}", get_total_size(*data),
                request.length.value());
  if (negotiated_.has_structured_replies) {
    channel_.writer.enqueue(encode_fields(ChunkHeader{.type = kChunkOffsetData, .cookie = request.cookie},
                                          BigEndian32(sizeof(request.offset) + request.length),
                                          request.offset));
  } else {
    channel_.writer.enqueue(encode_fields(SimpleReply{.cookie = request.cookie}));
  }
  channel_.writer.enqueue(std::move(*data));
}

void ServerSession::send_reply(const RequestHeader& request, const Result<std::vector<Extent>>& extents) {
  if (!extents) {
    send_error(request, extents.error());
    return;
  }
  const auto descriptors = build_descriptors(*extents, get_max_descriptor_count(request));
  const auto descriptor_bytes = std::as_bytes(std::span(descriptors));
  const BigEndian32 context_id = kAllocationContextId;
  channel_.writer.enqueue(encode_fields(ChunkHeader{.type = kChunkBlockStatus, .cookie = request.cookie},
                                        BigEndian32(sizeof(context_id) + descriptor_bytes.size()),
                                        context_id));
  channel_.writer.enqueue(Buffer::copy_from(descriptor_bytes));
}

void ServerSession::send_error(const RequestHeader& request, const Error& error) {
  send_error(request, get_error_number(error.code), error.message);
}

void ServerSession::send_error(const RequestHeader& request, ErrorNumber error_number,
                               std::string_view message) {
  if (!negotiated_.has_structured_replies) {
    channel_.writer.enqueue(encode_fields(SimpleReply{.error = error_number, .cookie = request.cookie}));
    return;
  }
  // QEMU disconnects if an error chunk exceeds 1,000 bytes.
  constexpr size_t kMaxMessageSize = 512;
  Buffer encoded_message = encode_string<BigEndian16>(message.substr(0, kMaxMessageSize));
  const BigEndian32 error = error_number;
  channel_.writer.enqueue(encode_fields(ChunkHeader{.type = kChunkError, .cookie = request.cookie},
                                        BigEndian32(sizeof(error) + encoded_message.size()), error));
  channel_.writer.enqueue(std::move(encoded_message));
}

}  // namespace handoff::nbd
