#include "controller/catalog/catalog.h"

#include "base/common/guards.h"
#include "base/common/log.h"
#include "base/io/backoff.h"
#include "protocol/catalog_witness.h"
#include "protocol/min_epoch.h"
#include "replication/repair/repair.h"

namespace handoff::controller {
namespace {

constexpr Duration kEpochCheckInterval = 1s;
// Every node that is up reports within this time.
constexpr Duration kWitnessTimeout = 2 * wire::kReportInterval + 500ms;
constexpr Duration kOutageCheckInterval = 100ms;

Failure make_read_only_error(std::string_view reason) {
  return make_error(ErrorCode::kFailedPrecondition, "the catalog is read-only: {}", reason);
}

}  // namespace

Catalog::Catalog(Runtime& runtime, std::string controller_name, LeaderElection& election, Schema schema)
    : runtime_(runtime),
      controller_name_(std::move(controller_name)),
      election_(election),
      schema_(std::move(schema)) {}

Task<Result<>> Catalog::load_cache(MetadataStore& store, std::optional<CachedRecords> contents) {
  if (!contents) {
    CO_ASSIGN_OR_RETURN(contents, co_await read_cached_records(store, schema_.key_prefixes));
  }
  cache_.set_contents(std::move(*contents));
  CO_RETURN_IF_ERROR(co_await witness_cache_.load_witnesses(store));
  CO_RETURN_IF_ERROR(co_await cache_.detect_restore(store));
  record_witness(cache_.get_marker().witness());
  if (cache_.is_consistent()) {
    loaded_position_ = wire::decode_position(cache_.get_marker().head_position());
  }
  co_return {};
}

const RecordMap& Catalog::get_records() const {
  static const RecordMap kNoRecords;
  return cache_.is_consistent() ? cache_.get_records().get_values() : kNoRecords;
}

bool Catalog::is_outdated() const {
  return !is_verified_ &&
         (cache_.get_marker().is_restored() || loaded_position_ < wire::decode_position(witness_.position()));
}

bool Catalog::needs_all_members() const {
  const stored::CatalogMarker& marker = cache_.get_marker();
  const wire::Position known_end = wire::decode_position(witness_.position());
  // A forced recovery that no transaction has followed has an operator's consent.
  const bool is_recovered = known_end.epoch < wire::get_min_epoch(witness_.layout().membership());
  return is_known_to_exist() && !is_unproven_end_accepted_ && !is_recovered &&
         (marker.is_restored() || wire::decode_position(marker.head_position()) < known_end);
}

void Catalog::accept_unproven_end() {
  log_warning("continuing the catalog without all members, on the operator's command");
  is_unproven_end_accepted_ = true;
  location_changed_.notify_all();
}

void Catalog::record_witness(const wire::CatalogWitness& witness) {
  if (!wire::merge_catalog_witness(witness_, witness)) {
    return;
  }
  if (holder_) {
    holder_->update_layout(witness_.layout());
  } else {
    // A replica has a transaction before etcd does, but never two.
    const auto compare_head = [this](const std::string& metadata) {
      if (stored::CatalogHead head;
          head.ParseFromString(metadata) && head.transaction_number() > get_transaction_number() + 1) {
        mark_outdated();
      }
    };
    LogHolder::Callbacks callbacks{std::bind_front(&Catalog::reserve_epoch, this),
                                   [this](const Error& cause) { set_status(Failure(cause)); }, compare_head};
    log_.emplace(holder_.emplace(runtime_, controller_name_, witness_.layout(), std::move(callbacks)));
  }
  location_changed_.notify_all();
}

void Catalog::update_server(const wire::StorageServer& server) {
  wire::CatalogWitness witness = witness_;
  wire::Membership& membership = *witness.mutable_layout()->mutable_membership();
  for (auto* members : {membership.mutable_members(), membership.mutable_next_members()}) {
    const auto member = std::ranges::find(*members, server.server_id(), &wire::StorageServer::server_id);
    if (member != members->end()) {
      *member = server;
    }
  }
  record_witness(witness);
  // A witness ignores the address of a server that is only a next member.
  if (holder_) {
    holder_->update_layout(witness.layout());
  }
}

void Catalog::add_evidence(const wire::LogLayout& log, wire::QuorumEvidence& evidence) {
  if (!is_known_to_exist() || needs_all_members() || (!is_verified_ && get_time() < witness_deadline_)) {
    return;
  }
  holder_->update_layout(log);
  evidence.end_source = wire::KnownEnd::kFromCatalog;
  evidence.end = std::max(wire::decode_position(witness_.position()), holder_->get_position());
}

void Catalog::record_layout(const wire::LogLayout& layout) {
  wire::CatalogWitness witness;
  *witness.mutable_layout() = layout;
  record_witness(witness);
}

void Catalog::record_found_log(const wire::LogLayout& layout) {
  was_log_found_ = true;
  mark_outdated();
  record_layout(layout);
  location_changed_.notify_all();
}

void Catalog::request_creation(const wire::LogLayout& layout) {
  requested_layout_ = layout;
  location_changed_.notify_all();
}

void Catalog::set_creation_blocker(std::string reason) {
  if (std::exchange(creation_blocker_, std::move(reason)) != creation_blocker_) {
    location_changed_.notify_all();
  }
}

void Catalog::set_status(Result<> status) {
  if (status && !writer_->check_writable()) {
    log_info("the catalog is writable: transaction_number={} epoch={}", log_->get_head().transaction_number(),
             holder_->get_epoch());
  } else if (!status && writer_->check_writable()) {
    log_warning("the catalog is read-only: cause={:?}", status.error().message);
  }
  writer_->set_status(status ? status : make_read_only_error(status.error().message));
}

Task<Result<>> Catalog::confirm_writable() {
  // The calls of a term can run before `run` has started, and after it has ended.
  const auto check_writable = [this]() -> Result<> {
    if (writer_ == nullptr) {
      return make_error(ErrorCode::kUnavailable, "the leader's term is starting or ending");
    }
    return writer_->check_writable();
  };
  CO_RETURN_IF_ERROR(check_writable());
  const Result<> quorum = co_await holder_->check_quorum();
  co_return quorum ? check_writable() : make_read_only_error(quorum.error().message);
}

void Catalog::restart_witness_timeout() { witness_deadline_ = get_time() + kWitnessTimeout; }

Task<Result<>> Catalog::run(MetadataWriter& writer) {
  writer_ = &writer;
  const ScopeExit forget_writer([this] { writer_ = nullptr; });
  restart_witness_timeout();
  Backoff backoff(20ms, 500ms);
  std::string logged_message;
  while (!election_.is_lost()) {
    const Result<OpenOutcome> outcome =
        std::exchange(is_log_open_, false) ? OpenOutcome::kRecordsAreCurrent : co_await open_log();
    is_damaged_ = !outcome && outcome.error().code == ErrorCode::kCorruption;
    if (outcome == OpenOutcome::kRecordsWereReplaced) {
      pending_transaction_.reset();
      requested_layout_.reset();
      is_log_open_ = true;
      co_return {};
    }
    if (outcome) {
      is_verified_ = true;
      backoff.reset_delay();
      logged_message.clear();
      set_status(Failure(co_await commit_transactions()));
      restart_witness_timeout();
    } else {
      set_status(Failure(outcome.error()));
      if (get_time() >= witness_deadline_ &&
          std::exchange(logged_message, outcome.error().message) != outcome.error().message) {
        log_warning("cannot open the catalog: cause={:?}", logged_message);
      }
    }
    co_await location_changed_.wait_until(get_time() + backoff.take_delay());
  }
  co_return Failure(co_await election_.wait_until_lost());
}

Task<Result<Catalog::OpenOutcome>> Catalog::open_log() {
  if (!election_.is_lease_valid()) {
    co_return make_error(ErrorCode::kUnavailable, "the leader's lease in etcd may have expired");
  }
  if (recovery_count_ > 0) {
    co_return make_error(ErrorCode::kUnavailable, "its log is being recovered");
  }
  if (requested_layout_ && !is_known_to_exist()) {
    CO_RETURN_IF_ERROR(co_await create_log());
  } else if (!is_known_to_exist() && !was_log_found_) {
    co_return make_error(ErrorCode::kFailedPrecondition, "it has not been found or created: {}",
                         creation_blocker_);
  }
  // If etcd is from a backup, the nodes know a later end.
  const bool is_end_confirmed =
      get_time() >= witness_deadline_ && (is_known_to_exist() || !was_log_found_) && !needs_all_members();
  Result<> opening = co_await log_->open({.max_epoch = Epoch(cache_.get_marker().max_epoch()),
                                          .known_end = wire::decode_position(witness_.position()),
                                          .is_end_confirmed = is_end_confirmed});
  if (!opening && needs_all_members()) {
    opening.error().message.insert(0, "etcd was restored, and does not know the last command; ");
  }
  CO_RETURN_IF_ERROR(opening);
  co_return co_await reconcile_cache();
}

// etcd first receives the queued records, so that the next leader resumes the creation of the same log.
Task<Result<>> Catalog::create_log() {
  while (writer_->has_mutations()) {
    CO_RETURN_IF_ERROR(co_await cache_.commit(writer_->take_transaction(), std::nullopt));
    writer_->finish_transaction();
  }
  record_layout(*requested_layout_);
  co_return co_await repair::resume_log_creation(clients_, witness_.layout());
}

Task<Result<Catalog::OpenOutcome>> Catalog::reconcile_cache() {
  const RecordSet& records = cache_.get_records();
  if (log_->get_head().epoch() < wire::get_min_epoch(holder_->get_layout().membership())) {
    co_return co_await continue_recovered_log();
  }
  if (!log_->has_head()) {
    CO_RETURN_IF_ERROR(co_await seed_log());
    co_return OpenOutcome::kRecordsAreCurrent;
  }
  // A pending transaction that the log already has is appended again, which changes nothing.
  const uint64_t log_hash = log_->get_head().content_hash();
  if (!is_guard_enabled("catalog_replay") ||
      (pending_transaction_ && log_hash == records.compute_hash_after(*pending_transaction_))) {
    co_return OpenOutcome::kRecordsAreCurrent;
  }
  if (cache_.is_consistent() && log_hash == records.get_hash()) {
    CO_RETURN_IF_ERROR(co_await commit_to_cache({}));
    co_return OpenOutcome::kRecordsAreCurrent;
  }
  is_verified_ = false;
  loaded_position_.reset();
  CO_RETURN_IF_ERROR(co_await replay_log());
  co_return OpenOutcome::kRecordsWereReplaced;
}

Task<Result<>> Catalog::seed_log() {
  if (is_known_to_exist() || was_log_found_) {
    co_return make_error(ErrorCode::kCorruption, "its log has lost all records: log_id={}",
                         witness_.layout().log_id());
  }
  CO_RETURN_IF_ERROR(co_await log_->write_snapshot(cache_.get_records(), get_transaction_number() + 1));
  log_info("created the catalog: log_id={} record_count={}", witness_.layout().log_id(),
           cache_.get_records().get_values().size());
  co_return co_await commit_to_cache({});
}

// After a crash between the two commits of a transaction, etcd lacks only that one.
Task<Result<>> Catalog::replay_log() {
  const RecordSet& records = cache_.get_records();
  CO_ASSIGN_OR_RETURN(std::vector<Mutation> mutations, co_await log_->read_last_transaction());
  if (!cache_.is_consistent() || records.compute_hash_after(mutations) != log_->get_head().content_hash()) {
    CO_ASSIGN_OR_RETURN(const RecordSet log_records, co_await log_->read_records());
    CO_RETURN_IF_ERROR(co_await schema_.check_records(log_records.get_values()));
    mutations = co_await records.compute_difference(log_records);
  }
  log_info(
      "replaying the catalog into etcd: etcd_transaction_number={} transaction_number={} change_count={}",
      get_transaction_number(), log_->get_head().transaction_number(), mutations.size());
  co_return co_await commit_to_cache(std::move(mutations));
}

// Returns when the log must be acquired again.
Task<Error> Catalog::commit_transactions() {
  set_status({});
  TimePoint check_time = get_time() + kEpochCheckInterval;
  while (true) {
    Result<> result;
    if (wire::decode_position(witness_.position()) > holder_->get_position()) {
      result = make_error(ErrorCode::kStaleEpoch, "a node knows a transaction of another leader");
    } else if (get_time() >= check_time) {
      const Result<bool> has_quorum = co_await holder_->check_epoch();
      if (!has_quorum) {
        co_return has_quorum.error();
      }
      if (*has_quorum) {
        set_status({});
      }
      check_time = get_time() + (*has_quorum ? kEpochCheckInterval : kOutageCheckInterval);
    } else if (pending_transaction_ || writer_->has_mutations()) {
      result = co_await commit_transaction();
    } else if (!log_->needs_compaction(cache_.get_records())) {
      co_await writer_->wait_for_mutations(check_time);
    }
    if (result && !pending_transaction_ && log_->needs_compaction(cache_.get_records())) {
      result = co_await log_->continue_compaction(cache_.get_records());
    }
    if (!result) {
      co_return result.error();
    }
  }
}

Task<Result<>> Catalog::commit_transaction() {
  if (!pending_transaction_) {
    pending_transaction_ = writer_->take_transaction();
  }
  if (!pending_transaction_->empty()) {
    CO_RETURN_IF_ERROR(co_await log_->append_transaction(
        *pending_transaction_, cache_.get_records().compute_hash_after(*pending_transaction_)));
    CO_RETURN_IF_ERROR(co_await commit_to_cache(std::move(*pending_transaction_)));
    set_status({});
  }
  pending_transaction_.reset();
  writer_->finish_transaction();
  co_return {};
}

// `mutations` give etcd the records of the log's head. Nodes learn the position only once etcd has it, so one
// that knows a later position proves that etcd lacks transactions.
Task<Result<>> Catalog::commit_to_cache(std::vector<Mutation> mutations) {
  if (!is_verified_) {
    std::ranges::transform(mutations, std::inserter(replaced_keys_, replaced_keys_.end()), &Mutation::key);
  }
  stored::CatalogMarker marker = cache_.get_marker();
  *marker.mutable_head() = log_->get_head();
  *marker.mutable_head_position() = wire::encode_position(holder_->get_position());
  *marker.mutable_witness()->mutable_layout() = holder_->get_layout();
  *marker.mutable_witness()->mutable_position() = marker.head_position();
  marker.clear_is_restored();
  CO_RETURN_IF_ERROR(co_await cache_.commit(std::move(mutations), marker));
  is_unproven_end_accepted_ = false;
  record_witness(marker.witness());
  co_return {};
}

Task<Result<>> Catalog::reserve_epoch(Epoch epoch) {
  stored::CatalogMarker marker = cache_.get_marker();
  marker.set_max_epoch(epoch);
  *marker.mutable_witness() = witness_;
  return cache_.commit({}, std::move(marker));
}

}  // namespace handoff::controller
