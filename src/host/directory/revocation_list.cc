#include "host/directory/revocation_list.h"

#include <algorithm>

#include "base/common/log.h"
#include "host/directory/clean_stop_file.h"

namespace handoff::host {
namespace {

constexpr size_t kMaxRevokedTokenCount = 256;

}  // namespace

void RevocationList::load_tokens(const CleanStop& clean_stop) {
  const std::lock_guard lock(mutex_);
  tokens_.assign(clean_stop.revoked_tokens().begin(), clean_stop.revoked_tokens().end());
  save_tokens();
}

void RevocationList::copy_tokens(CleanStop& clean_stop) const {
  const std::lock_guard lock(mutex_);
  clean_stop.mutable_revoked_tokens()->Assign(tokens_.begin(), tokens_.end());
}

void RevocationList::add_token(uint64_t destination_token) {
  const std::lock_guard lock(mutex_);
  tokens_.push_back(destination_token);
  if (tokens_.size() > kMaxRevokedTokenCount) {
    tokens_.pop_front();
  }
  save_tokens();
}

bool RevocationList::has_token(uint64_t destination_token) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::count(tokens_, destination_token) > 0;
}

void RevocationList::save_tokens() const {
  if (store_ == nullptr || tokens_.empty()) {
    return;
  }
  CleanStop record;
  record.mutable_revoked_tokens()->Assign(tokens_.begin(), tokens_.end());
  if (const Result<> saved = store_->refresh_record(kRevocationRecordKey, record.SerializeAsString());
      !saved) {
    log_warning("a revocation would not survive a crash of the daemon: error={}", saved.error().message);
  }
}

}  // namespace handoff::host
