#include "host/migration/memory_receiver.h"

#include "base/common/log.h"
#include "base/io/link_wait.h"
#include "base/io/race.h"
#include "host/migration/chunk_decoder.h"

namespace handoff::migration {
namespace {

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
    ChunkDecoder decoder([this](size_t size) { return hypervisor_.allocate_send_buffer(size); });
    for (Buffer input;;) {
      if (input.empty()) {
        input = hypervisor_.allocate_send_buffer(kMaxChunkSize);
        CO_ASSIGN_OR_RETURN(const size_t size, co_await peer_.read_for_relay(input));
        input = input.slice(0, size);
      }
      CO_ASSIGN_OR_RETURN(BufferList output, decoder.decode_chunks(input));
      const TimePoint start_time = get_time();
      if (decoder.is_final_pass() && !final_pass_) {
        final_pass_ = priority_.claim_for_final_pass(start_time);
      }
      const size_t output_size = get_total_size(output);
      CO_RETURN_IF_ERROR(co_await hypervisor_.write_all(std::move(output)));
      write_duration_ += get_time() - start_time;
      relayed_bytes_ += output_size;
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
      const Acknowledgement message{.offset = acknowledged_bytes,
                                    .write_duration_ns = write_duration_.count()};
      CO_RETURN_IF_ERROR(co_await peer_.write_all(BufferList(1, encode_fields(message))));
    }
  }

  Stream& peer_;
  Stream& hypervisor_;
  LinkPriority& priority_;
  LinkPriority::Claim final_pass_;
  uint64_t relayed_bytes_ = 0;
  Duration write_duration_{};
  Condition relayed_;
};

Task<> relay_channel(std::unique_ptr<Stream> peer, std::unique_ptr<Stream> hypervisor,
                     std::shared_ptr<LinkPriority> priority) {
  ChannelReceiver receiver(*peer, *hypervisor, *priority);
  const Result<> result = co_await receiver.run();
  if (is_transient(result.error())) {
    log_debug("incoming memory channel ended: cause={}", result.error().message);
  } else {
    log_warning("incoming memory channel failed: error={}", result.error().message);
  }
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
