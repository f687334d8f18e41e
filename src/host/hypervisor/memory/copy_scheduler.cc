#include "host/hypervisor/memory/copy_scheduler.h"

#include <algorithm>
#include <array>
#include <utility>

namespace handoff::hypervisor {
namespace {

// 1 Gbit/s. Too low a rate delays a start until the first sample, and too high a rate costs resent pages.
constexpr double kAssumedLinkBytesPerSecond = 125e6;
// The senders must be the same for this long, so that their windows have opened and their rates cover only
// that time.
constexpr Duration kSettlingDuration = kCopyRateWindow * 3 / 2;
constexpr double kMeasuredRateDecay = 0.8;
// Short copies overlap, which hides their fixed delays. A longer overlap gains nothing on a full link, and a
// guest that measured as quiet may not be.
constexpr Duration kMaxOverlapDuration = 1s;
// Orders the copies of idle guests by their remaining bytes.
constexpr double kIdleDirtyRate = 1e6;
constexpr double kMaxWaitSeconds = 1e6;

}  // namespace

CopyScheduler::CopyScheduler(uint64_t link_bytes_per_second, std::shared_ptr<const BandwidthLimiter> limiter)
    : link_bytes_per_second_(link_bytes_per_second), limiter_(std::move(limiter)) {}

CopyScheduler::Ticket CopyScheduler::take_ticket() {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.insert(entries_.end(), {.sequence_number = next_sequence_number_++});
  return {&*entry, [this, entry](Entry* /*entry*/) {
            const std::lock_guard release_lock(mutex_);
            if (std::ranges::count(senders_, entry->sequence_number) > 0) {
              limit_.cancel_probe();
            }
            entries_.erase(entry);
          }};
}

CopyScheduler::Decision CopyScheduler::update_copy(const Ticket& ticket, const wire::CopyDemand& demand,
                                                   TimePoint now) {
  const std::lock_guard lock(mutex_);
  if (const uint64_t limit = limiter_->get_bytes_per_second();
      std::exchange(bandwidth_limit_, limit) != limit) {
    measured_bytes_per_second_ = 0;
    limit_ = {};
  }
  Entry& copy = *ticket;
  if (copy.demand.stage() == wire::COPY_STAGE_WAITING && demand.stage() != wire::COPY_STAGE_WAITING) {
    copy.sequence_number = next_sequence_number_++;
  }
  copy.demand = demand;
  copy.update_time = now;

  Decision decision;
  auto dirty_bytes_per_second = static_cast<double>(demand.dirty_bytes_per_second());
  double preceding_bytes = 0;
  bool is_exclusive = demand.is_exclusive();
  for (const auto rank = get_rank(copy); const Entry& other : entries_) {
    decision.is_shared |= &other != &copy && other.is_sending(now);
    if (other.is_active(now) && get_rank(other) < rank) {
      ++decision.predecessor_count;
      dirty_bytes_per_second += static_cast<double>(other.demand.dirty_bytes_per_second());
      preceding_bytes += static_cast<double>(other.demand.remaining_bytes());
      is_exclusive |= other.demand.is_exclusive();
    }
  }
  const auto wait = std::chrono::duration_cast<Duration>(
      std::chrono::duration<double>(std::min(preceding_bytes / get_current_rate(), kMaxWaitSeconds)));
  const bool is_overlap_cheap = dirty_bytes_per_second <= kMaxDirtyShare * get_current_rate() &&
                                (demand.stage() != wire::COPY_STAGE_WAITING || wait <= kMaxOverlapDuration);
  const bool may_share = decision.predecessor_count < limit_.get_count() || is_overlap_cheap;
  decision.may_send = copy.may_send = decision.predecessor_count == 0 || (may_share && !is_exclusive);
  decision.expected_wait = decision.may_send ? 0s : wait;
  measure_senders(now);
  return decision;
}

double CopyScheduler::get_bytes_per_second() const {
  const std::lock_guard lock(mutex_);
  return get_current_rate();
}

// Returns 0 if it is unknown.
double CopyScheduler::get_link_rate() const {
  const auto [lower, higher] = std::minmax(link_bytes_per_second_, bandwidth_limit_);
  return static_cast<double>(lower == 0 ? higher : lower);
}

double CopyScheduler::get_current_rate() const {
  if (measured_bytes_per_second_ > 0) {
    return measured_bytes_per_second_;
  }
  return get_link_rate() > 0 ? get_link_rate() : kAssumedLinkBytesPerSecond;
}

std::tuple<int, double, uint64_t> CopyScheduler::get_rank(const Entry& entry) const {
  const wire::CopyDemand& demand = entry.demand;
  const auto dirty_rate = static_cast<double>(demand.dirty_bytes_per_second());
  if (demand.stage() == wire::COPY_STAGE_WAITING) {
    // A failed probe leaves its copy started and held, which costs least for the lowest dirty rate.
    return {4, limit_.is_probing() ? dirty_rate : 0, entry.sequence_number};
  }
  // Other copies wait for the end of the reservation, and a later pass of QEMU cannot be held for long.
  const std::array conditions{demand.stage() == wire::COPY_STAGE_SWITCHOVER, demand.is_exclusive(),
                              demand.stage() == wire::COPY_STAGE_LATER_PASS};
  // Smith's rule: this order minimizes the pages that the started guests dirty until their copies end.
  const double weighted_duration =
      static_cast<double>(demand.remaining_bytes()) / (dirty_rate + kIdleDirtyRate);
  return {static_cast<int>(std::ranges::find(conditions, true) - conditions.begin()),
          demand.is_exclusive() ? 0 : weighted_duration, entry.sequence_number};
}

void CopyScheduler::measure_senders(TimePoint now) {
  std::vector<uint64_t> senders;
  CopyLimit::Sample sample{.link_bytes_per_second = get_link_rate()};
  const Entry* last_sender = nullptr;
  for (const Entry& entry : entries_) {
    if (entry.is_sending(now)) {
      senders.push_back(entry.sequence_number);
      sample.bytes_per_second += static_cast<double>(entry.demand.sent_bytes_per_second());
      last_sender = last_sender == nullptr || get_rank(*last_sender) < get_rank(entry) ? &entry : last_sender;
    }
  }
  if (senders != senders_) {
    senders_ = std::move(senders);
    sender_change_time_ = now;
    measure_total_rate(now);
  }
  if (now < next_sample_time_ || sample.bytes_per_second == 0) {
    return;
  }
  // A rate can be too low until the senders have settled, but not too high.
  if (now < sender_change_time_ + kSettlingDuration) {
    if (sample.bytes_per_second > get_current_rate()) {
      measured_bytes_per_second_ = sample.bytes_per_second;
    }
    return;
  }
  next_sample_time_ = now + kCopyRateWindow;
  measured_bytes_per_second_ =
      std::max(sample.bytes_per_second, kMeasuredRateDecay * measured_bytes_per_second_);
  sample.other_bytes_per_second = std::max(measure_total_rate(now) - sample.bytes_per_second, 0.0);
  sample.copy_count = senders_.size();
  sample.last_dirty_bytes_per_second = static_cast<double>(last_sender->demand.dirty_bytes_per_second());
  limit_.record_sample(sample, now);
}

double CopyScheduler::measure_total_rate(TimePoint now) {
  const uint64_t total_bytes = limiter_->get_reserved_bytes();
  return static_cast<double>(total_bytes - std::exchange(total_bytes_, total_bytes)) /
         to_seconds(std::max<Duration>(now - std::exchange(total_time_, now), kCopyRateWindow));
}

}  // namespace handoff::hypervisor
