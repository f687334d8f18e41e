#include "storage/engine/reclamation/growth_limiter.h"

#include "protocol/catalog_ids.h"

namespace handoff::engine {
namespace {

// Every response lists the refused logs. The others continue until the device is full.
constexpr size_t kMaxRefusedLogCount = 64;
// The estimate of the space varies by a few segments, which must not stop a log that has hardly grown.
constexpr int64_t kMinAllowanceDivisor = 8;

}  // namespace

void GrowthLimiter::record_append(LogId log_id) {
  if (!engine_.options.limits_growth || !get_growth_allowance()) {
    initial_sizes_.clear();
    highest_growth_.clear();
  } else if (!initial_sizes_.contains(log_id) && !wire::is_catalog_log_id(log_id)) {
    if (const std::optional<uint64_t> size = engine_.get_live_bytes(log_id)) {
      initial_sizes_.emplace(log_id, *size);
    }
  }
}

std::vector<LogId> GrowthLimiter::list_refused_logs() {
  const std::optional<int64_t> allowance = initial_sizes_.empty() ? std::nullopt : get_growth_allowance();
  if (!allowance) {
    return {};
  }
  if (checkpoint_count_ != engine_.statistics.checkpoint_count) {
    checkpoint_count_ = engine_.statistics.checkpoint_count;
    update_growth();
  }
  std::vector<LogId> log_ids;
  for (const Growth& growth : highest_growth_) {
    if (growth.byte_count <= *allowance) {
      break;
    }
    log_ids.push_back(growth.log_id);
  }
  return log_ids;
}

std::optional<int64_t> GrowthLimiter::get_growth_allowance() const {
  const SegmentPool& segments = engine_.segments;
  if (segments.is_free_space_unknown()) {
    return std::nullopt;
  }
  const auto reserve_bytes = static_cast<int64_t>(segments.get_reserve_bytes());
  auto available_bytes = static_cast<int64_t>(segments.get_free_bytes());
  // Otherwise the garbage is padding, which its copies would need again.
  if (collector_.can_reclaim_space()) {
    available_bytes += engine_.get_device_space().reclaimable_bytes +
                       std::clamp<int64_t>(collector_.get_duplicated_bytes(), 0, reserve_bytes);
  }
  if (available_bytes >= static_cast<int64_t>(SpaceLevel::kLow) * reserve_bytes) {
    return std::nullopt;
  }
  return std::max((available_bytes - static_cast<int64_t>(SpaceLevel::kFull) * reserve_bytes) / 2,
                  reserve_bytes / kMinAllowanceDivisor);
}

void GrowthLimiter::update_growth() {
  highest_growth_.clear();
  for (const auto& [log_id, initial_size] : initial_sizes_) {
    if (const uint64_t size = engine_.get_live_bytes(log_id).value_or(0); size > initial_size) {
      highest_growth_.push_back({static_cast<int64_t>(size - initial_size), log_id});
    }
  }
  std::ranges::sort(highest_growth_, std::greater(), &Growth::byte_count);
  highest_growth_.resize(std::min(highest_growth_.size(), kMaxRefusedLogCount));
}

}  // namespace handoff::engine
