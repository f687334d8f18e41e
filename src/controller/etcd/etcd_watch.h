#pragma once

#include "controller/etcd/etcd.grpc.pb.h"
#include "controller/grpc/completion_poller.h"
#include "controller/metadata/metadata_store.h"

namespace handoff::controller {

// Follows the member that the store uses: when that changes or ends the stream, the watch resumes at its next
// revision. It fails if etcd has compacted that revision.
class EtcdWatch : public ChangeStream {
 public:
  using StubGetter = std::function<etcdserverpb::Watch::Stub&()>;

  EtcdWatch(const CompletionPoller& poller, grpc::CompletionQueue& queue, StubGetter get_stub,
            etcdserverpb::WatchCreateRequest request);
  ~EtcdWatch() override { cancel_call(); }

  Task<Result<std::vector<Mutation>>> read_changes(TimePoint deadline) override;

 private:
  struct Call;

  void cancel_call();
  void start_operation();

  const CompletionPoller& poller_;
  grpc::CompletionQueue& queue_;
  const StubGetter get_stub_;
  etcdserverpb::WatchRequest request_;
  // Null between two streams. Otherwise operation_ is its only operation.
  std::shared_ptr<Call> call_;
  Future<bool> operation_;
  TimePoint next_call_time_ = TimePoint::min();
};

}  // namespace handoff::controller
