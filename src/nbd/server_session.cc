#include "nbd/server_session.h"

#include <algorithm>

#include "common/log.h"

namespace handoff::nbd {
namespace {

// No request is admitted while more reply bytes than this are unsent.
constexpr size_t kMaxQueuedReplyBytes = 8 * kMiB;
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

uint64_t get_transfer_size(const RequestHeader& request) {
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

Task<Result<>> ServerSession::serve_requests() {
  while (true) {
    std::optional<Buffer> header = channel_.reader.try_read_exact(sizeof(RequestHeader));
    if (!header) {
      CO_ASSIGN_OR_RETURN(header, co_await channel_.reader.read_exact(sizeof(RequestHeader)));
    }
    const auto request = Decoder(*header).decode_field<RequestHeader>();
    const bool is_write = request.command == kCommandWrite;
    if (request.magic != kRequestMagic || (is_write && request.length > kMaxPayloadSize)) {
      co_return Failure(Error{ErrorCode::kProtocolError, describe_invalid_request(request)});
    }
    if (request.command == kCommandDisconnect) {
      break;
    }
    if (!has_capacity(get_transfer_size(request))) {
      CO_RETURN_IF_ERROR(co_await wait_for_capacity(get_transfer_size(request)));
    }
    Buffer payload;
    if (is_write) {
      CO_ASSIGN_OR_RETURN(payload, co_await channel_.reader.read_exact(request.length));
    }
    if (const ErrorNumber error_number = validate_request(request); error_number != kNoError) {
      send_error(request, error_number, describe_invalid_request(request));
      continue;
    }
    ++in_flight_count_;
    in_flight_bytes_ += get_transfer_size(request);
    requests_.spawn(execute_request(request, std::move(payload)));
  }
  while (in_flight_count_ > 0) {
    co_await request_completed_.wait();
  }
  co_return co_await channel_.writer.flush();
}

bool ServerSession::has_capacity(uint64_t request_bytes) const {
  const bool is_within_limits = in_flight_count_ < options_.max_in_flight_requests &&
                                in_flight_bytes_ + request_bytes <= options_.max_in_flight_bytes;
  return (is_within_limits || in_flight_count_ == 0) &&
         channel_.writer.get_queued_bytes() <= kMaxQueuedReplyBytes;
}

Task<Result<>> ServerSession::wait_for_capacity(uint64_t request_bytes) {
  while (true) {
    CO_RETURN_IF_ERROR(co_await channel_.writer.wait_for_capacity(kMaxQueuedReplyBytes));
    if (has_capacity(request_bytes)) {
      co_return {};
    }
    co_await request_completed_.wait();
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

Task<> ServerSession::execute_request(RequestHeader request, Buffer payload) {
  const ByteRange range{request.offset, request.length};
  const bool force_unit_access = (request.flags & kFlagFua) != 0;
  switch (request.command) {
    case kCommandRead:
      send_reply(request, co_await device_.read(range));
      break;
    case kCommandWrite:
      send_reply(request, co_await device_.write(range.offset, std::move(payload), force_unit_access));
      break;
    case kCommandFlush:
      send_reply(request, co_await device_.flush());
      break;
    case kCommandBlockStatus:
      send_reply(request, co_await device_.get_block_status(range));
      break;
    default:  // kCommandTrim or kCommandWriteZeroes.
      send_reply(request, co_await device_.write_zeroes(range, force_unit_access));
  }
  --in_flight_count_;
  in_flight_bytes_ -= get_transfer_size(request);
  request_completed_.notify_all();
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
  const auto descriptors =
      build_descriptors(*extents, (request.flags & kFlagRequestOne) != 0 ? 1 : kMaxDescriptorCount);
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
