#include "tools/bench/network/proxied_connection.h"

#include <deque>

#include "base/common/sizes.h"
#include "base/io/stream_reader.h"
#include "base/rpc/frame.h"
#include "base/runtime/peer_preamble.h"

namespace handoff::bench {
namespace {

using Effect = LinkRule::Effect;

constexpr size_t kReadSize = 64 * kKiB;
// Like a TCP window: beyond it the sender blocks.
constexpr size_t kMaxQueuedBytes = 4 * kMiB;
// A server whose reply fails drops its unread requests, so delayed requests need an open connection.
constexpr Duration kLingerDuration = 2s;

struct Segment {
  BufferList data;
  TimePoint arrival_time;
};

// The data in flight in one direction.
struct Pipe {
  Link link;
  std::deque<Segment> segments;
  size_t queued_bytes = 0;
  // The prefix of `segments` that a kHold rule has delayed.
  size_t held_segment_count = 0;
  bool is_sender_closed = false;
  Condition changed;
};

class Connection {
 public:
  Connection(ProxyContext& context, Stream& client, const std::string& client_name, const ProxyTarget& target)
      : context_(context),
        target_(target),
        client_(client),
        client_reader_(client),
        requests_{.link = {client_name, target.node_name}},
        replies_{.link = requests_.link.reverse()} {}

  Task<> run() {
    const Future<bool> ended;
    TaskScope tasks;
    tasks.spawn([&]() -> Task<> {
      std::ignore = co_await (target_.is_replayable ? receive_frames() : receive_bytes(client_, requests_));
      close_sender(requests_);
    });
    tasks.spawn([&]() -> Task<> {
      // After a write error, deliver_replies passes on what the server had sent, and then ends.
      if (co_await deliver_requests() || server_ == nullptr) {
        co_await wait_until_open(replies_.link);
        ended.set_value(true);
      }
    });
    tasks.spawn([&]() -> Task<> {
      co_await deliver_replies();
      ended.set_value(true);
    });
    co_await ended.wait();
  }

 private:
  Task<> enqueue_segment(Pipe& pipe, BufferList data) {
    const size_t size = get_total_size(data);
    pipe.segments.push_back({std::move(data), context_.rules.reserve_arrival_time(pipe.link, size)});
    pipe.queued_bytes += size;
    if (context_.rules.has_effect(pipe.link, Effect::kHold)) {
      pipe.held_segment_count = pipe.segments.size();
    }
    pipe.changed.notify_all();
    while (pipe.queued_bytes > kMaxQueuedBytes) {
      co_await pipe.changed.wait();
    }
  }

  Task<Result<>> receive_bytes(Stream& stream, Pipe& pipe) {
    const Buffer buffer = Buffer::allocate(kReadSize);
    while (true) {
      CO_ASSIGN_OR_RETURN(const size_t size, co_await stream.read_some(buffer));
      co_await enqueue_segment(pipe, {Buffer::copy_from(buffer.as_span().first(size))});
    }
  }

  // Makes each frame one segment, so that a replay starts at a frame boundary.
  Task<Result<>> receive_frames() {
    CO_ASSIGN_OR_RETURN(preamble_, co_await client_reader_.read_exact(uring::kPreambleSize));
    while (true) {
      CO_ASSIGN_OR_RETURN(const Buffer header, co_await client_reader_.read_exact(rpc::kFrameHeaderSize));
      CO_ASSIGN_OR_RETURN(const auto fields,
                          rpc::parse_frame_header(header.as_span().first<rpc::kFrameHeaderSize>()));
      CO_ASSIGN_OR_RETURN(const Buffer body, co_await client_reader_.read_exact(fields.get_body_size()));
      co_await enqueue_segment(requests_, {header, body});
    }
  }

  void close_sender(Pipe& pipe) {
    if (context_.rules.has_effect(pipe.link, Effect::kBlock)) {
      pipe.segments.resize(pipe.held_segment_count);
    }
    pipe.is_sender_closed = true;
    pipe.changed.notify_all();
  }

  Task<> wait_until_open(const Link& link) {
    while (!context_.rules.is_open(link)) {
      co_await context_.rules.wait_for_removal();
    }
  }

  // Returns true when the first segment arrives, and false when the end of the stream does.
  Task<bool> wait_for_arrival(Pipe& pipe) {
    while (true) {
      co_await wait_until_open(pipe.link);
      if (pipe.segments.empty() && !pipe.is_sender_closed) {
        co_await pipe.changed.wait();
      } else if (!pipe.segments.empty() && pipe.segments.front().arrival_time > get_time()) {
        co_await sleep_until(pipe.segments.front().arrival_time);
      } else {
        co_return !pipe.segments.empty();
      }
    }
  }

  Task<Result<>> deliver_segment(Pipe& pipe, Stream& receiver, bool is_replay) {
    BufferList data = std::move(pipe.segments.front().data);
    const size_t size = get_total_size(data);
    const bool was_held = pipe.held_segment_count > 0;
    pipe.held_segment_count -= was_held ? 1 : 0;
    pipe.segments.pop_front();
    pipe.queued_bytes -= size;
    pipe.changed.notify_all();
    CO_RETURN_IF_ERROR(co_await receiver.write_all(std::move(data)));
    context_.delivered_bytes[{pipe.link.sender, pipe.link.receiver}] += size;
    if (was_held) {
      context_.counters.delayed_bytes += size;
      context_.counters.replayed_bytes += is_replay ? size : 0;
      linger_deadline_ = get_time() + kLingerDuration;
    }
    co_return {};
  }

  Task<Result<>> connect_to_server() {
    server_.reset();
    CO_ASSIGN_OR_RETURN(server_, co_await context_.network.connect(target_.address));
    server_reader_.spawn([this]() -> Task<> {
      std::ignore = co_await receive_bytes(*server_, replies_);
      needs_replay_ = target_.is_replayable && requests_.held_segment_count > 0 &&
                      !context_.rules.is_open(requests_.link);
      if (!needs_replay_) {
        close_sender(replies_);
      }
    });
    co_return preamble_.empty() ? Result<>() : co_await server_->write_all({preamble_});
  }

  Task<Result<>> deliver_requests() {
    while (co_await wait_for_arrival(requests_)) {
      is_replaying_ |= needs_replay_;
      if (std::exchange(needs_replay_, false) || server_ == nullptr) {
        CO_RETURN_IF_ERROR(co_await connect_to_server());
      }
      CO_RETURN_IF_ERROR(co_await deliver_segment(requests_, *server_, is_replaying_));
    }
    co_await sleep_until(linger_deadline_);
    co_return {};
  }

  // Returns once the server's close has arrived.
  Task<> deliver_replies() {
    while (co_await wait_for_arrival(replies_)) {
      // The client's own connection ended with the server's previous process.
      if (is_replaying_) {
        client_.close();
      }
      // If the client has closed, its reader ends the connection after the remaining requests.
      std::ignore = co_await deliver_segment(replies_, client_, /*is_replay=*/false);
    }
  }

  ProxyContext& context_;
  const ProxyTarget& target_;
  Stream& client_;
  StreamReader client_reader_;
  std::unique_ptr<Stream> server_;
  Buffer preamble_;
  Pipe requests_;
  Pipe replies_;
  bool needs_replay_ = false;
  bool is_replaying_ = false;
  TimePoint linger_deadline_;
  TaskScope server_reader_;
};

}  // namespace

Task<> forward_connection(ProxyContext& context, std::unique_ptr<Stream> client, std::string client_name,
                          ProxyTarget target) {
  Connection connection(context, *client, client_name, target);
  co_await connection.run();
}

}  // namespace handoff::bench
