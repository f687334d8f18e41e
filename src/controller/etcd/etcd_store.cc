#include "controller/etcd/etcd_store.h"

#include "api/channel.h"
#include "api/status.h"
#include "base/common/log.h"
#include "base/common/scope_exit.h"
#include "base/io/combinators.h"
#include "controller/etcd/etcd_watch.h"

namespace handoff::controller {
namespace {

// A stopping etcd can end a stream without grpc-status, on which gRPC's retry filter aborts the process.
grpc::ChannelArguments make_etcd_channel_arguments() {
  grpc::ChannelArguments arguments;
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  return arguments;
}

namespace etcd = etcdserverpb;

// Short enough to try a second member within one lease.
constexpr Duration kLeaseCallTimeout = 1s;
constexpr Duration kCallTimeout = 3s;
constexpr Duration kMinStatusTimeout = 500ms;
constexpr int64_t kMaxPageEntryCount = 8192;
constexpr int64_t kRetainedRevisionCount = 1000;

struct EtcdEndpoint {
  std::string address;
  std::tuple<etcd::KV::Stub, etcd::Lease::Stub, etcd::Cluster::Stub, etcd::Maintenance::Stub,
             etcd::Watch::Stub>
      stubs;
};

template <typename Stub, typename Request, typename Response>
using StubMethod = std::unique_ptr<grpc::ClientAsyncResponseReader<Response>> (Stub::*)(
    grpc::ClientContext*, const Request&, grpc::CompletionQueue*);

etcd::TxnRequest encode_transaction(const Transaction& transaction) {
  etcd::TxnRequest request;
  etcd::Compare& guard = *request.add_compare();
  guard.set_key(transaction.guard_key);
  if (transaction.expected_value) {
    guard.set_target(etcd::Compare::VALUE);
    guard.set_value(*transaction.expected_value);
  } else {
    guard.set_version(0);
  }
  for (const Mutation& mutation : transaction.mutations) {
    if (mutation.value) {
      etcd::PutRequest& put = *request.add_success()->mutable_request_put();
      put.set_key(mutation.key);
      put.set_value(*mutation.value);
      put.set_lease(mutation.lease_id);
    } else {
      request.add_success()->mutable_request_delete_range()->set_key(mutation.key);
    }
  }
  request.add_failure()->mutable_request_range()->set_key(transaction.guard_key);
  return request;
}

class EtcdStore : public MetadataStore {
 public:
  EtcdStore(Runtime& runtime, std::vector<EtcdEndpoint> endpoints)
      : endpoints_(std::move(endpoints)), poller_(runtime, queue_) {}

  Task<Result<int64_t>> grant_lease(Duration duration) override {
    etcd::LeaseGrantRequest request;
    request.set_ttl_seconds(std::chrono::ceil<std::chrono::seconds>(duration).count());
    CO_ASSIGN_OR_RETURN(const auto response, co_await call_any(&etcd::Lease::Stub::AsyncLeaseGrant, request));
    co_return response.id();
  }

  Task<Result<>> renew_lease(int64_t lease_id) override {
    etcd::LeaseRequest request;
    request.set_id(lease_id);
    CO_ASSIGN_OR_RETURN(const auto response, co_await call_any(&etcd::Lease::Stub::AsyncLeaseKeepAlive,
                                                               request, kLeaseCallTimeout));
    if (response.ttl_seconds() <= 0) {
      co_return make_error(ErrorCode::kNotFound, "etcd lease {:x} has ended", lease_id);
    }
    co_return {};
  }

  Task<Result<>> revoke_lease(int64_t lease_id) override {
    etcd::LeaseRequest request;
    request.set_id(lease_id);
    CO_RETURN_IF_ERROR(co_await call_any(&etcd::Lease::Stub::AsyncLeaseRevoke, request));
    co_return {};
  }

  Task<Result<std::vector<Entry>>> read_page(std::string first_key, std::string end_key) override {
    etcd::RangeRequest request;
    request.set_key(first_key);
    request.set_range_end(end_key);
    request.set_limit(kMaxPageEntryCount);
    auto response = co_await call_any(&etcd::KV::Stub::AsyncRange, request);
    // etcd limits a page by its entry count only, so large records can exceed the message size limit.
    while (!response && response.error().code == ErrorCode::kLimitExceeded && request.limit() > 1) {
      request.set_limit(request.limit() / 2);
      response = co_await call_any(&etcd::KV::Stub::AsyncRange, request);
    }
    CO_ASSIGN_OR_RETURN(etcd::RangeResponse page, std::move(response));
    std::vector<Entry> entries;
    for (etcd::KeyValue& entry : *page.mutable_kvs()) {
      entries.push_back({std::move(*entry.mutable_key()), std::move(*entry.mutable_value())});
    }
    co_return entries;
  }

  Task<Result<std::unique_ptr<ChangeStream>>> watch_range(std::string first_key,
                                                          std::string end_key) override {
    etcd::RangeRequest probe;
    probe.set_key(first_key);
    CO_ASSIGN_OR_RETURN(const auto response, co_await call_any(&etcd::KV::Stub::AsyncRange, probe));
    etcd::WatchCreateRequest request;
    request.set_key(first_key);
    request.set_range_end(end_key);
    request.set_start_revision(response.header().revision() + 1);
    const auto get_stub = [this]() -> etcd::Watch::Stub& {
      return std::get<etcd::Watch::Stub>(endpoints_[endpoint_index_].stubs);
    };
    co_return std::make_unique<EtcdWatch>(poller_, queue_, get_stub, std::move(request));
  }

  Task<Result<std::optional<std::string>>> commit(Transaction transaction) override {
    CO_ASSIGN_OR_RETURN(const auto response,
                        co_await call_any(&etcd::KV::Stub::AsyncTxn, encode_transaction(transaction)));
    if (!response.succeeded()) {
      const bool is_absent =
          response.responses().empty() || response.responses(0).response_range().kvs().empty();
      co_return is_absent ? std::nullopt
                          : std::optional(response.responses(0).response_range().kvs(0).value());
    }
    if (response.header().revision() >= compacted_revision_ + 2 * kRetainedRevisionCount) {
      compacted_revision_ = response.header().revision() - kRetainedRevisionCount;
      compactions_.spawn(compact_history());
    }
    const auto guard = std::ranges::find(transaction.mutations, transaction.guard_key, &Mutation::key);
    co_return guard == transaction.mutations.end() ? transaction.expected_value : guard->value;
  }

  Task<Result<std::vector<StoreMember>>> list_members() override {
    const etcd::Empty request;
    const TimePoint start_time = get_time();
    const size_t first_index = endpoint_index_;
    CO_ASSIGN_OR_RETURN(const auto response,
                        co_await call_any(&etcd::Cluster::Stub::AsyncMemberList, request));
    // A member is down if it answers much later than another one, and not merely because etcd is slow.
    const Duration latency = endpoint_index_ == first_index ? get_time() - start_time : 0s;
    const Duration timeout = std::min(kMinStatusTimeout + 4 * latency, kCallTimeout);
    std::vector<Task<Result<etcd::StatusResponse>>> calls;
    calls.reserve(endpoints_.size());
    for (EtcdEndpoint& endpoint : endpoints_) {
      calls.push_back(call_endpoint(endpoint, &etcd::Maintenance::Stub::AsyncStatus, request, timeout));
    }
    const auto statuses = co_await collect_results(std::move(calls));
    std::vector<StoreMember> members;
    for (const etcd::Member& member : response.members()) {
      const auto status = std::ranges::find_if(statuses, [&](const auto& result) {
        return result && result->header().member_id() == member.id();
      });
      std::vector<std::string> other_urls(member.peer_urls().begin(), member.peer_urls().end());
      if (member.client_urls_size() > 1) {
        other_urls.insert(other_urls.end(), member.client_urls().begin() + 1, member.client_urls().end());
      }
      members.push_back({.name = member.name(),
                         .address = member.client_urls().empty() ? "" : member.client_urls(0),
                         .is_up = status != statuses.end(),
                         .is_leader = status != statuses.end() && (*status)->leader() == member.id(),
                         .is_learner = member.is_learner(),
                         .other_addresses = std::move(other_urls)});
    }
    std::ranges::sort(members, {}, &StoreMember::name);
    co_return members;
  }

  // A member reports its own index, which is current only after a linearizable read.
  Task<Result<uint64_t>> read_raft_index() override {
    etcd::RangeRequest probe;
    probe.set_key("/handoff/absent");
    CO_RETURN_IF_ERROR(co_await call_any(&etcd::KV::Stub::AsyncRange, probe));
    // Another call may have selected a member that lags. A linearizable read makes it catch up.
    EtcdEndpoint& endpoint = endpoints_[endpoint_index_];
    CO_RETURN_IF_ERROR(co_await call_endpoint(endpoint, &etcd::KV::Stub::AsyncRange, probe, kCallTimeout));
    const etcd::Empty request;
    CO_ASSIGN_OR_RETURN(
        const auto status,
        co_await call_endpoint(endpoint, &etcd::Maintenance::Stub::AsyncStatus, request, kCallTimeout));
    co_return status.raft_index();
  }

 private:
  template <typename Stub, typename Request, typename Response>
  Task<Result<Response>> call_endpoint(EtcdEndpoint& endpoint, StubMethod<Stub, Request, Response> method,
                                       const Request& request, Duration timeout) {
    struct Call {
      grpc::ClientContext context;
      std::unique_ptr<grpc::ClientAsyncResponseReader<Response>> reader;
      Response response;
      grpc::Status status;
    };
    const auto call = std::make_shared<Call>();
    call->context.set_deadline(gpr_time_from_nanos(timeout.count(), GPR_TIMESPAN));
    // A member that is partitioned from its leader then fails at once.
    call->context.AddMetadata("hasleader", "true");
    call->reader = (std::get<Stub>(endpoint.stubs).*method)(&call->context, request, &queue_);
    const Future<bool> completion = poller_.start_operation(
        call, [&](void* tag) { call->reader->Finish(&call->response, &call->status, tag); });
    const ScopeExit cancel_call([&] {
      if (!completion.is_ready()) {
        call->context.TryCancel();
      }
    });
    co_await completion.wait();
    if (const Result<> result = api::decode_status(call->status); !result) {
      co_return make_error(result.error().code, "etcd at {}: {}", endpoint.address, result.error().message);
    }
    co_return std::move(call->response);
  }

  // Tries each endpoint at most once, starting with the one that answered last.
  template <typename Stub, typename Request, typename Response>
  Task<Result<Response>> call_any(StubMethod<Stub, Request, Response> method, Request request,
                                  Duration timeout = kCallTimeout) {
    size_t index = endpoint_index_;
    for (size_t attempt = 1;; ++attempt) {
      Result<Response> response = co_await call_endpoint(endpoints_[index], method, request, timeout);
      if (response) {
        co_return response;
      }
      endpoint_index_ = index = (index + 1) % endpoints_.size();
      if (attempt == endpoints_.size()) {
        co_return response;
      }
    }
  }

  Task<> compact_history() {
    etcd::CompactionRequest request;
    request.set_revision(compacted_revision_);
    if (const auto response = co_await call_any(&etcd::KV::Stub::AsyncCompact, request); !response) {
      log_debug("etcd compaction failed: revision={} error={}", request.revision(), response.error().message);
    }
  }

  std::vector<EtcdEndpoint> endpoints_;
  size_t endpoint_index_ = 0;
  int64_t compacted_revision_ = 0;
  grpc::CompletionQueue queue_;
  CompletionPoller poller_;
  TaskScope compactions_;
};

}  // namespace

Result<std::unique_ptr<MetadataStore>> connect_to_etcd(Runtime& runtime,
                                                       const std::vector<std::string>& endpoints,
                                                       const std::optional<security::TlsFiles>& tls) {
  if (endpoints.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "etcd-endpoints needs at least one address");
  }
  std::vector<EtcdEndpoint> connections;
  for (const std::string& address : endpoints) {
    ASSIGN_OR_RETURN(const std::shared_ptr<grpc::ChannelInterface> channel,
                     api::create_channel(address, tls, make_etcd_channel_arguments()));
    connections.push_back({address, {channel, channel, channel, channel, channel}});
  }
  return std::make_unique<EtcdStore>(runtime, std::move(connections));
}

}  // namespace handoff::controller
