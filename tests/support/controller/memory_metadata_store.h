#pragma once

#include <map>

#include "base/io/sync.h"
#include "controller/metadata/metadata_store.h"
#include "tests/support/simulator/simulation.h"

namespace handoff::sim {

// A model of an etcd cluster, with etcd's transaction limits. Controllers on any node may share it.
class MemoryMetadataStore : public controller::MetadataStore {
 public:
  using Backup = std::map<std::string, std::string>;

  explicit MemoryMetadataStore(Simulation& simulation) : simulation_(simulation) {}

  Task<Result<int64_t>> grant_lease(Duration duration) override;
  Task<Result<>> renew_lease(int64_t lease_id) override;
  Task<Result<>> revoke_lease(int64_t lease_id) override;
  Task<Result<std::vector<controller::Entry>>> read_page(std::string first_key, std::string end_key) override;
  Task<Result<std::unique_ptr<controller::ChangeStream>>> watch_range(std::string first_key,
                                                                      std::string end_key) override;
  Task<Result<std::optional<std::string>>> commit(controller::Transaction transaction) override;
  Task<Result<std::vector<controller::StoreMember>>> list_members() override;
  Task<Result<uint64_t>> read_raft_index() override;

  // A backup omits the keys that have a lease, and a restoration ends every lease and every watch, and
  // starts a new Raft log.
  Backup create_backup() const;
  void restore_backup(const Backup& backup);
  uint64_t get_restore_count() const { return restore_count_; }
  // Delivers every transaction whose response was lost a second time.
  void replay_lost_transactions();
  uint64_t get_written_bytes() const { return written_bytes_; }
  uint64_t get_read_entry_count() const { return read_entry_count_; }

  bool is_available = true;
  // The next transactions take effect, but time out.
  size_t lost_response_count = 0;
  // While it is set, watches miss the changes without an error.
  bool should_drop_changes = false;
  // Applies to the request and again to the response.
  Duration delay = 500us;

 private:
  struct Value {
    std::string text;
    int64_t lease_id = 0;
  };
  struct Lease {
    Duration duration;
    Duration expiry_time;
  };
  // A watch omits the expiry of keys.
  struct Watch {
    std::string first_key;
    std::string end_key;
    std::vector<controller::Mutation> changes;
    bool has_ended = false;
    Condition changed;
  };
  class WatchStream;

  Task<Result<>> deliver_request();
  std::optional<std::string> apply_transaction(const controller::Transaction& transaction);
  std::optional<std::string> find_value(const std::string& key) const;
  void expire_leases();

  Simulation& simulation_;
  std::map<std::string, Value> values_;
  std::map<int64_t, Lease> leases_;
  std::vector<controller::Transaction> lost_transactions_;
  int64_t last_lease_id_ = 0;
  uint64_t raft_index_ = 0;
  uint64_t restore_count_ = 0;
  uint64_t written_bytes_ = 0;
  uint64_t read_entry_count_ = 0;
  std::vector<std::weak_ptr<Watch>> watches_;
};

}  // namespace handoff::sim
