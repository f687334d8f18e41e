#include "base/rpc/client.h"

#include <algorithm>

#include "base/common/log.h"
#include "base/common/scope_exit.h"
#include "base/io/backoff.h"
#include "base/io/sync.h"
#include "base/rpc/frame_reader.h"

namespace handoff::rpc {
namespace {

namespace intrusive = boost::intrusive;

// TCP retransmits a SYN after 1 s, so consecutive attempts send one SYN per second. The TLS handshake has a
// longer timeout, because a peer that is only slow would lose the work that it has done.
constexpr Duration kConnectTimeout = 2s;
// Calls wait for the next attempt instead of failing on an earlier one, so the backoff must be short. These
// attempts cost the peer nothing: it is down or unreachable.
constexpr Duration kMinConnectBackoff = 500us;
constexpr Duration kMaxConnectBackoff = 10ms;
// After an overloaded peer has refused the handshake. Each delay is random, between half of this and all.
constexpr Duration kMinRefusalBackoff = 250ms;
constexpr Duration kMaxRefusalBackoff = 2s;
// Several sleeps instead of one deadline: a stall of this process then counts as a single interval.
constexpr Duration kProbeInterval = 250ms;
constexpr int64_t kProbeIntervalCount = 4;

constexpr size_t kMaxPendingCallCount = 65536;
constexpr uint64_t kMaxUnsentBytes = 1 * kGiB;
// A request can no longer be dropped once it is part of a write, so writes are kept small.
constexpr size_t kWriteBatchSize = 256 * kKiB;

// Lives in the coroutine frame of its call.
struct PendingCall : intrusive::list_base_hook<>, intrusive::set_base_hook<> {
  uint64_t id = 0;
  BufferList request;
  size_t request_size = 0;
  TimePoint start_time;
  std::optional<Result<Frame>> reply;
  bool is_answered = false;
  Condition completed;

  bool is_unsent() const { return intrusive::list_base_hook<>::is_linked(); }
};

struct CallIdKey {
  using type = uint64_t;
  uint64_t operator()(const PendingCall& call) const { return call.id; }
};

}  // namespace

class Client::Connection {
 public:
  Connection(Runtime& runtime, Endpoint endpoint) : runtime_(runtime), endpoint_(std::move(endpoint)) {
    endpoint_.connect_timeout = kConnectTimeout;
  }

  const Endpoint& get_endpoint() const { return endpoint_; }

  void disconnect_if_idle() {
    if (calls_.empty() && stream_) {
      disconnect("the connection is idle");
    }
  }

  Result<> start_call(PendingCall& call, CallParameters& parameters, const ProtobufMessage& request) {
    if (is_closed_) {
      return make_unavailable_error("the client was destroyed");
    }
    if (calls_.size() >= kMaxPendingCallCount || unsent_bytes_ >= kMaxUnsentBytes) {
      return make_error(ErrorCode::kLimitExceeded, "send queue to {} is full: call_count={} unsent_bytes={}",
                        endpoint_.address, calls_.size(), unsent_bytes_);
    }
    call.id = ++last_call_id_;
    ASSIGN_OR_RETURN(call.request,
                     encode_request(call.id, parameters.method_id, request, std::move(parameters.payload)));
    call.request_size = get_total_size(call.request);
    call.start_time = get_time();
    calls_.push_back(call);
    unsent_calls_.push_back(call);
    unsent_bytes_ += call.request_size;
    if (tasks_.empty()) {
      tasks_.spawn(run_connection());
    }
    output_queued_.notify_all();
    return {};
  }

  TimePoint get_deadline(const PendingCall& call, const CallParameters& parameters) const {
    TimePoint base_time = call.start_time;
    if (parameters.timeout_kind == TimeoutKind::kIdle && last_receive_time_ > call.start_time &&
        (last_receive_time_ - call.start_time) / kMaxIdleTimeoutFactor < parameters.timeout) {
      base_time = last_receive_time_;
    }
    return base_time + std::min(parameters.timeout, kNoDeadline - base_time);
  }

  // For a call that timed out or was cancelled.
  void abandon_call(PendingCall& call) {
    remove_call(call);
    if (stream_ && last_receive_time_ <= call.start_time) {
      probe_requested_.notify_all();
    }
  }

  void close() {
    is_closed_ = true;
    disconnect("the client was destroyed");
  }

 private:
  Failure make_unavailable_error(std::string_view cause) const {
    return make_error(ErrorCode::kUnavailable, "peer {} is unavailable: {}", endpoint_.address, cause);
  }

  void remove_from_send_queue(PendingCall& call) {
    unsent_calls_.erase(unsent_calls_.iterator_to(call));
    unsent_bytes_ -= call.request_size;
  }

  void remove_call(PendingCall& call) {
    if (call.is_unsent()) {
      remove_from_send_queue(call);
    }
    calls_.erase(calls_.iterator_to(call));
  }

  void complete_call(PendingCall& call, Result<Frame> reply) {
    remove_call(call);
    call.reply.emplace(std::move(reply));
    call.completed.notify_all();
  }

  // Unsent calls fail too: on a new connection they could overtake the calls that were sent.
  void disconnect(std::string_view cause) {
    log_debug("RPC client disconnected: address={} cause={}", endpoint_.address, cause);
    tasks_.cancel_all();
    stream_.reset();
    is_ping_queued_ = false;
    while (!calls_.empty()) {
      complete_call(*calls_.begin(), make_unavailable_error(cause));
    }
  }

  Task<> run_connection() {
    Result<> status = co_await connect_stream();
    if (status) {
      tasks_.spawn(send_requests());
      tasks_.spawn(detect_receive_timeout());
      status = co_await receive_replies();
    }
    if (status.error().code == ErrorCode::kProtocolError) {
      log_warning("closing RPC connection: address={} cause={}", endpoint_.address, status.error().message);
    }
    disconnect(status.error().message);
  }

  Task<Result<>> connect_stream() {
    if (get_time() < next_connect_time_) {
      co_await sleep_until(next_connect_time_);
    }
    const TimePoint start_time = get_time();
    auto stream = co_await runtime_.get_network().connect_to_peer(endpoint_);
    // Only a received frame resets the backoff, because a peer may accept connections and close them.
    const bool is_refused = !stream && stream.error().code == ErrorCode::kLimitExceeded;
    next_connect_time_ =
        get_time() + (is_refused ? refusal_backoff_.take_random_delay(runtime_.generate_random())
                                 : connect_backoff_.take_delay());
    // A peer whose handshake was this slow would miss the ping too, and pay for another handshake.
    const Duration connect_duration = get_time() - start_time;
    probe_interval_count_ =
        connect_duration > kConnectTimeout ? connect_duration / kProbeInterval : kProbeIntervalCount;
    CO_ASSIGN_OR_RETURN(stream_, std::move(stream));
    co_return {};
  }

  BufferList take_write_batch() {
    BufferList batch =
        std::exchange(is_ping_queued_, false) ? encode_keepalive(FrameKind::kPing) : BufferList();
    for (size_t batch_size = 0; batch_size < kWriteBatchSize && !unsent_calls_.empty();) {
      PendingCall& call = unsent_calls_.front();
      remove_from_send_queue(call);
      batch_size += call.request_size;
      if (batch.empty()) {
        batch = std::move(call.request);
      } else {
        std::ranges::move(call.request, std::back_inserter(batch));
      }
    }
    return batch;
  }

  Task<> send_requests() {
    Result<> status;
    while (status) {
      BufferList batch = take_write_batch();
      if (batch.empty()) {
        co_await output_queued_.wait();
      } else {
        status = co_await stream_->write_all(std::move(batch));
      }
    }
    disconnect(status.error().message);
  }

  // Returns only with an error.
  Task<Result<>> receive_replies() {
    FrameReader reader(*stream_, [this] { last_receive_time_ = get_time(); });
    while (true) {
      CO_ASSIGN_OR_RETURN(Frame frame, co_await reader.read_frame());
      connect_backoff_.reset_delay();
      refusal_backoff_.reset_delay();
      CO_RETURN_IF_ERROR(dispatch_frame(std::move(frame)));
    }
  }

  Result<> dispatch_frame(Frame frame) {
    const FrameKind kind = frame.header.kind;
    if (kind == FrameKind::kRequest || kind == FrameKind::kPing) {
      return make_error(ErrorCode::kProtocolError, "a client received frame kind {}", static_cast<int>(kind));
    }
    const auto call = calls_.find(frame.header.call_id);
    if (kind != FrameKind::kPong && call != calls_.end()) {
      call->is_answered = true;
      if (last_receive_time_ < call->start_time + kProbeInterval) {
        probe_interval_count_ = kProbeIntervalCount;
      }
      complete_call(
          *call, kind == FrameKind::kError ? Result<Frame>(Failure(parse_error(frame))) : std::move(frame));
    }
    return {};
  }

  // Distinguishes a slow handler from a dead connection, on which TCP would back off for minutes.
  Task<> detect_receive_timeout() {
    do {
      co_await probe_requested_.wait();
    } while (co_await probe_peer());
    disconnect(fmt::format("no response to a ping within {:.0f} ms",
                           to_milliseconds(kProbeInterval * probe_interval_count_)));
  }

  // Returns whether any byte arrived after the ping was queued.
  Task<bool> probe_peer() {
    const TimePoint ping_time = get_time();
    is_ping_queued_ = true;
    output_queued_.notify_all();
    for (int64_t count = 0; count < probe_interval_count_; ++count) {
      co_await sleep_for(kProbeInterval);
      if (last_receive_time_ >= ping_time) {
        co_return true;
      }
    }
    co_return false;
  }

  Runtime& runtime_;
  Endpoint endpoint_;
  bool is_closed_ = false;

  uint64_t last_call_id_ = 0;
  intrusive::set<PendingCall, intrusive::key_of_value<CallIdKey>> calls_;
  intrusive::list<PendingCall> unsent_calls_;
  uint64_t unsent_bytes_ = 0;
  bool is_ping_queued_ = false;
  Condition output_queued_;

  TimePoint next_connect_time_ = TimePoint::min();
  Backoff connect_backoff_{kMinConnectBackoff, kMaxConnectBackoff};
  Backoff refusal_backoff_{kMinRefusalBackoff, kMaxRefusalBackoff};
  TimePoint last_receive_time_ = TimePoint::min();
  int64_t probe_interval_count_ = kProbeIntervalCount;
  Condition probe_requested_;
  std::unique_ptr<Stream> stream_;
  // Empty while neither connected nor connecting.
  TaskScope tasks_;
};

Client::Client(Runtime& runtime, Endpoint endpoint, const CallGate* gate)
    : connection_(std::make_shared<Connection>(runtime, std::move(endpoint))), gate_(gate) {}

Client::~Client() { connection_->close(); }

const Endpoint& Client::get_endpoint() const { return connection_->get_endpoint(); }

void Client::disconnect_if_idle() { connection_->disconnect_if_idle(); }

Task<Result<BufferList>> Client::exchange_messages(Connection& connection, CallParameters& parameters,
                                                   const ProtobufMessage& request,
                                                   ProtobufMessage& response) {
  if (parameters.gate != nullptr) {
    const TimePoint deadline = get_time() + parameters.timeout;
    CO_RETURN_IF_ERROR(co_await (*parameters.gate)(parameters.method_id, deadline));
    parameters.timeout = deadline - get_time();
  }
  PendingCall call;
  CO_RETURN_IF_ERROR(connection.start_call(call, parameters, request));
  const ScopeExit abandon_if_incomplete([&] {
    if (!call.reply) {
      connection.abandon_call(call);
    }
  });
  do {
    co_await call.completed.wait_until(connection.get_deadline(call, parameters));
  } while (!call.reply && get_time() < connection.get_deadline(call, parameters));
  if (!call.reply) {
    co_return make_error(ErrorCode::kTimeout, "{} to {} timed out after {:.0f} ms", parameters.method_name,
                         connection.get_endpoint().address, to_milliseconds(parameters.timeout));
  }
  if (parameters.is_answered != nullptr) {
    *parameters.is_answered = call.is_answered;
  }
  CO_ASSIGN_OR_RETURN(Frame reply, std::move(*call.reply));
  CO_RETURN_IF_ERROR(parse_message(reply.message, response));
  BufferList payload;
  if (!reply.payload.empty()) {
    payload.push_back(std::move(reply.payload));
  }
  co_return std::move(payload);
}

}  // namespace handoff::rpc
