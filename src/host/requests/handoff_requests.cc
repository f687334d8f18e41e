#include "host/requests/handoff_requests.h"

#include "host/disk_change.h"
#include "host/migration/link_probe.h"
#include "host/migration/memory_listener.h"
#include "protocol/layers.h"
#include "protocol/membership.h"
#include "protocol/methods/migration_methods.h"

namespace handoff::host {
namespace {

using migration::IncomingMigration;
using rpc::Call;
using rpc::Reply;

constexpr Duration kSupersedeTimeout = 1s;
constexpr Duration kSupersedePollInterval = 5ms;
constexpr Duration kMaxCommitTimeout = 72h;

IncomingMigration* find_any_incoming(GroupTable& table, GroupId group_id) {
  const Result<HostedGroup*> group = table.find_group(group_id);
  return group ? (*group)->get_incoming() : nullptr;
}

Result<IncomingMigration*> find_incoming(GroupTable& table, const wire::HandoffId& id) {
  IncomingMigration* incoming = find_any_incoming(table, GroupId(id.group_id()));
  if (incoming == nullptr || incoming->get_id().destination_token() != id.destination_token()) {
    return make_error(ErrorCode::kNotFound, "the incoming handoff has ended: migration_id={}",
                      id.migration_id());
  }
  return incoming;
}

// Ends an earlier attempt whose abort request was lost.
Task<> supersede_other_attempt(GroupTable& table, GroupId group_id, MigrationId migration_id) {
  const TimePoint deadline = get_time() + kSupersedeTimeout;
  while (get_time() < deadline) {
    IncomingMigration* incoming = find_any_incoming(table, group_id);
    if (incoming == nullptr || incoming->get_id().migration_id() == migration_id) {
      break;
    }
    incoming->request_abort(
        {ErrorCode::kCancelled, fmt::format("superseded by migration_id={}", migration_id)});
    co_await sleep_for(kSupersedePollInterval);
  }
}

Task<Result<Reply<wire::PrepareResponse>>> prepare_handoff(GroupTable& table, wire::PrepareRequest request) {
  CO_RETURN_IF_ERROR(wire::validate_layout(request.layout()));
  CO_RETURN_IF_ERROR(wire::check_layers_are_sealed(request.layout()));
  const GroupId group_id{request.layout().group_id()};
  const MigrationId migration_id{request.migration_id()};
  if (table.get_history().find_outcome(migration_id) == nullptr) {
    co_await supersede_other_attempt(table, group_id, migration_id);
  }
  if (table.get_history().find_outcome(migration_id) != nullptr) {
    co_return make_error(ErrorCode::kFailedPrecondition, "the controller has ended migration_id={}",
                         request.migration_id());
  }
  // A source of version 0.2 sends no generation.
  if (request.generation() != 0) {
    CO_RETURN_IF_ERROR(table.admit_request(group_id, request.generation()));
  }
  Result<HostedGroup*> group = table.find_group(group_id);
  if (!group) {
    CO_RETURN_IF_ERROR(table.check_capacity());
    CO_ASSIGN_OR_RETURN(group, table.add_group(request.layout(), request.known_status()));
    (*group)->receive_handoff(request);
  } else if ((*group)->get_life_cycle().is_in<group_state::Incoming>()) {
    if (!has_same_disks((*group)->get_attachment().get_ownership().get_layout(), request.layout())) {
      co_return make_error(
          ErrorCode::kFailedPrecondition,
          "the incoming export has another size or snapshot than the owner's; detach it: group_id={}",
          group_id);
    }
    (*group)->receive_handoff(request);
  }
  const IncomingMigration* incoming = (*group)->get_incoming();
  if (incoming == nullptr || incoming->get_id().migration_id() != request.migration_id()) {
    co_return make_error(ErrorCode::kUnavailable, "the host still has the group: group_id={}", group_id);
  }
  CO_ASSIGN_OR_RETURN(auto response, co_await incoming->get_prepare_result().wait());
  co_return Reply<wire::PrepareResponse>{std::move(response)};
}

Task<Result<Reply<wire::CacheUpdateResult>>> update_cache(GroupTable& table,
                                                          Call<wire::UpdateCacheRequest> call) {
  CO_ASSIGN_OR_RETURN(IncomingMigration * incoming, find_incoming(table, call.message.id()));
  CO_ASSIGN_OR_RETURN(auto result, incoming->update_cache(call.message, call.payload));
  co_return Reply<wire::CacheUpdateResult>{std::move(result)};
}

Task<Result<Reply<wire::Empty>>> write_memory_stream(GroupTable& table,
                                                     Call<wire::WriteMemoryStreamRequest> call) {
  CO_ASSIGN_OR_RETURN(IncomingMigration * incoming, find_incoming(table, call.message.id()));
  CO_ASSIGN_OR_RETURN(const auto tunnel, incoming->get_memory_receiver().get_tunnel());
  CO_RETURN_IF_ERROR(co_await tunnel->write_chunk(std::move(call.message), std::move(call.payload)));
  co_return Reply<wire::Empty>{};
}

Task<Result<Reply<wire::ReadMemoryStreamResponse>>> read_memory_stream(GroupTable& table,
                                                                       Call<wire::HandoffId> call) {
  CO_ASSIGN_OR_RETURN(IncomingMigration * incoming, find_incoming(table, call.message));
  CO_ASSIGN_OR_RETURN(const auto tunnel, incoming->get_memory_receiver().get_tunnel());
  Reply<wire::ReadMemoryStreamResponse> reply;
  CO_ASSIGN_OR_RETURN(*reply.message.mutable_data(), co_await tunnel->read_chunk());
  co_return reply;
}

Task<Result<Reply<wire::Empty>>> check_handoff(GroupTable& table, Call<wire::HandoffId> call) {
  CO_ASSIGN_OR_RETURN(IncomingMigration * incoming, find_incoming(table, call.message));
  CO_RETURN_IF_ERROR(co_await incoming->request_check().wait());
  co_return Reply<wire::Empty>{};
}

Task<Result<Reply<wire::CheckNetworkResponse>>> check_network(GroupTable& table, Call<wire::HandoffId> call) {
  CO_ASSIGN_OR_RETURN(IncomingMigration * incoming, find_incoming(table, call.message));
  CO_ASSIGN_OR_RETURN(auto response, incoming->poll_network());
  co_return Reply<wire::CheckNetworkResponse>{std::move(response)};
}

Task<Result<Reply<wire::Empty>>> admit_handoff(GroupTable& table, Call<wire::HandoffId> call) {
  CO_ASSIGN_OR_RETURN(IncomingMigration * incoming, find_incoming(table, call.message));
  incoming->record_admission();
  co_return Reply<wire::Empty>{};
}

Task<Result<Reply<wire::ReserveSwitchoverResponse>>> reserve_switchover(
    GroupTable& table, Call<wire::ReserveSwitchoverRequest> call) {
  CO_ASSIGN_OR_RETURN(IncomingMigration * incoming, find_incoming(table, call.message.id()));
  Reply<wire::ReserveSwitchoverResponse> reply;
  reply.message.set_is_granted(incoming->reserve_switchover(call.message.is_needed()));
  co_return reply;
}

Task<Result<Reply<wire::ScheduleCopyResponse>>> schedule_copy(GroupTable& table,
                                                              Call<wire::ScheduleCopyRequest> call) {
  CO_ASSIGN_OR_RETURN(IncomingMigration * incoming, find_incoming(table, call.message.id()));
  co_return Reply<wire::ScheduleCopyResponse>{incoming->schedule_copy(call.message.demand())};
}

Task<Result<Reply<wire::Empty>>> acquire_handoff(GroupTable& table, Call<wire::AcquireRequest> call) {
  CO_ASSIGN_OR_RETURN(IncomingMigration * incoming, find_incoming(table, call.message.id()));
  CO_RETURN_IF_ERROR(co_await incoming->request_acquire(std::move(call.message)).wait());
  co_return Reply<wire::Empty>{};
}

Reply<wire::GroupStatus> make_commit_reply(wire::GroupStatus status, const wire::CommitDetails& details) {
  return {std::move(status), BufferList(1, Buffer::copy_from(details.SerializeAsString()))};
}

Task<Result<Reply<wire::GroupStatus>>> commit_handoff(GroupTable& table, Call<wire::CommitRequest> call) {
  CO_ASSIGN_OR_RETURN(IncomingMigration * incoming, find_incoming(table, call.message.id()));
  const Duration timeout(std::min<uint64_t>(call.message.timeout_ns(), kMaxCommitTimeout.count()));
  const Future<wire::CommitDetails> details_future = incoming->get_commit_details();
  const std::optional<Result<>> resumed = co_await incoming->request_commit(call.message)
                                              .wait_until(timeout > 0s ? get_time() + timeout : kNoDeadline);
  wire::GroupStatus not_resumed;
  not_resumed.set_state(wire::GROUP_STATE_INCOMING);
  if (!resumed) {
    co_return make_commit_reply(std::move(not_resumed), {});
  }
  const wire::CommitDetails details = co_await details_future.wait();
  if (!details.surrender_cause().empty() && timeout > 0s) {
    co_return make_commit_reply(std::move(not_resumed), details);
  }
  CO_RETURN_IF_ERROR(*resumed);
  CO_ASSIGN_OR_RETURN(const HostedGroup* group, table.find_group(GroupId(call.message.id().group_id())));
  co_return make_commit_reply(group->get_status(), details);
}

Task<Result<Reply<wire::RevokeCommitResponse>>> revoke_commit(GroupTable& table, RevocationList& revocations,
                                                              Call<wire::HandoffId> call) {
  const uint64_t token = call.message.destination_token();
  if (const auto incoming = find_incoming(table, call.message);
      incoming && (*incoming)->can_revoke_commit()) {
    revocations.add_token(token);
    (*incoming)->revoke_commit();
  }
  Reply<wire::RevokeCommitResponse> reply;
  reply.message.set_is_revoked(revocations.has_token(token));
  co_return reply;
}

// Needs no token, because the source may abort before it has the response to its prepare request.
Task<Result<Reply<wire::AbortResponse>>> abort_handoff(GroupTable& table, Call<wire::HandoffId> call) {
  const std::string default_cause = "the source aborted the handoff";
  std::string cause = table.get_history().find_incoming_failure(MigrationId(call.message.migration_id()));
  IncomingMigration* incoming = find_any_incoming(table, GroupId(call.message.group_id()));
  if (incoming != nullptr && incoming->get_id().migration_id() == call.message.migration_id()) {
    incoming->request_abort({ErrorCode::kCancelled, default_cause});
    const Result<> result = co_await incoming->get_resume_result().wait();
    cause = result ? "" : result.error().message;
  }
  Reply<wire::AbortResponse> reply;
  reply.message.set_cause(cause == default_cause ? "" : cause);
  co_return reply;
}

}  // namespace

std::unique_ptr<Listener> divert_memory_channels(std::unique_ptr<Listener> listener, GroupTable& table,
                                                 TaskScope& link_probes) {
  return migration::create_memory_listener(
      std::move(listener), [&](const wire::HandoffId& id, std::unique_ptr<Stream> stream) -> Result<> {
        if (id.migration_id() == migration::kProbeMigrationId) {
          link_probes.spawn(migration::receive_link_probe(
              migration::get_memory_environment(table.get_environment()), std::move(stream)));
          return {};
        }
        ASSIGN_OR_RETURN(IncomingMigration * incoming, find_incoming(table, id));
        return incoming->get_memory_receiver().add_channel(std::move(stream));
      });
}

void register_handoff_requests(rpc::Server& server, GroupTable& table, RevocationList& revocations,
                               uint64_t incarnation, std::function<bool(GroupId)> is_local_group) {
  server.register_handler(
      wire::kPrepareHandoff,
      [&table, incarnation,
       is_local_group](Call<wire::PrepareRequest> call) -> Task<Result<Reply<wire::PrepareResponse>>> {
        if (!is_local_group(GroupId(call.message.layout().group_id()))) {
          co_return make_error(ErrorCode::kInvalidArgument,
                               "the connection's shard key does not match group_id={}",
                               call.message.layout().group_id());
        }
        // The controller may have withdrawn the migration, or cordoned the host, in the memory of that
        // process.
        if (const uint64_t known = call.message.known_status().incarnation();
            known != 0 && known != incarnation) {
          co_return make_error(ErrorCode::kFailedPrecondition,
                               "its daemon has restarted since migration_id={} was issued",
                               call.message.migration_id());
        }
        co_return co_await prepare_handoff(table, std::move(call.message));
      });
  server.register_handler(wire::kUpdateCache, std::bind_front(update_cache, std::ref(table)));
  server.register_handler(wire::kWriteMemoryStream, std::bind_front(write_memory_stream, std::ref(table)));
  server.register_handler(wire::kReadMemoryStream, std::bind_front(read_memory_stream, std::ref(table)));
  server.register_handler(wire::kCheckHandoff, std::bind_front(check_handoff, std::ref(table)));
  server.register_handler(wire::kCheckNetwork, std::bind_front(check_network, std::ref(table)));
  server.register_handler(
      wire::kMeasureLink,
      [&table](Call<wire::Empty> /*call*/) -> Task<Result<Reply<wire::MeasureLinkResponse>>> {
        Reply<wire::MeasureLinkResponse> reply;
        reply.message.set_migration_address(table.get_environment().migration_address);
        co_return reply;
      });
  server.register_handler(wire::kAdmitHandoff, std::bind_front(admit_handoff, std::ref(table)));
  server.register_handler(wire::kReserveSwitchover, std::bind_front(reserve_switchover, std::ref(table)));
  server.register_handler(wire::kScheduleCopy, std::bind_front(schedule_copy, std::ref(table)));
  server.register_handler(wire::kAcquireHandoff, std::bind_front(acquire_handoff, std::ref(table)));
  server.register_handler(wire::kCommitHandoff, std::bind_front(commit_handoff, std::ref(table)));
  server.register_handler(wire::kRevokeCommit,
                          std::bind_front(revoke_commit, std::ref(table), std::ref(revocations)));
  server.register_handler(wire::kAbortHandoff, std::bind_front(abort_handoff, std::ref(table)));
}

}  // namespace handoff::host
