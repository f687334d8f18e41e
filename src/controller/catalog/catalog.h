#pragma once

#include <set>

#include "base/rpc/client_pool.h"
#include "controller/catalog/catalog_cache.h"
#include "controller/catalog/catalog_log.h"
#include "controller/catalog/witness_cache.h"
#include "controller/metadata/metadata_writer.h"
#include "protocol/trust.h"

namespace handoff::controller {

// The records of the cluster, for one leader. A log on storage is their authority, and etcd has a copy.
// docs/concepts/controller.md has the rules.
class Catalog {
 public:
  // What the catalog knows about its records.
  struct Schema {
    std::vector<std::string> key_prefixes;
    // Fails if a leader could not load `records`.
    std::function<Task<Result<>>(const RecordMap& records)> check_records;
    // Returns the changes that records need if later transactions may be lost. `records` pass check_records.
    std::function<Task<std::vector<Mutation>>(const RecordMap& records)> mark_records;
  };

  Catalog(Runtime& runtime, std::string controller_name, LeaderElection& election, Schema schema);

  // Must precede the other methods. It reads etcd's records unless `contents` has them.
  Task<Result<>> load_cache(MetadataStore& store, std::optional<CachedRecords> contents = std::nullopt);
  // etcd's records, or none if they are inconsistent. They change only during `run`.
  const RecordMap& get_records() const;

  // Acquires the log and commits the mutations of `writer`, which is read-only whenever that is impossible.
  // It succeeds once it has replaced the records with the log's. The caller must then discard everything that
  // it has derived from the earlier ones, and call it again with a new writer. It fails if the leadership is
  // lost, and must not be cancelled before that.
  Task<Result<>> run(MetadataWriter& writer);

  // For a caller of `run` that accepts the nodes' reports only from now on.
  void restart_witness_timeout();
  // The keys that `run` has changed in order to replace the records, since the last take_replaced_keys.
  bool has_replaced_keys() const { return !replaced_keys_.empty(); }
  std::set<std::string> take_replaced_keys() { return std::exchange(replaced_keys_, {}); }

  // Like MetadataWriter::check_writable, but it also probes the log. Fails unless `run` is running.
  Task<Result<>> confirm_writable();
  // This leader has found that get_records() are those of the log.
  bool is_verified() const { return is_verified_; }
  // get_records() are known to lack transactions, or are from a backup.
  bool is_outdated() const;
  uint64_t get_transaction_number() const { return cache_.get_marker().head().transaction_number(); }

  // The log's layout, whose log_id is 0 while it is unknown, and its known end.
  const wire::CatalogWitness& get_witness() const { return witness_; }
  // Precondition: `witness` is from a node of this cluster.
  void record_witness(const wire::CatalogWitness& witness);
  // Adopts the address of a member.
  void update_server(const wire::StorageServer& server);
  // Adds where the log ends. No later transaction commits under a membership that is older than that of
  // `log`.
  void add_evidence(const wire::LogLayout& log, wire::QuorumEvidence& evidence);
  // etcd has lost transactions, so the known end may precede one that had an effect. The vote of a rebooted
  // or virtual member then counts only if every member votes.
  bool needs_all_members() const;
  // Ends needs_all_members(), on an operator's command.
  void accept_unproven_end();
  WitnessCache& get_witness_cache() { return witness_cache_; }
  // Unlike the clients of a term, these also send requests while the catalog is read-only.
  rpc::ClientPool& get_clients() { return clients_; }

  // Whether any node or etcd knows a transaction of the log.
  bool is_known_to_exist() const { return witness_.position().sequence() != 0; }
  // A replica of `layout` has a head. Unlike a witness, it does not tell where the log ends.
  void record_found_log(const wire::LogLayout& layout);
  // Makes is_outdated() true until the log has replaced get_records().
  void mark_outdated() { loaded_position_.reset(); }
  // Creates the replicas of `layout` unless they exist. If the log then has no records, it receives etcd's
  // and those of the writer. Precondition: the cluster has no catalog with another membership.
  void request_creation(const wire::LogLayout& layout);
  // `reason` says why request_creation has not been called.
  void set_creation_blocker(std::string reason);

  // The remaining methods serve a forced recovery of the log, which gives it a minimum epoch above that of
  // its head. Whichever leader then opens the log continues it from the more advanced of the log and etcd.

  // The log has a quorum, but lacks the known end or usable records.
  bool is_damaged() const { return is_damaged_; }
  // This leader has held the log until now, so get_records() include every transaction that had an effect.
  bool has_all_transactions() const;
  // The position of get_records(), or nullopt if etcd has none that can replace the log's.
  std::optional<wire::Position> get_cache_position() const;
  // The log is not acquired during the lifetime of the result. With prefers_cache, etcd's records replace the
  // log's even if those are later.
  auto begin_recovery(bool prefers_cache) {
    prefers_cache_ = prefers_cache;
    ++recovery_count_;
    return ScopeExit([this] {
      --recovery_count_;
      location_changed_.notify_all();
    });
  }
  // The servers that an operator has declared lost while no record could store that, each with
  // accepts_data_loss. It outlasts a term.
  std::map<ServerId, bool>& get_declarations() { return declarations_; }

 private:
  enum class OpenOutcome { kRecordsAreCurrent, kRecordsWereReplaced };

  void record_layout(const wire::LogLayout& layout);
  Task<Result<OpenOutcome>> open_log();
  Task<Result<>> create_log();
  Task<Result<OpenOutcome>> reconcile_cache();
  Task<Result<OpenOutcome>> continue_recovered_log();
  Task<Result<RecordSet>> select_recovered_records();
  Task<Result<>> seed_log();
  Task<Result<>> replay_log();
  Task<Error> commit_transactions();
  Task<Result<>> commit_transaction();
  Task<Result<>> commit_to_cache(std::vector<Mutation> mutations);
  Task<Result<>> reserve_epoch(Epoch epoch);
  void set_status(Result<> status);

  Runtime& runtime_;
  const std::string controller_name_;
  LeaderElection& election_;
  const Schema schema_;
  rpc::ClientPool clients_{runtime_};
  CatalogCache cache_{election_};
  WitnessCache witness_cache_{election_};
  wire::CatalogWitness witness_;
  // Both exist once the log's layout is known.
  std::optional<LogHolder> holder_;
  std::optional<CatalogLog> log_;
  std::optional<wire::LogLayout> requested_layout_;
  bool was_log_found_ = false;
  std::string creation_blocker_ = "no storage server has reported";
  // Not null during `run`.
  MetadataWriter* writer_ = nullptr;
  // The transaction that was taken from the writer and is not yet in etcd.
  std::optional<std::vector<Mutation>> pending_transaction_;
  // The last call of `run` has left the log open.
  bool is_log_open_ = false;
  // When the nodes have had the time to report since the log was last open, or since the first call of `run`.
  TimePoint witness_deadline_ = kNoDeadline;
  bool is_verified_ = false;
  // Until is_verified_: the position of the records that the caller of `run` has, or nullopt if the log is
  // known to have other records.
  std::optional<wire::Position> loaded_position_;
  std::set<std::string> replaced_keys_;
  bool is_unproven_end_accepted_ = false;
  bool is_damaged_ = false;
  bool prefers_cache_ = false;
  int recovery_count_ = 0;
  std::map<ServerId, bool> declarations_;
  // Notified when an attempt to open the log may newly succeed.
  Condition location_changed_;
};

}  // namespace handoff::controller
