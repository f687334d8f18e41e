#include "controller/storage/log_recovery.h"

#include "base/common/log.h"
#include "base/common/names.h"
#include "base/common/units.h"
#include "base/io/combinators.h"
#include "controller/catalog/catalog.h"
#include "controller/placement/replica_placement.h"
#include "controller/state/layer_chain.h"
#include "controller/state/layouts.h"
#include "controller/storage/layer_writer.h"
#include "protocol/catalog_ids.h"
#include "protocol/min_epoch.h"
#include "replication/repair/repair.h"

namespace handoff::controller {
namespace {

std::string describe_offsets(const stored::Volume& volume, LogId log_id) {
  if (!contains_value(volume.log_ids(), log_id)) {
    return "the space that an unfinished resize or snapshot has reserved";
  }
  if (volume.log_ids_size() == 1) {
    return "the whole disk";
  }
  const uint64_t offset = find_log_index(volume, log_id) * volume.segment_size();
  const uint64_t period = volume.log_ids_size() * volume.segment_size();
  return fmt::format(
      "the {} from offset {}{}", format_size(std::min(volume.segment_size(), volume.size() - offset)),
      format_size(offset), offset + period < volume.size() ? ", repeated every " + format_size(period) : "");
}

std::string_view describe_parent(const ChainParent& parent) {
  if (parent.layer_id != 0) {
    return "the layers below";
  }
  return parent.image_name.empty() ? "zeros" : "its base image";
}

// Returns the highest position that the log is known to have reached.
wire::Position get_seen_position(const Log& log) {
  return std::max({log.seen_position, wire::decode_position(log.record.final_position()),
                   wire::decode_position(log.record.known_end())});
}

// Returns nullptr unless the log has data of a sealed layer.
Layer* find_sealed_layer(Inventory& inventory, const stored::Log& log) {
  const auto entry = inventory.layers.find(LayerId(log.layer_id()));
  return entry != inventory.layers.end() && entry->second.is_sealed() &&
                 contains_value(entry->second.record.volume().log_ids(), log.id())
             ? &entry->second
             : nullptr;
}

wire::Position get_sealed_position(const Layer& layer, LogId log_id) {
  const stored::Volume& volume = layer.record.volume();
  return wire::decode_position(volume.sealed_positions(find_log_index(volume, log_id)));
}

}  // namespace

Task<bool> LogRecovery::plan_recovery(RecoveryCondition condition) {
  Inventory& inventory = context_.inventory;
  if (!logs_.find_live_log(log_id_)) {
    co_return false;
  }
  layout_ = build_labeled_log_layout(inventory, log_id_);
  recovery_.accepts_corrupt_tail = trigger_ == RecoveryTrigger::kCommand;
  if (trigger_ == RecoveryTrigger::kDeclaredLoss) {
    recovery_.down_ids = list_offline_ids(inventory, layout_);
  }
  Result<repair::Survey> survey =
      co_await repair::survey_replicas(context_.clients, layout_, recovery_.down_ids);
  if (!survey && survey.error().code != ErrorCode::kNotFound) {
    co_await logs_.adopt_newer_membership(layout_);
    const auto log = logs_.find_live_log(log_id_);
    if (!log || (*log)->record.membership_number() != layout_.membership().number()) {
      co_return co_await plan_recovery(condition);
    }
    report_.set_log_id(log_id_);
    report_.set_subject(fmt::format("log {}", log_id_));
    block_recovery(survey.error());
    co_return true;
  }
  if (!survey) {
    co_return false;
  }
  if (condition != RecoveryCondition::kAlways && !needs_recovery(*survey) &&
      !co_await repair::has_only_partial_sources(context_.clients, layout_, *survey)) {
    co_return false;
  }
  co_await add_learners(*survey);
  const Result<> inspection = co_await repair::find_mixed_replicas(context_.clients, log_id_, *survey);
  const auto log = logs_.find_live_log(log_id_);
  if (!log) {
    co_return false;
  }
  Result<> absent = inspection ? check_absent_members(**log, *survey) : inspection;
  report_.set_log_id(log_id_);
  const repair::ReplicaReply* source = survey->find_source();
  if (source != nullptr) {
    report_.set_source(source->server.name());
    *report_.mutable_position() = source->response->state().last();
    recovery_.minimum = source->get_last_position();
    recovery_.accepts_mixed_source = survey->mixed_server_ids.contains(ServerId(source->server.server_id()));
  }
  Result<> result = assess_loss(**log, source);
  // An absent member that may return comes first, because it may avoid the loss.
  if (!absent) {
    result = std::move(absent);
  }
  if (result && trigger_ == RecoveryTrigger::kDeclaredLoss) {
    result = check_no_loss_is_detected(**log, *survey);
    for (const repair::ReplicaReply& reply : survey->replies) {
      if (!reply.response && find_owning_disk(inventory, (*log)->record) != nullptr) {
        absent_ids_.emplace_back(reply.server.server_id());
      }
    }
  }
  if (result && interrupted_image_.empty()) {
    result = select_members(**log, *survey);
  }
  if (result && interrupted_image_.empty() && source != nullptr &&
      ((*log)->record.has_image() ||
       (trigger_ == RecoveryTrigger::kCommand && report_.data_loss() == v1::DATA_LOSS_NONE &&
        find_sealed_layer(inventory, (*log)->record) != nullptr))) {
    result = co_await assess_image_damage(*survey);
  }
  if (!result) {
    block_recovery(result.error());
  }
  co_return true;
}

void LogRecovery::block_recovery(const Error& cause) {
  report_.set_state(v1::RECOVERY_STATE_BLOCKED);
  report_.set_reason(sanitize_reason(cause.message));
}

Task<> LogRecovery::add_learners(repair::Survey& survey) const {
  const Inventory& inventory = context_.inventory;
  const auto log = logs_.find_live_log(log_id_);
  if (!log) {
    co_return;
  }
  std::vector<wire::StorageServer> servers;
  for (const ServerId server_id : decode_ids<ServerId>((*log)->record.nonmember_ids())) {
    const StorageServer& server = inventory.servers.at(server_id);
    const auto is_surveyed = [&](const repair::ReplicaReply& reply) {
      return reply.server.server_id() == server_id;
    };
    if (is_shard_online(server, log_id_) && std::ranges::none_of(survey.replies, is_surveyed)) {
      servers.push_back(server.get_descriptor());
    }
  }
  const repair::ReplicaCaller caller(context_.clients, log_id_);
  const auto probe_server = [&](const wire::StorageServer& server) {
    return caller.call(server, wire::kProbe);
  };
  repair::ReplicaReplies replies = co_await repair::call_servers(std::move(servers), probe_server);
  const bool has_source = survey.find_source() != nullptr;
  for (const repair::ReplicaReply& reply : replies) {
    if (!reply.has_replica() || !reply.has_status(wire::LOG_STATUS_UNKNOWN_LOG) ||
        reply.response->state().membership().number() != layout_.membership().number() ||
        !co_await repair::has_copied_data(context_.clients, log_id_, reply)) {
      continue;
    }
    const ServerId server_id{reply.server.server_id()};
    MoveHistory history;
    history.copied_bytes[server_id] =
        co_await repair::fetch_live_bytes(context_.clients, reply.server, log_id_);
    const auto current = logs_.find_live_log(log_id_);
    if (current && contains_value(repair_.list_logs_moving_to(server_id), log_id_)) {
      history.reserved_bytes =
          std::min(inventory.servers.at(server_id).learner_bytes, estimate_log_bytes(inventory, **current));
    }
    const auto can_replace = [&](const repair::ReplicaReply& member) {
      return !member.response &&
             is_valid_move(inventory, **current, {ServerId(member.server.server_id()), server_id}, history);
    };
    if (!has_source || (current && std::ranges::any_of(survey.replies, can_replace))) {
      survey.replies.push_back(reply);
    }
  }
  const auto get_position = [](const repair::ReplicaReply& reply) {
    return reply.has_replica() ? reply.get_last_position() : wire::Position();
  };
  if (const auto best = std::ranges::max_element(replies, {}, get_position);
      best != replies.end() &&
      get_position(*best) > get_position(*std::ranges::max_element(survey.replies, {}, get_position))) {
    survey.replies.push_back(*best);
  }
}

// Its position does not show that an image is complete.
Task<Result<>> LogRecovery::assess_image_damage(const repair::Survey& survey) {
  CO_ASSIGN_OR_RETURN(const auto lost, co_await repair::find_lost_sectors(context_.clients, log_id_, survey));
  if (lost.byte_count > 0) {
    report_.set_data_loss(lost.is_certain ? v1::DATA_LOSS_CERTAIN : v1::DATA_LOSS_POSSIBLE);
    report_.set_loss_description(
        fmt::format("{} bytes, the first at offset {}, which no complete replica has intact", lost.byte_count,
                    lost.first_offset));
  }
  co_return {};
}

bool LogRecovery::needs_recovery(const repair::Survey& survey) const {
  const wire::Membership& membership = layout_.membership();
  const auto has_answered = [&](const wire::StorageServer& server) {
    return repair::find_reply(survey.replies, server).response.has_value();
  };
  if (const auto log = logs_.find_live_log(log_id_); !log || !(*log)->record.is_created()) {
    return log && !wire::has_quorum(membership, has_answered);
  }
  // The repair creates a missing replica by itself, which may complete a trusted quorum. It promotes a
  // learner only beside a trusted quorum of the old members, unless a rollback has made a member a learner
  // again.
  wire::Membership old_membership = membership;
  old_membership.clear_next_members();
  const bool is_joint = !membership.next_members().empty();
  const auto can_be_restored = [&](const repair::ReplicaReply& reply) {
    if (reply.get_contribution() != wire::Contribution::kNone) {
      return false;
    }
    if (is_joint) {
      return survey.has_trusted_quorum(old_membership) ||
             (reply.is_missing() && std::ranges::count(membership.members(), reply.server.server_id(),
                                                       &wire::StorageServer::server_id) > 0);
    }
    return reply.is_missing() || reply.response->state().trust() != wire::REPLICA_TRUST_CONFIRMED;
  };
  const bool can_be_repaired = survey.has_quorum(membership) &&
                               std::ranges::all_of(wire::list_servers(membership), has_answered) &&
                               std::ranges::any_of(survey.replies, can_be_restored);
  return !survey.has_trusted_quorum(membership) && !can_be_repaired;
}

Task<> LogRecovery::run_recovery() {
  // A replacement that fails for lack of a quorum would remove the new replicas.
  const Result<> result = interrupted_image_.empty()
                              ? co_await repair_.run_exclusively(log_id_, force_recovery())
                              : images_.abandon_import(interrupted_image_);
  repair_.request_repair(log_id_);
  report_.set_state(result ? v1::RECOVERY_STATE_RECOVERED : v1::RECOVERY_STATE_FAILED);
  if (!result && result.error().code == ErrorCode::kCorruption &&
      trigger_ == RecoveryTrigger::kDeclaredLoss) {
    block_recovery(result.error());
  } else if (!result) {
    report_.set_reason(sanitize_reason(result.error().message));
  }
}

// A timeout is not enough: the recovery deletes the replica of a server that returns.
Result<> LogRecovery::check_absent_members(const Log& log, const repair::Survey& survey) const {
  for (const repair::ReplicaReply& reply : survey.replies) {
    const StorageServer& server = context_.inventory.servers.at(ServerId(reply.server.server_id()));
    if (!reply.response && !server.is_retired() && !is_declared_lost(server, log.record)) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "{0} does not answer and may have more; start it, or run 'handoff storage declare-lost {0}'",
          server.get_name());
    }
  }
  return {};
}

// A witness that shows more has quarantined a member, which then does not vote.
Result<> LogRecovery::check_no_loss_is_detected(const Log& log, const repair::Survey& survey) const {
  if (log.record.has_image()) {
    // No import succeeds before the catalog has its seal, but a lossy recovery can lose that record.
    if (!interrupted_image_.empty() &&
        !context_.inventory.images.at(interrupted_image_).record.needs_confirmation()) {
      return {};
    }
    return make_error(ErrorCode::kFailedPrecondition, "its replicas do not show that it is complete");
  }
  if (const Layer* layer = find_sealed_layer(context_.inventory, log.record);
      layer != nullptr && recovery_.minimum < get_sealed_position(*layer, log_id_)) {
    return make_error(ErrorCode::kFailedPrecondition, "no replica has the whole layer");
  }
  wire::Membership old_membership = layout_.membership();
  old_membership.clear_next_members();
  if (!survey.has_quorum(old_membership)) {
    return make_error(ErrorCode::kFailedPrecondition, "too few members vote");
  }
  for (const wire::StorageServer& member : old_membership.members()) {
    const repair::ReplicaReply& reply = repair::find_reply(survey.replies, member);
    std::string_view cause;
    if (!reply.is_ok()) {
      cause = contains_value(layout_.declared_lost_server_ids(), member.server_id()) ? "" : "does not vote";
    } else if (reply.get_contribution() == wire::Contribution::kSuspectVote) {
      cause = "has dropped a write that it may have acknowledged";
    } else if (survey.mixed_server_ids.contains(ServerId(member.server_id()))) {
      cause = "is partly copied";
    }
    if (!cause.empty()) {
      return make_error(ErrorCode::kFailedPrecondition, "the replica on {} {}", member.name(), cause);
    }
  }
  if (const wire::Position seen = get_seen_position(log);
      seen > recovery_.minimum || recovery_.accepts_mixed_source) {
    return make_error(ErrorCode::kFailedPrecondition, "no complete replica has record {} of epoch {}",
                      seen.sequence, seen.epoch);
  }
  return {};
}

Result<> LogRecovery::select_members(const Log& log, const repair::Survey& survey) {
  const Inventory& inventory = context_.inventory;
  repair::ReplicaReplies replies = survey.replies;
  const repair::ReplicaReply* source = survey.find_source();
  std::ranges::sort(replies, std::greater(), [&](const repair::ReplicaReply& reply) {
    return std::tuple(reply.response.has_value(),
                      source != nullptr && reply.server.server_id() == source->server.server_id(),
                      reply.has_replica() ? reply.get_last_position() : wire::Position(),
                      contains_value(log.record.member_ids(), reply.server.server_id()));
  });
  // A replica that is left out may be the only one to have promised its epoch.
  recovery_.promised_epoch = std::max(recovery_.promised_epoch, repair::get_max_promised_epoch(replies));
  replies.resize(std::min(replies.size(), wire::kReplicaCount), replies.front());
  Log selection = log;
  stored::Log& selected = Inventory::edit_without_saving(selection);
  selected.clear_member_ids();
  selected.clear_next_member_ids();
  size_t answering_count = 0;
  for (const repair::ReplicaReply& reply : replies) {
    ServerId server_id{reply.server.server_id()};
    selected.add_member_ids(server_id);
    // Without a replacement, a lost member stays until the repair finds one.
    if (!reply.response && trigger_ == RecoveryTrigger::kCommand) {
      server_id = select_replacement(inventory, context_.runtime, selection, server_id).value_or(server_id);
      *selected.mutable_member_ids()->rbegin() = server_id;
    }
    answering_count += reply.response || server_id != reply.server.server_id() ? 1 : 0;
    recovery_.members.push_back(inventory.servers.at(server_id).get_descriptor());
    report_.add_members(recovery_.members.back().name());
  }
  if (2 * answering_count <= recovery_.members.size()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "only {} of the {} replicas have a server; add a server in another failure domain",
                      answering_count, recovery_.members.size());
  }
  return {};
}

Result<> LogRecovery::assess_layer_loss(const Log& log, const repair::ReplicaReply* source) {
  Inventory& inventory = context_.inventory;
  const LayerId layer_id{log.record.layer_id()};
  report_.set_subject("a layer of " + describe_reader(inventory, layer_id));
  const Layer* const layer = find_sealed_layer(inventory, log.record);
  if (layer == nullptr) {
    const auto entry = inventory.layers.find(layer_id);
    if (entry != inventory.layers.end() && !entry->second.is_sealed()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the layer is being written; that fails within a minute, which deletes its logs");
    }
    return {};
  }
  if (const wire::Position sealed = get_sealed_position(*layer, log_id_);
      recovery_.minimum < sealed || recovery_.accepts_mixed_source) {
    report_.set_data_loss(source == nullptr ? v1::DATA_LOSS_TOTAL : v1::DATA_LOSS_CERTAIN);
    report_.set_loss_description(
        fmt::format("the layer's writes to {} after record {} of epoch {}, up to record {} of epoch {}; "
                    "every snapshot and "
                    "disk above it then reads older data there",
                    describe_offsets(layer->record.volume(), log_id_), recovery_.minimum.sequence,
                    recovery_.minimum.epoch, sealed.sequence, sealed.epoch));
  }
  return {};
}

// No read would ever reach the sealed position. The new volume ID keeps hosts from mixing the two contents.
void LogRecovery::truncate_layer(const stored::Log& log) {
  Layer* const layer = find_sealed_layer(context_.inventory, log);
  if (layer == nullptr || get_sealed_position(*layer, log_id_) <= recovery_.minimum) {
    return;
  }
  const uint64_t version = issue_chain_version(context_);
  const auto record = context_.inventory.edit_record(*layer);
  stored::Volume& volume = *record->mutable_volume();
  volume.set_id(context_.generate_id());
  *volume.mutable_sealed_positions(find_log_index(volume, log_id_)) =
      wire::encode_position(recovery_.minimum);
  record->set_chain_version(version);
  // The LayerCollector then sends the chain to the hosts.
  record->mutable_replaced();
}

Result<> LogRecovery::assess_loss(const Log& log, const repair::ReplicaReply* source) {
  Inventory& inventory = context_.inventory;
  const wire::Position position = recovery_.minimum;
  if (log.record.has_image()) {
    report_.set_subject("image " + log.record.image());
    // Its replicas cannot show where its logs end.
    if (images_.is_import_interrupted(log.record.image())) {
      interrupted_image_ = log.record.image();
      report_.set_data_loss(v1::DATA_LOSS_POSSIBLE);
      report_.set_loss_description("the image, whose import is not known to have finished; it is deleted");
      return {};
    }
    const Image* const image = inventory.find_image(log.record.image()).value_or(nullptr);
    if (image == nullptr) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "image {} is being imported; cancel the import or let it fail, which deletes its logs",
          log.record.image());
    }
    const stored::Volume& volume = image->record.volume();
    const int index = find_log_index(volume, log_id_);
    if (index < volume.sealed_positions_size() &&
        position < wire::decode_position(volume.sealed_positions(index))) {
      report_.set_data_loss(source == nullptr ? v1::DATA_LOSS_TOTAL : v1::DATA_LOSS_CERTAIN);
      return make_error(ErrorCode::kFailedPrecondition,
                        "no remaining replica has the whole image; import it again under another name");
    }
    return {};
  }
  const Disk* disk = find_owning_disk(inventory, log.record);
  if (disk == nullptr && log.record.has_layer_id()) {
    return assess_layer_loss(log, source);
  }
  const auto group = inventory.find_group(disk != nullptr ? disk->group_id : GroupId(log.record.group_id()));
  if (group) {
    recovery_.promised_epoch = Epoch((*group)->record.epoch());
    report_.set_vm((*group)->record.vm().name());
  }
  if (disk == nullptr) {
    report_.set_subject(group ? fmt::format("ownership of {} {}", (*group)->get_kind(), (*group)->get_name())
                              : "ownership");
    return {};
  }
  report_.set_subject("disk " + disk->record.name());
  recovery_.promised_epoch = std::max(recovery_.promised_epoch, Epoch(disk->record.released_epoch()));
  const std::string offsets = describe_offsets(
      log.record.has_disk() ? disk->record.volume()
                            : inventory.layers.at(LayerId(log.record.layer_id())).record.volume(),
      log_id_);
  const wire::Position seen_position = get_seen_position(log);
  if (source == nullptr) {
    report_.set_data_loss(v1::DATA_LOSS_TOTAL);
    report_.set_loss_description(fmt::format("all writes to {}, which then reads as {}", offsets,
                                             describe_parent(get_chain_parent(disk->record))));
  } else if (recovery_.accepts_mixed_source) {
    report_.set_data_loss(v1::DATA_LOSS_CERTAIN);
    report_.set_loss_description(
        fmt::format("some of the writes to {} after record {} of epoch {}; the source was partly copied, so "
                    "the disk mixes older and newer sectors in a way that no crash would leave",
                    offsets, position.sequence, position.epoch));
  } else if (seen_position > position) {
    report_.set_data_loss(v1::DATA_LOSS_CERTAIN);
    report_.set_loss_description(
        fmt::format("writes to {} after record {} of epoch {}; a replica was seen with record {} of epoch {}",
                    offsets, position.sequence, position.epoch, seen_position.sequence, seen_position.epoch));
  } else {
    report_.set_data_loss(v1::DATA_LOSS_POSSIBLE);
    report_.set_loss_description(
        fmt::format("writes to {} after record {} of epoch {}, if there were any; none was seen", offsets,
                    position.sequence, position.epoch));
  }
  if (source != nullptr &&
      contains_value(
          inventory.servers.at(ServerId(source->server.server_id())).record.status().damaged_log_ids(),
          log_id_)) {
    report_.mutable_loss_description()->append(
        "; the source also has damaged sectors, which read as EIO unless another replica has them");
  }
  return {};
}

Task<Epoch> LogRecovery::find_last_data_epoch(GroupId group_id) {
  const auto group = context_.inventory.find_group(group_id);
  if (!group) {
    co_return Epoch();
  }
  Epoch epoch;
  const auto probe_data_log = [&](wire::LogLayout log) -> Task<Result<>> {
    repair::ReplicaCaller caller(context_.clients, log);
    caller.skip_servers(recovery_.down_ids);
    for (const repair::ReplicaReply& reply : co_await caller.probe_servers(log.membership())) {
      if (reply.has_replica()) {
        epoch = std::max(epoch, reply.get_last_position().epoch);
      }
    }
    co_return {};
  };
  std::vector<Task<Result<>>> probes;
  const wire::GroupLayout layout = build_group_layout(context_.inventory, (*group)->record);
  for (const wire::DiskLayout& disk : layout.disks()) {
    for (const wire::LogLayout& log : disk.overlay().logs()) {
      probes.push_back(probe_data_log(log));
    }
  }
  std::ignore = co_await run_all(std::move(probes));
  co_return epoch;
}

// The catalog cannot record its own recovery beforehand. Its replicas and witnesses store the membership.
Task<> LogRecovery::sync_records() const {
  if (!wire::is_catalog_log_id(log_id_)) {
    co_await context_.inventory.sync();
  }
}

Task<Result<>> LogRecovery::force_recovery() {
  CO_ASSIGN_OR_RETURN(Log* const log, logs_.find_live_log(log_id_));
  for (const wire::StorageServer& server : recovery_.members) {
    if (!contains_value(log->indexed_server_ids, server.server_id()) &&
        !contains_value(log->record.nonmember_ids(), server.server_id())) {
      context_.inventory.edit_record(*log)->add_nonmember_ids(server.server_id());
    }
  }
  const GroupId group_id{log->record.group_id()};
  co_await sync_records();
  // Without the promise of a takeover that the catalog lacks, the deposed owner would regain its lease.
  const Epoch data_epoch = co_await find_last_data_epoch(group_id);
  recovery_.promised_epoch = std::max(recovery_.promised_epoch, data_epoch);
  // Neither membership numbers nor epochs rise by one per microsecond. If the clock is behind the known ones,
  // the stride alone skips those that a lossy recovery of the catalog has lost.
  const uint64_t wall_time_us = std::max(0ns, Duration(context_.get_wall_time_ns())) / 1us;
  const uint64_t max_used_number = std::max<uint64_t>(
      {wall_time_us, layout_.membership().number() + 1, recovery_.promised_epoch, recovery_.minimum.epoch});
  recovery_.min_membership_number = align_up(max_used_number + 1, wire::kMinEpochStride);
  CO_RETURN_IF_ERROR(co_await repair::force_recovery(context_.clients, layout_, recovery_,
                                                     std::bind_front(&LogRecovery::store_membership, this)));
  // Until here, the repetition of an interrupted recovery must report the same loss.
  CO_ASSIGN_OR_RETURN(Log* const recovered, logs_.find_live_log(log_id_));
  recovered->seen_position = {};
  truncate_layer(recovered->record);
  const auto record = context_.inventory.edit_record(*recovered);
  const auto is_lost = [this](const wire::LogPosition& position) {
    return wire::decode_position(position) > recovery_.minimum &&
           position.epoch() < recovery_.min_membership_number;
  };
  if (is_lost(record->final_position())) {
    record->clear_final_position();
  }
  if (is_lost(record->known_end())) {
    *record->mutable_known_end() = wire::encode_position(recovery_.minimum);
  }
  log_warning("recovered a log without a quorum: log_id={} subject={} source={} position=({}, {}) loss={}",
              log_id_, quote_text(report_.subject()), report_.source(), recovery_.minimum.epoch,
              recovery_.minimum.sequence, quote_text(report_.loss_description()));
  co_return {};
}

Task<Result<>> LogRecovery::store_membership(wire::Membership membership) {
  CO_ASSIGN_OR_RETURN(Log* const log, logs_.find_live_log(log_id_));
  if (log->record.membership_number() != layout_.membership().number()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the membership changed during the recovery: log_id={}", log_id_);
  }
  // A server that has missed an earlier recovery keeps that position.
  for (const ServerId server_id : absent_ids_) {
    Inventory::edit_without_saving(*log).mutable_recovered_positions()->insert(
        {server_id, wire::encode_position(recovery_.minimum)});
  }
  CO_RETURN_IF_ERROR(logs_.set_membership(*log, membership));
  co_await sync_records();
  if (wire::is_catalog_log_id(log_id_)) {
    wire::CatalogWitness witness;
    *witness.mutable_layout() = build_log_layout(context_.inventory, log_id_);
    context_.catalog.record_witness(witness);
  }
  co_return {};
}

}  // namespace handoff::controller
