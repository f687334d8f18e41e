#include "storage/scrubber.h"

#include "common/log.h"
#include "protocol/limits.h"
#include "storage/peer_methods.h"
#include "storage/record_codec.h"

namespace handoff::storage {
namespace {

// Further corrupt ranges are found again by the next read or pass.
constexpr size_t kMaxScheduledRepairCount = 256;
// Also paces the scan of an index that has little data.
constexpr uint64_t kMinPageCost = 16 * kKiB;

}  // namespace

void Scrubber::start_passes(uint64_t bytes_per_second) { scope_.spawn(run_passes(bytes_per_second)); }

void Scrubber::schedule_repair(uint64_t log_id, uint64_t offset) {
  if (scheduled_repairs_.size() >= kMaxScheduledRepairCount ||
      !scheduled_repairs_.emplace(log_id, offset).second) {
    return;
  }
  scope_.spawn([this, log_id, offset]() -> Task<> {
    const Semaphore::Permit permit = co_await repair_mutex_.acquire();
    uint64_t verified_bytes = 0;
    for (uint64_t next_offset = offset; next_offset < kMaxDiskSize && verified_bytes < wire::kMaxReadSize;) {
      const auto page = co_await scrub_page(log_id, next_offset);
      if (!page) {
        break;
      }
      verified_bytes += page->verified_bytes;
      next_offset = page->next_offset;
    }
    scheduled_repairs_.erase({log_id, offset});
  });
}

Task<> Scrubber::run_passes(uint64_t bytes_per_second) {
  co_await sleep_for(kFirstPassDelay);
  while (true) {
    const TimePoint next_pass_time = get_time() + kMinPassInterval;
    std::vector<uint64_t> log_ids;
    for (const auto& [log_id, replica] : replicas_.get_entries()) {
      if (!replica.is_tombstone()) {
        log_ids.push_back(log_id);
      }
    }
    // A random start covers every log even if the server restarts more often than a pass completes.
    const size_t first_index = static_cast<uint32_t>(context_.runtime.generate_random());
    for (size_t index = 0; index < log_ids.size(); ++index) {
      co_await scrub_log(log_ids[(first_index + index) % log_ids.size()], bytes_per_second);
    }
    co_await sleep_until(next_pass_time);
  }
}

Task<> Scrubber::scrub_log(uint64_t log_id, uint64_t bytes_per_second) {
  for (uint64_t offset = 0; offset < kMaxDiskSize;) {
    const auto page = co_await scrub_page(log_id, offset);
    if (!page) {
      log_info("scrub ended early: log_id={} offset={} error={}", log_id, offset, page.error().message);
      co_return;
    }
    offset = page->next_offset;
    const uint64_t cost = std::max(page->verified_bytes, kMinPageCost);
    co_await sleep_for(Duration(1s) * static_cast<int64_t>(cost) / static_cast<int64_t>(bytes_per_second));
    // If the credit queue is full, the scrub rate is the only limit.
    std::ignore = co_await context_.credits.acquire_credit({}, wire::TRAFFIC_CLASS_PREFETCH, cost);
  }
}

Task<Result<engine::ScrubResult>> Scrubber::scrub_page(uint64_t log_id, uint64_t offset) {
  CO_ASSIGN_OR_RETURN(auto page, co_await context_.engine.scrub(log_id, {offset, kMaxDiskSize - offset}));
  context_.statistics.scrubbed_bytes += page.verified_bytes;
  for (const engine::VersionedExtent& extent : page.corrupt_extents) {
    co_await repair_range(log_id, extent.range);
  }
  co_return std::move(page);
}

Task<> Scrubber::repair_range(uint64_t log_id, ByteRange range) {
  ++context_.statistics.corrupt_range_count;
  for (const wire::StorageServer& peer :
       wire::list_servers(replicas_.find_entry(log_id)->get_attributes().membership())) {
    if (peer.server_id() == context_.server_id) {
      continue;
    }
    if (const auto repaired_size = co_await copy_range(log_id, range, peer);
        repaired_size && *repaired_size == range.length) {
      ++context_.statistics.repaired_range_count;
      log_warning("repaired a corrupt range: log_id={} offset={} length={} source={}", log_id, range.offset,
                  range.length, peer.name());
      co_return;
    }
  }
  log_error("no reachable peer has this version of a corrupt range: log_id={} offset={} length={}", log_id,
            range.offset, range.length);
}

Task<Result<uint64_t>> Scrubber::copy_range(uint64_t log_id, ByteRange range, wire::StorageServer peer) {
  wire::ReadVersionedRequest request;
  request.set_log_id(log_id);
  *request.mutable_minimum() = wire::encode_position(context_.engine.find_log(log_id)->applied);
  request.set_offset(range.offset);
  request.set_length(range.length);
  CO_ASSIGN_OR_RETURN(const auto reply, co_await context_.call_peer(peer, log_id, wire::kReadVersioned,
                                                                    request, wire::TRAFFIC_CLASS_GUEST));
  CO_ASSIGN_OR_RETURN(engine::ExtentData data, decode_page(reply));
  co_return co_await context_.engine.repair(log_id, std::move(data));
}

}  // namespace handoff::storage
