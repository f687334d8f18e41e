#include "tests/support/controller/memory_metadata_store.h"

#include <set>

#include "base/common/log.h"

namespace handoff::sim {
namespace {

// Small, so that every test loads several pages.
constexpr size_t kPageEntryCount = 100;

}  // namespace

Task<Result<>> MemoryMetadataStore::deliver_request() {
  co_await sleep_for(delay);
  if (!is_available) {
    co_await sleep_for(1s);
    co_return make_error(ErrorCode::kTimeout, "the metadata store is unavailable");
  }
  expire_leases();
  co_return {};
}

void MemoryMetadataStore::expire_leases() {
  const Duration now = simulation_.get_elapsed_time();
  if (std::erase_if(leases_, [now](const auto& entry) { return entry.second.expiry_time <= now; }) > 0) {
    std::erase_if(values_, [this](const auto& entry) {
      return entry.second.lease_id != 0 && !leases_.contains(entry.second.lease_id);
    });
  }
}

Task<Result<int64_t>> MemoryMetadataStore::grant_lease(Duration duration) {
  CO_RETURN_IF_ERROR(co_await deliver_request());
  leases_[++last_lease_id_] = {duration, simulation_.get_elapsed_time() + duration};
  co_return last_lease_id_;
}

Task<Result<>> MemoryMetadataStore::renew_lease(int64_t lease_id) {
  CO_RETURN_IF_ERROR(co_await deliver_request());
  const auto lease = leases_.find(lease_id);
  if (lease == leases_.end()) {
    co_return make_error(ErrorCode::kNotFound, "lease {} has ended", lease_id);
  }
  lease->second.expiry_time = simulation_.get_elapsed_time() + lease->second.duration;
  co_return {};
}

Task<Result<>> MemoryMetadataStore::revoke_lease(int64_t lease_id) {
  CO_RETURN_IF_ERROR(co_await deliver_request());
  leases_[lease_id] = {};
  expire_leases();
  co_return {};
}

Task<Result<std::vector<controller::Entry>>> MemoryMetadataStore::read_page(std::string first_key,
                                                                            std::string end_key) {
  CO_RETURN_IF_ERROR(co_await deliver_request());
  std::vector<controller::Entry> entries;
  for (auto entry = values_.lower_bound(first_key);
       entry != values_.end() && entry->first < end_key && entries.size() < kPageEntryCount; ++entry) {
    entries.push_back({entry->first, entry->second.text});
  }
  read_entry_count_ += entries.size();
  co_return entries;
}

class MemoryMetadataStore::WatchStream : public controller::ChangeStream {
 public:
  WatchStream(const MemoryMetadataStore& store, std::shared_ptr<Watch> watch)
      : store_(store), watch_(std::move(watch)) {}

  Task<Result<std::vector<controller::Mutation>>> read_changes(TimePoint deadline) override {
    if (watch_->changes.empty() && !watch_->has_ended) {
      co_await watch_->changed.wait_until(deadline);
    }
    co_await sleep_for(store_.delay);
    if (watch_->has_ended) {
      co_return make_error(ErrorCode::kUnavailable, "the metadata store has ended the watch");
    }
    co_return std::exchange(watch_->changes, {});
  }

 private:
  const MemoryMetadataStore& store_;
  const std::shared_ptr<Watch> watch_;
};

Task<Result<std::unique_ptr<controller::ChangeStream>>> MemoryMetadataStore::watch_range(
    std::string first_key, std::string end_key) {
  CO_RETURN_IF_ERROR(co_await deliver_request());
  auto watch = std::make_shared<Watch>();
  watch->first_key = std::move(first_key);
  watch->end_key = std::move(end_key);
  std::erase_if(watches_, std::mem_fn(&std::weak_ptr<Watch>::expired));
  watches_.push_back(watch);
  co_return std::make_unique<WatchStream>(*this, std::move(watch));
}

std::optional<std::string> MemoryMetadataStore::find_value(const std::string& key) const {
  const auto entry = values_.find(key);
  return entry == values_.end() ? std::nullopt : std::optional(entry->second.text);
}

std::optional<std::string> MemoryMetadataStore::apply_transaction(
    const controller::Transaction& transaction) {
  ++raft_index_;
  if (find_value(transaction.guard_key) == transaction.expected_value) {
    std::set<std::string> keys;
    size_t size = 0;
    for (const controller::Mutation& mutation : transaction.mutations) {
      HANDOFF_CHECK(keys.insert(mutation.key).second, "duplicate key in a transaction: key={}", mutation.key);
      size += mutation.key.size() + mutation.value.value_or("").size();
      if (mutation.value) {
        values_[mutation.key] = {*mutation.value, mutation.lease_id};
      } else {
        values_.erase(mutation.key);
      }
      for (const auto& entry : watches_) {
        if (const auto watch = entry.lock(); watch && !should_drop_changes &&
                                             mutation.key >= watch->first_key &&
                                             mutation.key < watch->end_key) {
          watch->changes.push_back(mutation);
          watch->changed.notify_all();
        }
      }
    }
    HANDOFF_CHECK(keys.size() <= 128 && size <= 1536 * kKiB,
                  "transaction exceeds etcd's limits: count={} size={}", keys.size(), size);
    written_bytes_ += size;
  }
  return find_value(transaction.guard_key);
}

Task<Result<std::optional<std::string>>> MemoryMetadataStore::commit(controller::Transaction transaction) {
  CO_RETURN_IF_ERROR(co_await deliver_request());
  for (const controller::Mutation& mutation : transaction.mutations) {
    if (mutation.lease_id != 0 && !leases_.contains(mutation.lease_id) &&
        find_value(transaction.guard_key) == transaction.expected_value) {
      co_return make_error(ErrorCode::kNotFound, "lease {} has ended", mutation.lease_id);
    }
  }
  const std::optional<std::string> guard_value = apply_transaction(transaction);
  co_await sleep_for(delay);
  if (lost_response_count > 0) {
    --lost_response_count;
    lost_transactions_.push_back(std::move(transaction));
    co_return make_error(ErrorCode::kTimeout, "the response of the metadata store was lost");
  }
  co_return guard_value;
}

void MemoryMetadataStore::replay_lost_transactions() {
  for (const controller::Transaction& transaction : lost_transactions_) {
    apply_transaction(transaction);
  }
}

Task<Result<std::vector<controller::StoreMember>>> MemoryMetadataStore::list_members() {
  CO_RETURN_IF_ERROR(co_await deliver_request());
  co_return std::vector<controller::StoreMember>{{.name = "etcd", .is_up = true, .is_leader = true}};
}

Task<Result<uint64_t>> MemoryMetadataStore::read_raft_index() {
  CO_RETURN_IF_ERROR(co_await deliver_request());
  co_return raft_index_;
}

MemoryMetadataStore::Backup MemoryMetadataStore::create_backup() const {
  Backup backup;
  for (const auto& [key, value] : values_) {
    if (value.lease_id == 0) {
      backup[key] = value.text;
    }
  }
  return backup;
}

void MemoryMetadataStore::restore_backup(const Backup& backup) {
  for (const auto& entry : std::exchange(watches_, {})) {
    if (const auto watch = entry.lock()) {
      watch->has_ended = true;
      watch->changed.notify_all();
    }
  }
  ++restore_count_;
  raft_index_ = 0;
  leases_.clear();
  values_.clear();
  for (const auto& [key, text] : backup) {
    values_[key].text = text;
  }
}

}  // namespace handoff::sim
