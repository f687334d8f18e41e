#include "host/migration/memory_sender.h"

#include <cstring>
#include <deque>

#include "base/common/units.h"
#include "base/flow/window.h"
#include "base/io/combinators.h"
#include "base/io/link_wait.h"
#include "base/io/race.h"
#include "base/io/stream_reader.h"
#include "host/migration/chunk_compressor.h"

namespace handoff::migration {
namespace {

constexpr Duration kStallTimeout = 5s;
// How soon a channel closes after another has failed.
constexpr Duration kWatchInterval = 50ms;
// A channel reads ahead by one chunk in each interval.
constexpr Duration kReadAheadInterval = 5ms;
constexpr size_t kMaxReadAheadSize = 16 * kMiB;

// Runs on one transfer thread.
class ChannelSender {
 public:
  ChannelSender(Stream& input, Stream& peer, MemoryLinkState& state, BandwidthLimiter& limiter,
                std::shared_ptr<CompressionBudget> compression_budget)
      : input_(input),
        peer_(peer),
        state_(state),
        limiter_(limiter),
        compressor_(std::move(compression_budget)) {}

  // Succeeds once `input` has ended and the destination has acknowledged all of it.
  Task<Result<>> run() {
    return race_tasks(race_tasks(send_chunks(), read_ahead()),
                      race_tasks(receive_acknowledgements(), watch_link()));
  }

 private:
  struct Chunk {
    uint64_t end_offset;
    size_t payload_size;
    // The final pass has none.
    std::optional<flow::Window::Permit> permit;
    // From Stream::write_by_reference.
    std::shared_ptr<BufferList> referenced_buffers;
  };

  // Appends to unsent_ unless the input has ended. Precondition: the caller holds input_lock_.
  Task<> read_chunk(size_t max_size) {
    const Buffer buffer = Buffer::allocate(max_size);
    if (const Result<size_t> size = co_await input_.read_some(buffer)) {
      unsent_.push_back(buffer.slice(0, *size));
      unsent_bytes_ += *size;
    }
  }

  // Returns nullopt at the end of the input.
  Task<std::optional<Buffer>> take_chunk() {
    if (unsent_.empty()) {
      const Semaphore::Permit lock = co_await input_lock_.acquire();
      if (unsent_.empty()) {
        co_await read_chunk(get_chunk_size());
      }
    }
    if (unsent_.empty()) {
      co_return std::nullopt;
    }
    // A chunk that was read ahead may exceed the window.
    Buffer& first = unsent_.front();
    const Buffer chunk = first.slice(0, std::min(first.size(), get_chunk_size()));
    if (first = first.slice(chunk.size(), first.size() - chunk.size()); first.empty()) {
      unsent_.pop_front();
    }
    unsent_bytes_ -= chunk.size();
    co_return chunk;
  }

  size_t get_chunk_size() const {
    return state_.is_final_pass() ? kMaxChunkSize : std::min(window_.get_transfer_size(), kMaxChunkSize);
  }

  // Returns only with an error.
  Task<Result<>> read_ahead() {
    while (true) {
      co_await sleep_for(kReadAheadInterval);
      if (!state_.should_read_ahead()) {
        continue;
      }
      if (unsent_bytes_ >= kMaxReadAheadSize) {
        co_return make_error(ErrorCode::kTimeout,
                             "the hypervisor does not answer while its memory channel is blocked");
      }
      const Semaphore::Permit lock = co_await input_lock_.acquire();
      co_await read_chunk(kMaxChunkSize);
    }
  }

  Task<Result<>> send_chunks() {
    while (const std::optional<Buffer> chunk = co_await take_chunk()) {
      const Buffer payload = state_.is_final_pass()
                                 ? compressor_.compress_final_chunk(*chunk, unacknowledged_payload_bytes_,
                                                                    window_.get_base_delay(),
                                                                    limiter_.get_bytes_per_second() > 0)
                                 : compressor_.compress_live_chunk(*chunk);
      std::optional<flow::Window::Permit> permit = co_await wait_for_turn(chunk->size(), payload.size());
      const ChunkHeader header{
          .size = chunk->size(), .payload_size = payload.size(), .is_final_pass = !permit};
      sent_bytes_ += chunk->size();
      unacknowledged_payload_bytes_ += payload.size();
      // The acknowledgement may arrive before the write returns.
      const auto referenced_buffers = std::make_shared<BufferList>();
      chunks_.push_back({sent_bytes_, payload.size(), std::move(permit), referenced_buffers});
      BufferList output{encode_fields(header), payload};
      if (header.is_final_pass) {
        // Without a window, more buffers are in flight than before, and the pause must not fault them in.
        CO_RETURN_IF_ERROR(co_await peer_.write_all(std::move(output)));
      } else {
        const TimePoint start_time = get_time();
        CO_ASSIGN_OR_RETURN(*referenced_buffers, co_await peer_.write_by_reference(std::move(output)));
        compressor_.record_write(get_time() - start_time, payload.size());
      }
    }
    while (!chunks_.empty()) {
      co_await acknowledged_.wait();
    }
    co_return {};
  }

  // Every wait ends when the final pass starts. The result is then empty. The hypervisor's progress counts
  // `size`, and the link's load payload_size.
  Task<std::optional<flow::Window::Permit>> wait_for_turn(size_t size, size_t payload_size) {
    while (state_.should_hold_chunk(get_time())) {
      co_await sleep_for(kLinkPollInterval);
    }
    state_.add_pending_bytes(size, get_time());
    window_.set_share(state_.get_channel_share());
    const TimePoint send_time = limiter_.reserve_bytes(payload_size, get_time());
    while (!state_.is_final_pass()) {
      const TimePoint now = get_time();
      bool is_link_full = true;
      if (now < send_time) {
        state_.record_limit_wait(now);
      } else if (state_.should_hold_chunk(get_time())) {
        // A final pass has started meanwhile.
        is_link_full = false;
      } else if (auto permit = window_.try_acquire(payload_size)) {
        co_return std::move(permit);
      } else {
        // A window without a queue is still opening.
        is_link_full = window_.get_queueing_delay() >= flow::kTargetDelay / 2;
      }
      co_await acknowledged_.wait_until(get_time() + kLinkPollInterval);
      compressor_.record_link_wait(is_link_full ? get_time() - now : 0s);
    }
    co_return std::nullopt;
  }

  // Returns only with an error.
  Task<Result<>> receive_acknowledgements() {
    StreamReader reader(peer_);
    for (uint64_t acknowledged_bytes = 0, write_duration_ns = 0;;) {
      CO_ASSIGN_OR_RETURN(const Buffer message, co_await reader.read_exact(sizeof(Acknowledgement)));
      Acknowledgement acknowledgement{};
      std::memcpy(&acknowledgement, message.data(), sizeof(acknowledgement));
      const uint64_t offset = acknowledgement.offset;
      if (offset < acknowledged_bytes || offset > sent_bytes_) {
        co_return make_error(
            ErrorCode::kProtocolError,
            "bad acknowledgement of guest memory: offset={} previous_offset={} sent_bytes={}", offset,
            acknowledged_bytes, sent_bytes_);
      }
      state_.acknowledge_bytes(offset - std::exchange(acknowledged_bytes, offset), get_time());
      const uint64_t previous_duration_ns =
          std::exchange(write_duration_ns, acknowledgement.write_duration_ns);
      compressor_.record_hypervisor_wait(Duration(write_duration_ns - previous_duration_ns));
      for (; !chunks_.empty() && chunks_.front().end_offset <= offset; chunks_.pop_front()) {
        unacknowledged_payload_bytes_ -= chunks_.front().payload_size;
        if (auto& permit = chunks_.front().permit) {
          permit->complete();
        }
      }
      acknowledged_.notify_all();
    }
  }

  // Returns only with an error.
  Task<Result<>> watch_link() {
    while (state_.get_stall_duration(get_time()) < kStallTimeout) {
      if (std::optional<Error> error = state_.get_error()) {
        co_return Failure(std::move(*error));
      }
      co_await sleep_for(kWatchInterval);
    }
    co_return make_error(ErrorCode::kTimeout, "the destination accepted no guest memory for {}",
                         format_duration(kStallTimeout));
  }

  Stream& input_;
  Stream& peer_;
  MemoryLinkState& state_;
  BandwidthLimiter& limiter_;
  ChunkCompressor compressor_;
  flow::Window window_;
  Semaphore input_lock_{1};
  // Read and not yet taken by send_chunks.
  std::deque<Buffer> unsent_;
  size_t unsent_bytes_ = 0;
  uint64_t sent_bytes_ = 0;
  // Sent and not acknowledged.
  std::deque<Chunk> chunks_;
  uint64_t unacknowledged_payload_bytes_ = 0;
  Condition acknowledged_;
};

Task<> send_channel(std::unique_ptr<Stream> input, std::unique_ptr<Stream> peer,
                    std::shared_ptr<MemoryLinkState> state, std::shared_ptr<BandwidthLimiter> limiter,
                    std::shared_ptr<CompressionBudget> compression_budget) {
  ChannelSender sender(*input, *peer, *state, *limiter, std::move(compression_budget));
  if (const Result<> result = co_await sender.run(); !result) {
    state->set_error(result.error());
  }
  state->remove_channel();
  peer->close();
  input->close();
}

}  // namespace

MemorySender::MemorySender(MemoryEnvironment environment, MemoryDestination destination,
                           std::shared_ptr<BandwidthLimiter> limiter)
    : environment_(environment),
      destination_(std::move(destination)),
      limiter_(std::move(limiter)),
      state_(std::make_shared<MemoryLinkState>(environment.link_priority.shared_from_this(), get_time())) {}

Task<Result<>> MemorySender::open_connections() {
  std::vector<Task<Result<>>> tasks;
  std::generate_n(std::back_inserter(tasks), get_channel_count(), [this] { return open_connection(); });
  return run_all(std::move(tasks));
}

void MemorySender::add_channel(std::unique_ptr<Stream> input) {
  if (!state_->get_error()) {
    state_->add_channel();
    connections_.spawn(start_channel(std::move(input)));
  }
}

void MemorySender::close() {
  state_->set_error({ErrorCode::kCancelled, "the memory channels are closed"});
  connections_.cancel_all();
  idle_connections_.clear();
  channels_.clear();
}

Task<> MemorySender::maintain_reservation(std::function<Task<Result<bool>>(bool)> reserve_destination) {
  state_->set_reserved(false);
  while (true) {
    co_await wait_for_reservation_need(true);
    TaskScope reservation;
    reservation.spawn(hold_reservation(reserve_destination));
    co_await wait_for_reservation_need(false);
    state_->set_reserved(false);
    reservation.cancel_all();
    while (!co_await reserve_destination(false)) {
      co_await sleep_for(kWatchInterval);
    }
  }
}

Task<> MemorySender::hold_reservation(std::function<Task<Result<bool>>(bool)> reserve_destination) {
  TicketQueue& queue = environment_.link_priority.get_outgoing_switchovers();
  TicketQueue::Ticket ticket = queue.take_ticket();
  while (true) {
    if (queue.count_predecessors(ticket) == 0) {
      const Result<bool> is_granted = co_await reserve_destination(true);
      if (is_granted && *is_granted) {
        break;
      }
      if (!is_granted) {
        // The VMs with other destinations go first.
        ticket.reset();
        co_await sleep_for(kWatchInterval);
        ticket = queue.take_ticket();
      }
    }
    co_await sleep_for(kLinkPollInterval);
  }
  state_->set_reserved(true);
  co_await sleep_until(kNoDeadline);
}

Task<> MemorySender::wait_for_reservation_need(bool is_needed) {
  while (state_->needs_reservation(get_time()) != is_needed) {
    co_await sleep_for(kLinkPollInterval);
  }
}

Task<> MemorySender::start_channel(std::unique_ptr<Stream> input) {
  auto peer = co_await connect_channel();
  if (!peer) {
    co_return state_->set_error(peer.error());
  }
  channels_.push_back(environment_.transfer_runner.start_task(
      send_channel(std::move(input), std::move(*peer), state_, limiter_, environment_.compression_budget)));
}

Task<Result<>> MemorySender::open_connection() {
  auto peer = co_await run_with_timeout(environment_.network.connect_to_peer(destination_.endpoint),
                                        kStallTimeout, "the handshake");
  if (!peer) {
    co_return make_error(peer.error().code, "cannot open a memory channel to {}: {}",
                         destination_.endpoint.address, peer.error().message);
  }
  idle_connections_.push_back(std::move(*peer));
  co_return {};
}

Task<Result<std::unique_ptr<Stream>>> MemorySender::connect_channel() {
  if (idle_connections_.empty()) {
    CO_RETURN_IF_ERROR(co_await open_connection());
  }
  std::unique_ptr<Stream> peer = std::move(idle_connections_.back());
  idle_connections_.pop_back();
  const ChannelHeader header{.migration_id = destination_.id.migration_id(),
                             .group_id = destination_.id.group_id(),
                             .destination_token = destination_.id.destination_token()};
  CO_RETURN_IF_ERROR(co_await peer->write_all(BufferList(1, encode_fields(header))));
  co_return std::move(peer);
}

}  // namespace handoff::migration
