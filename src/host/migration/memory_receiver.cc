#include "host/migration/memory_receiver.h"

#include <cstring>

#include "base/common/log.h"
#include "base/io/link_wait.h"
#include "base/io/race.h"

namespace handoff::migration {
namespace {

// Separates the chunks of a channel from their headers, wherever its reads end.
class ChunkParser {
 public:
  BufferList extract_payload(Buffer input) {
    BufferList payload;
    while (!input.empty()) {
      const size_t size =
          std::min(input.size(), payload_size_ > 0 ? payload_size_ : sizeof(header_) - header_size_);
      if (payload_size_ > 0) {
        payload.push_back(input.slice(0, size));
        payload_size_ -= size;
      } else {
        std::memcpy(reinterpret_cast<std::byte*>(&header_) + header_size_, input.data(), size);
        header_size_ = (header_size_ + size) % sizeof(header_);
        payload_size_ = header_size_ == 0 ? header_.size.value() : 0;
      }
      input = input.slice(size, input.size() - size);
    }
    return payload;
  }

  bool is_final_pass() const { return header_.is_final_pass != 0; }

 private:
  ChunkHeader header_{};
  // The received bytes of an incomplete header, and the missing bytes of the current chunk.
  size_t header_size_ = 0;
  size_t payload_size_ = 0;
};

// Runs on one transfer thread.
class ChannelReceiver {
 public:
  ChannelReceiver(Stream& peer, Stream& hypervisor, LinkPriority& priority)
      : peer_(peer), hypervisor_(hypervisor), priority_(priority) {}

  // Returns only with an error, which may be the end of the channel. The hypervisor detects a truncation.
  Task<Result<>> run() { return race_tasks(relay_chunks(), send_acknowledgements()); }

 private:
  // Never waits for a claim, because the next chunk may be of the final pass that has it.
  Task<Result<>> relay_chunks() {
    ChunkParser parser;
    while (true) {
      const Buffer buffer = Buffer::allocate(kMaxChunkSize);
      CO_ASSIGN_OR_RETURN(const size_t size, co_await peer_.read_some(buffer));
      BufferList payload = parser.extract_payload(buffer.slice(0, size));
      if (parser.is_final_pass() && !final_pass_) {
        final_pass_ = priority_.claim_for_final_pass(get_time());
      }
      const size_t payload_size = get_total_size(payload);
      CO_RETURN_IF_ERROR(co_await hypervisor_.write_all(std::move(payload)));
      relayed_bytes_ += payload_size;
      relayed_.notify_all();
    }
  }

  Task<Result<>> send_acknowledgements() {
    for (uint64_t acknowledged_bytes = 0;;) {
      while (acknowledged_bytes == relayed_bytes_) {
        co_await relayed_.wait();
      }
      // A source without acknowledgements stops within a round trip.
      while (!final_pass_ && priority_.has_final_pass(get_time())) {
        co_await sleep_for(kLinkPollInterval);
      }
      acknowledged_bytes = relayed_bytes_;
      CO_RETURN_IF_ERROR(
          co_await peer_.write_all(BufferList(1, encode_fields(Acknowledgement(acknowledged_bytes)))));
    }
  }

  Stream& peer_;
  Stream& hypervisor_;
  LinkPriority& priority_;
  LinkPriority::Claim final_pass_;
  uint64_t relayed_bytes_ = 0;
  Condition relayed_;
};

Task<> relay_channel(std::unique_ptr<Stream> peer, std::unique_ptr<Stream> hypervisor,
                     std::shared_ptr<LinkPriority> priority) {
  ChannelReceiver receiver(*peer, *hypervisor, *priority);
  const Result<> result = co_await receiver.run();
  log_debug("incoming memory channel ended: cause={}", result.error().message);
  hypervisor->close();
  peer->close();
}

}  // namespace

MemoryReceiver::~MemoryReceiver() {
  if (tunnel_) {
    tunnel_->close();
  }
}

Task<Result<>> MemoryReceiver::set_listener(hypervisor::MemoryListener listener, uint32_t max_channel_count) {
  if (max_channel_count == 0 && !listener.address.empty()) {
    CO_ASSIGN_OR_RETURN(auto stream, co_await environment_.network.connect(listener.address));
    tunnel_ = std::make_shared<MemoryTunnel>(std::move(stream));
    co_return {};
  }
  hypervisor_address_ = std::move(listener.address);
  missing_channel_count_ = listener.channel_count;
  co_return {};
}

Result<> MemoryReceiver::add_channel(std::unique_ptr<Stream> stream) {
  if (missing_channel_count_ == 0) {
    return make_error(ErrorCode::kFailedPrecondition, "the handoff expects no further memory channel");
  }
  --missing_channel_count_;
  connections_.spawn(start_relay(std::move(stream)));
  return {};
}

Result<std::shared_ptr<MemoryTunnel>> MemoryReceiver::get_tunnel() const {
  if (!tunnel_) {
    return make_error(ErrorCode::kFailedPrecondition, "the handoff accepts no guest memory in requests");
  }
  return tunnel_;
}

Task<> MemoryReceiver::start_relay(std::unique_ptr<Stream> stream) {
  Result<std::unique_ptr<Stream>> hypervisor = co_await environment_.network.connect(hypervisor_address_);
  if (!hypervisor) {
    log_warning("the incoming VM refused a memory channel: error={}", hypervisor.error().message);
    co_return;
  }
  relays_.push_back(start_channel_relay(environment_, std::move(stream), std::move(*hypervisor)));
}

TaskRunner::Handle start_channel_relay(const MemoryEnvironment& environment, std::unique_ptr<Stream> channel,
                                       std::unique_ptr<Stream> output) {
  return environment.transfer_runner.start_task(
      relay_channel(std::move(channel), std::move(output), environment.link_priority.shared_from_this()));
}

}  // namespace handoff::migration
