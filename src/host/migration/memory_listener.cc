#include "host/migration/memory_listener.h"

#include <cstring>

#include "base/io/stream_reader.h"
#include "base/rpc/frame.h"
#include "host/migration/memory_channel.h"

namespace handoff::migration {
namespace {

// An RPC client sends at least as much before it waits for an answer.
static_assert(sizeof(ChannelHeader) <= rpc::kFrameHeaderSize);

Failure make_diverted_error() {
  return make_error(ErrorCode::kUnavailable, "the connection is a memory channel");
}

class InspectedStream final : public Stream {
 public:
  InspectedStream(std::unique_ptr<Stream> stream, ChannelHandler handle_channel)
      : stream_(std::move(stream)), handle_channel_(std::move(handle_channel)) {}

  Task<Result<size_t>> read_some(Buffer destination) override {
    return stream_ && unread_prefix_.empty() ? stream_->read_some(std::move(destination))
                                             : read_prefix(std::move(destination));
  }

  Task<Result<>> write_all(BufferList buffers) override {
    return stream_ ? stream_->write_all(std::move(buffers))
                   : []() -> Task<Result<>> { co_return make_diverted_error(); }();
  }

  void close() override {
    if (stream_) {
      stream_->close();
    }
  }

  bool is_peer_closed() const override { return !stream_ || stream_->is_peer_closed(); }
  std::optional<PeerIdentity> get_peer_identity() const override {
    return stream_ ? stream_->get_peer_identity() : std::nullopt;
  }

 private:
  Task<Result<size_t>> read_prefix(Buffer destination) {
    if (handle_channel_) {
      CO_RETURN_IF_ERROR(co_await inspect_connection(std::exchange(handle_channel_, nullptr)));
    }
    if (!stream_) {
      co_return make_diverted_error();
    }
    const size_t size = std::min(destination.size(), unread_prefix_.size());
    std::memcpy(destination.data(), unread_prefix_.data(), size);
    unread_prefix_ = unread_prefix_.slice(size, unread_prefix_.size() - size);
    co_return size;
  }

  Task<Result<>> inspect_connection(ChannelHandler handle_channel) {
    CO_RETURN_IF_ERROR(co_await fill_buffer(*stream_, unread_prefix_));
    ChannelHeader header{};
    std::memcpy(&header, unread_prefix_.data(), sizeof(header));
    if (header.magic != kChannelMagic) {
      co_return {};
    }
    if (header.version != kChannelVersion) {
      co_return make_error(ErrorCode::kProtocolError,
                           "unsupported memory channel: version={} supported_version={}",
                           header.version.value(), kChannelVersion);
    }
    if (const auto peer = stream_->get_peer_identity(); peer && peer->role != Role::kHost) {
      co_return make_error(ErrorCode::kPermissionDenied, "only a host may open a memory channel");
    }
    wire::HandoffId id;
    id.set_migration_id(header.migration_id);
    id.set_group_id(header.group_id);
    id.set_destination_token(header.destination_token);
    co_return handle_channel(id, std::move(stream_));
  }

  // Null once handle_channel has it.
  std::unique_ptr<Stream> stream_;
  // Null after the inspection.
  ChannelHandler handle_channel_;
  Buffer unread_prefix_ = Buffer::allocate(sizeof(ChannelHeader));
};

class InspectingListener final : public Listener {
 public:
  InspectingListener(std::unique_ptr<Listener> listener, ChannelHandler handle_channel)
      : listener_(std::move(listener)), handle_channel_(std::move(handle_channel)) {}

  Task<Result<std::unique_ptr<Stream>>> accept() override {
    CO_ASSIGN_OR_RETURN(auto stream, co_await listener_->accept());
    co_return std::make_unique<InspectedStream>(std::move(stream), handle_channel_);
  }
  std::string get_address() const override { return listener_->get_address(); }

 private:
  std::unique_ptr<Listener> listener_;
  ChannelHandler handle_channel_;
};

}  // namespace

std::unique_ptr<Listener> create_memory_listener(std::unique_ptr<Listener> listener,
                                                 ChannelHandler handle_channel) {
  return std::make_unique<InspectingListener>(std::move(listener), std::move(handle_channel));
}

}  // namespace handoff::migration
