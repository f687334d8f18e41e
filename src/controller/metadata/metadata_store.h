#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/common/clock.h"
#include "base/common/result.h"
#include "base/common/sizes.h"
#include "base/io/executor.h"

namespace handoff::controller {

// With its default settings, etcd accepts 128 operations and 1.5 MiB in one transaction.
inline constexpr size_t kMaxTransactionMutationCount = 128;
inline constexpr size_t kMaxTransactionSize = 1280 * kKiB;
// Every transaction also writes the leader key and the catalog's marker.
inline constexpr size_t kMaxRecordMutationCount = kMaxTransactionMutationCount - 2;

// Serialized records by key.
using RecordMap = std::map<std::string, std::string>;

// Lets the event loop run during a loop over all records.
class RecordPacer {
 public:
  Task<> count_record() {
    if (++record_count_ % kRecordCountPerTurn == 0) {
      co_await sleep_for(0s);
    }
  }

 private:
  static constexpr uint64_t kRecordCountPerTurn = 1000;

  uint64_t record_count_ = 0;
};

struct Entry {
  std::string key;
  std::string value;
};

struct Mutation {
  std::string key;
  // nullopt deletes the key.
  std::optional<std::string> value;
  // If not 0, the key is deleted when this lease ends.
  int64_t lease_id = 0;

  size_t get_size() const { return key.size() + (value ? value->size() : 0); }
};

// Applies `mutations`, whose keys are distinct, only if guard_key has expected_value (nullopt: is absent).
struct Transaction {
  std::string guard_key;
  std::optional<std::string> expected_value;
  std::vector<Mutation> mutations;
};

struct StoreMember {
  std::string name;
  std::string address;
  bool is_up = false;
  bool is_leader = false;
  bool is_learner = false;
  std::vector<std::string> other_addresses;
  // What a controller has registered about itself. One of version 0.2 registers nothing.
  std::optional<std::string> description{};
};

// The changes of a range of keys, in the order of their commits. It must not outlive its store.
class ChangeStream {
 public:
  virtual ~ChangeStream() = default;

  // Returns the next changes, or none at `deadline`. After an error, changes may have been missed.
  virtual Task<Result<std::vector<Mutation>>> read_changes(TimePoint deadline) = 0;
};

// A linearizable key-value store with leases: etcd in production. Every call has a timeout. A call that
// failed may have taken effect, or may still take effect later.
class MetadataStore {
 public:
  virtual ~MetadataStore() = default;

  virtual Task<Result<int64_t>> grant_lease(Duration duration) = 0;
  // Fails with kNotFound if the lease has ended.
  virtual Task<Result<>> renew_lease(int64_t lease_id) = 0;
  virtual Task<Result<>> revoke_lease(int64_t lease_id) = 0;

  // Returns the first entries of [first_key, end_key) in key order; none only if the range is empty.
  virtual Task<Result<std::vector<Entry>>> read_page(std::string first_key, std::string end_key) = 0;
  // Returns the changes of [first_key, end_key) from some time before the return on.
  virtual Task<Result<std::unique_ptr<ChangeStream>>> watch_range(std::string first_key,
                                                                  std::string end_key) = 0;
  // Returns the value of guard_key afterwards, whether or not the mutations were applied.
  virtual Task<Result<std::optional<std::string>>> commit(Transaction transaction) = 0;

  virtual Task<Result<std::vector<StoreMember>>> list_members() = 0;
  // Returns the index of the last committed entry. Each commit adds one, and only a restore lowers it.
  virtual Task<Result<uint64_t>> read_raft_index() = 0;
};

// Returns the first key after all that start with `prefix`.
std::string get_prefix_end(std::string prefix);

// Returns every entry whose key starts with `prefix`, reading one page at a time.
// Precondition: `prefix` ends with '/'.
Task<Result<std::vector<Entry>>> read_prefix(MetadataStore& store, std::string prefix);

}  // namespace handoff::controller
