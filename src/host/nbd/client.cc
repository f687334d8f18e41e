#include "host/nbd/client.h"

#include <algorithm>
#include <map>

#include "base/common/scope_exit.h"
#include "base/io/combinators.h"
#include "host/nbd/client_handshake.h"
#include "host/nbd/protocol.h"
#include "host/nbd/uri.h"

namespace handoff::nbd {
namespace {

constexpr size_t kMaxQueuedRequestBytes = 8 * kMiB;
// For commands without data; the length field has 32 bits.
constexpr uint64_t kMaxRangeLength = 2 * kGiB;

Failure make_reply_error(uint32_t error_number, std::string_view message) {
  ErrorCode code = ErrorCode::kIoError;
  if (error_number == kEperm) {
    code = ErrorCode::kPermissionDenied;
  } else if (error_number == kEnospc) {
    code = ErrorCode::kNoSpace;
  } else if (error_number == kEinval) {
    code = ErrorCode::kInvalidArgument;
  }
  return make_error(code, "NBD request failed: error_number={} message={:?}", error_number, message);
}

Result<> check_payload_size(uint64_t length) {
  if (length > kMaxPayloadSize) {
    return make_error(ErrorCode::kInvalidArgument, "NBD request is too large: length={} max_length={}",
                      length, kMaxPayloadSize);
  }
  return {};
}

Result<std::vector<Extent>> decode_extents(const Buffer& payload, ByteRange range) {
  Decoder decoder(payload);
  decoder.decode_field<BigEndian32>();  // The ID of the only negotiated context.
  std::vector<Extent> extents;
  uint64_t offset = range.offset;
  do {
    const auto descriptor = decoder.decode_field<BlockDescriptor>();
    if (descriptor.length == 0) {
      return make_error(ErrorCode::kProtocolError, "empty NBD block descriptor: offset={}", offset);
    }
    const uint64_t length = std::min<uint64_t>(descriptor.length, range.end() - offset);
    extents.push_back(
        {{offset, length}, (descriptor.flags & kStateZero) != 0 ? ExtentKind::kZero : ExtentKind::kData});
    offset += length;
  } while (decoder.has_remaining_bytes() && offset < range.end());
  return extents;
}

class Client final : public BlockDevice {
 public:
  Client(std::unique_ptr<Channel> channel, uint64_t size) : channel_(std::move(channel)), size_(size) {
    scope_.spawn(receive_replies());
  }

  uint64_t get_size() const override { return size_; }

  Task<Result<BufferList>> read(ByteRange range) override {
    CO_RETURN_IF_ERROR(check_payload_size(range.length));
    CO_ASSIGN_OR_RETURN(const Buffer reply, co_await send_request(kCommandRead, kFlagDontFragment, range));
    const uint64_t reply_offset = Decoder(reply).decode_field<BigEndian64>();
    if (reply.size() != sizeof(BigEndian64) + range.length || reply_offset != range.offset) {
      co_return make_error(ErrorCode::kProtocolError,
                           "NBD read reply does not match: offset={} length={} reply_offset={} reply_size={}",
                           range.offset, range.length, reply_offset, reply.size());
    }
    co_return BufferList{reply.slice(sizeof(BigEndian64), range.length)};
  }

  Task<Result<>> write(uint64_t offset, Buffer data, bool force_unit_access) override {
    const ByteRange range{offset, data.size()};
    CO_RETURN_IF_ERROR(check_payload_size(range.length));
    CO_RETURN_IF_ERROR(
        co_await send_request(kCommandWrite, force_unit_access ? kFlagFua : 0, range, std::move(data)));
    co_return {};
  }

  Task<Result<>> write_zeroes(ByteRange range, bool force_unit_access) override {
    for (uint64_t offset = range.offset; offset < range.end(); offset += kMaxRangeLength) {
      const ByteRange part{offset, std::min(kMaxRangeLength, range.end() - offset)};
      CO_RETURN_IF_ERROR(co_await send_request(kCommandWriteZeroes, force_unit_access ? kFlagFua : 0, part));
    }
    co_return {};
  }

  Task<Result<>> flush() override {
    CO_RETURN_IF_ERROR(co_await send_request(kCommandFlush, 0, {}));
    co_return {};
  }

  Task<Result<std::vector<Extent>>> get_block_status(ByteRange range, StatusScope scope) override {
    range.length = std::min(range.length, kMaxRangeLength);
    const uint16_t flags = scope == StatusScope::kFirstExtent ? kFlagRequestOne : 0;
    CO_ASSIGN_OR_RETURN(const Buffer reply, co_await send_request(kCommandBlockStatus, flags, range));
    co_return decode_extents(reply, range);
  }

 private:
  struct PendingRequest {
    Result<Buffer> reply;
    Waiter waiter;
  };

  // Returns the payload of the reply's data or block status chunk, if it has one.
  Task<Result<Buffer>> send_request(Command command, uint16_t flags, ByteRange range, Buffer payload = {}) {
    if (channel_->writer.get_queued_bytes() > kMaxQueuedRequestBytes) {
      CO_RETURN_IF_ERROR(co_await channel_->writer.wait_for_capacity(kMaxQueuedRequestBytes));
    }
    CO_RETURN_IF_ERROR(connection_status_);
    const uint64_t cookie = next_cookie_++;
    PendingRequest request;
    pending_requests_.emplace(cookie, &request);
    const ScopeExit unregister([&] { pending_requests_.erase(cookie); });
    channel_->writer.enqueue(encode_fields(RequestHeader{.flags = flags,
                                                         .command = command,
                                                         .cookie = cookie,
                                                         .offset = range.offset,
                                                         .length = range.length}));
    channel_->writer.enqueue(std::move(payload));
    co_await request.waiter;
    co_return std::move(request.reply);
  }

  Task<> receive_replies() {
    Result<> status;
    while (status) {
      status = co_await receive_reply();
    }
    connection_status_ =
        make_error(ErrorCode::kUnavailable, "NBD connection lost: {}", status.error().message);
    channel_->stream->close();
    for (const auto& [cookie, request] : std::exchange(pending_requests_, {})) {
      request->reply = Failure(connection_status_.error());
      request->waiter.wake();
    }
  }

  Task<Result<>> receive_reply() {
    CO_ASSIGN_OR_RETURN(const Buffer header, co_await channel_->reader.read_exact(sizeof(SimpleReply)));
    if (const auto reply = Decoder(header).decode_field<SimpleReply>(); reply.magic == kSimpleReplyMagic) {
      if (reply.error != kNoError) {
        store_reply(reply.cookie, make_reply_error(reply.error, ""));
      }
      complete_request(reply.cookie);
      co_return {};
    }
    const auto chunk = Decoder(header).decode_field<ChunkHeader>();
    CO_ASSIGN_OR_RETURN(const uint32_t length, co_await read_field<BigEndian32>(channel_->reader));
    if (chunk.magic != kChunkMagic || length > sizeof(BigEndian64) + kMaxPayloadSize) {
      co_return make_error(ErrorCode::kProtocolError, "invalid reply: magic={:#x} length={}",
                           chunk.magic.value(), length);
    }
    CO_ASSIGN_OR_RETURN(Buffer payload, co_await channel_->reader.read_exact(length));
    co_return handle_chunk(chunk, std::move(payload));
  }

  Result<> handle_chunk(const ChunkHeader& chunk, Buffer payload) {
    if ((chunk.type & kChunkErrorBit) != 0) {
      Decoder decoder(payload);
      const uint32_t error_number = decoder.decode_field<BigEndian32>();
      store_reply(chunk.cookie, make_reply_error(error_number, decoder.decode_string<BigEndian16>()));
    } else if (chunk.type == kChunkOffsetData || chunk.type == kChunkBlockStatus) {
      store_reply(chunk.cookie, std::move(payload));
    } else if (chunk.type != kChunkNone) {
      return make_error(ErrorCode::kProtocolError, "unexpected reply chunk: type={}", chunk.type.value());
    }
    if ((chunk.flags & kChunkFlagDone) != 0) {
      complete_request(chunk.cookie);
    }
    return {};
  }

  // The first error takes precedence. The cookie of a cancelled request is not in pending_requests_.
  void store_reply(uint64_t cookie, Result<Buffer> reply) {
    if (const auto entry = pending_requests_.find(cookie);
        entry != pending_requests_.end() && entry->second->reply) {
      entry->second->reply = std::move(reply);
    }
  }

  void complete_request(uint64_t cookie) {
    if (const auto entry = pending_requests_.extract(cookie)) {
      entry.mapped()->waiter.wake();
    }
  }

  std::unique_ptr<Channel> channel_;
  uint64_t size_;
  uint64_t next_cookie_ = 0;
  std::map<uint64_t, PendingRequest*> pending_requests_;
  Result<> connection_status_;
  TaskScope scope_;
};

}  // namespace

Task<Result<std::unique_ptr<BlockDevice>>> open_export(std::unique_ptr<Stream> stream,
                                                       std::string export_name, Duration handshake_timeout) {
  auto channel = std::make_unique<Channel>(std::move(stream));
  CO_ASSIGN_OR_RETURN(const uint64_t size,
                      co_await run_with_timeout(run_client_handshake(*channel, std::move(export_name)),
                                                handshake_timeout, "NBD handshake"));
  co_return std::make_unique<Client>(std::move(channel), size);
}

Task<Result<std::unique_ptr<BlockDevice>>> connect_to_uri(Network& network, std::string uri) {
  CO_ASSIGN_OR_RETURN(const Uri parsed, parse_uri(uri));
  CO_ASSIGN_OR_RETURN(auto stream, co_await network.connect("unix:" + parsed.socket_path));
  co_return co_await open_export(std::move(stream), parsed.export_name);
}

}  // namespace handoff::nbd
