#include "controller/etcd/etcd_watch.h"

namespace handoff::controller {
namespace {

constexpr Duration kMemberCheckInterval = 100ms;

}  // namespace

struct EtcdWatch::Call {
  const etcdserverpb::Watch::Stub* stub = nullptr;
  grpc::ClientContext context;
  std::unique_ptr<grpc::ClientAsyncReaderWriter<etcdserverpb::WatchRequest, etcdserverpb::WatchResponse>>
      stream;
  bool has_sent_request = false;
  etcdserverpb::WatchResponse response;
};

EtcdWatch::EtcdWatch(const CompletionPoller& poller, grpc::CompletionQueue& queue, StubGetter get_stub,
                     etcdserverpb::WatchCreateRequest request)
    : poller_(poller), queue_(queue), get_stub_(std::move(get_stub)) {
  *request_.mutable_create_request() = std::move(request);
}

void EtcdWatch::cancel_call() {
  if (const auto call = std::exchange(call_, nullptr)) {
    call->context.TryCancel();
  }
}

// A call starts, sends the request, and then reads.
void EtcdWatch::start_operation() {
  if (!call_) {
    next_call_time_ = get_time() + kMemberCheckInterval;
    etcdserverpb::Watch::Stub& stub = get_stub_();
    call_ = std::make_shared<Call>();
    call_->stub = &stub;
    // A member that is partitioned from its leader then ends the stream.
    call_->context.AddMetadata("hasleader", "true");
    call_->stream = stub.PrepareAsyncWatch(&call_->context, &queue_);
    operation_ = poller_.start_operation(call_, [this](void* tag) { call_->stream->StartCall(tag); });
  } else if (!std::exchange(call_->has_sent_request, true)) {
    operation_ = poller_.start_operation(call_, [this](void* tag) { call_->stream->Write(request_, tag); });
  } else {
    operation_ =
        poller_.start_operation(call_, [this](void* tag) { call_->stream->Read(&call_->response, tag); });
  }
}

Task<Result<std::vector<Mutation>>> EtcdWatch::read_changes(TimePoint deadline) {
  std::vector<Mutation> changes;
  while (changes.empty() && get_time() < deadline) {
    if (!call_) {
      co_await sleep_until(std::max(next_call_time_, get_time()));
      start_operation();
    }
    const std::optional<bool> is_ok =
        co_await operation_.wait_until(std::min(deadline, get_time() + kMemberCheckInterval));
    if (is_ok == false || call_->stub != &get_stub_()) {
      cancel_call();
    } else if (is_ok) {
      etcdserverpb::WatchResponse response = std::exchange(call_->response, {});
      if (response.canceled()) {
        co_return make_error(ErrorCode::kUnavailable, "etcd has cancelled the watch: start_revision={}",
                             request_.create_request().start_revision());
      }
      for (etcdserverpb::Event& event : *response.mutable_events()) {
        etcdserverpb::KeyValue& entry = *event.mutable_kv();
        request_.mutable_create_request()->set_start_revision(entry.mod_revision() + 1);
        changes.push_back(
            {std::move(*entry.mutable_key()), event.type() == etcdserverpb::Event::PUT
                                                  ? std::optional(std::move(*entry.mutable_value()))
                                                  : std::nullopt});
      }
      start_operation();
    }
  }
  co_return std::move(changes);
}

}  // namespace handoff::controller
