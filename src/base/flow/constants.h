#pragma once

// Every tuning constant between a guest's write and the device. docs/internals/flow-control.md states the
// model.

#include "base/common/clock.h"
#include "base/common/sizes.h"

namespace handoff::flow {

// Windows (base/flow/window.h). The flows of one class keep a bottleneck of capacity C at a queueing delay of
// kTargetDelay + kQueueBudget / C, whatever their number.

// Delay up to this is not congestion. It covers the jitter of an unloaded path, and urgent messages wait as
// long on a saturated link.
inline constexpr Duration kTargetDelay = 2ms;
// The bytes that the flows of a class keep queued beyond the target. They divide a bottleneck in proportion
// to their shares of it, and it guarantees them kQueueBudget / delay against traffic that does not yield.
inline constexpr uint64_t kQueueBudget = 256 * kKiB;
// The budgets of repairs or one migration's cache warming, and of scrubbing, relative to that of writeback.
inline constexpr double kRepairShare = 1.0 / 4;
inline constexpr double kBackgroundShare = 1.0 / 64;
// The part of a window's error that one round trip corrects. Feedback is a round trip late, so 1 oscillates.
inline constexpr double kWindowGain = 0.5;
// A standing queue delays all of this many consecutive transfers of a flow, and jitter only some, so a window
// follows the lowest of their delays. More samples delay the reaction to a queue.
inline constexpr size_t kDelaySampleCount = 3;
// Smaller transfers cost more CPU time per byte. A window below this is paced instead.
inline constexpr uint64_t kMinTransferSize = 64 * kKiB;
// Bounds the memory in flight on a path. It fills 25 Gbit/s up to a latency of 5 ms.
inline constexpr uint64_t kMaxWindowSize = 16 * kMiB;
// The base delay is the minimum of the current and the previous period. A saturated link's queue is never
// empty, so it grows by its standing delay in each period, which must therefore outlast a host's drain. A
// longer route is mistaken for congestion for that long.
inline constexpr Duration kBaseDelayPeriod = 5min;
// A flow that has sent nothing for this long is no longer counted, and restarts with one transfer.
inline constexpr Duration kFlowIdleTimeout = 500ms;

// Flushes and switchovers tolerate more delay than bulk traffic, which therefore yields to them.
inline constexpr Duration kUrgentTargetDelay = 2 * kTargetDelay;
// A flush continues as bulk traffic after this many bytes of a log, so that it cannot starve other guests.
inline constexpr uint64_t kMaxGuestFlushSize = 8 * kMiB;
// The default of --max-replica-wait: writeback outruns a replica whose latency exceeds that of its peers by
// this much. At its target queue, that is a server of less than about 10 MiB/s.
inline constexpr Duration kSlowReplicaLatency = 50ms;

// A single flow must keep a link busy on which one transfer takes longer than the target.
static_assert(kQueueBudget >= 2 * kMinTransferSize && kQueueBudget < kMaxWindowSize);
static_assert(kQueueBudget < kMaxGuestFlushSize);
static_assert(kBackgroundShare < kRepairShare && kRepairShare < 1);
static_assert(kUrgentTargetDelay < kSlowReplicaLatency && kSlowReplicaLatency < kFlowIdleTimeout &&
              kFlowIdleTimeout < kBaseDelayPeriod);

// The cache's write throttle (host/cache/write/write_throttle.h).

// A throttled guest dirties blocks at twice the writeback rate, down to this multiple of it. The fastest
// guest thus converges in about 3/2 of an idle guest's time. At 1/2 it is slowed for longer, and completes
// fewer writes.
inline constexpr double kMinThrottleFactor = 0.35;
// A throttled guest gets a reply this often, which leaves a margin to a stall of 100 ms.
inline constexpr Duration kMaxReplyInterval = 80ms;
// If that prevents convergence for this long, waiting for other migrations to end has not helped, and the
// interval grows to what storage needs for each write.
inline constexpr Duration kStarvationTimeout = 10s;

static_assert(kMinThrottleFactor < 1 && kTargetDelay < kMaxReplyInterval &&
              kMaxReplyInterval < kStarvationTimeout);

// The device (storage/engine/data_log/device_model.h). A shard has one bulk batch in flight, whose latency is
// the device's fixed cost and a transfer time. That latency bounds the wait of an urgent write.

// The least transfer time, or kUrgentTargetDelay after kFlowIdleTimeout without an urgent write. A batch is
// at least kMinTransferSize, of which its header adds 6%.
inline constexpr Duration kBatchTransferTime = 1ms;
// The transfer time is at least this multiple of the fixed cost, so that two shards saturate any device.
inline constexpr int kAmortizationFactor = 2;
// Bounds recovery's search for the headers after a damaged batch, so it may not shrink for stored data.
inline constexpr uint64_t kMaxBatchSize = 4 * kMiB;
// The most that one sample changes the estimated bandwidth, which therefore follows the median.
inline constexpr double kBandwidthStep = 1.125;
// The batches of a shard between two measurements of the fixed cost. Each costs under one batch of time.
inline constexpr int kProbeIntervalRoundCount = 32;
// The share of a backlog of flushes and handoffs, relative to writeback. Without a backlog they never wait.
inline constexpr double kUrgentShare = 16;
// Bulk appends wait once the index and the replay are this many checkpoints behind, or twice as many batches
// of kMaxBatchSize are queued. Guest appends wait at twice that.
inline constexpr size_t kBulkBacklogFactor = 4;

// Otherwise the windows take the batch in flight for congestion, and leave no backlog for the next.
static_assert(kBatchTransferTime < kTargetDelay);

// Garbage collection and defragmentation (storage/engine/reclamation/garbage_collector.h, defragmenter.h).
// They have kBackgroundShare of the device, and the share of writeback when space is low.

// The share of the reclaimed space that throttled appends get. The rest makes the free space grow.
inline constexpr double kReclaimedSpaceShare = 0.75;
// The free space and the retry times change without a notification.
inline constexpr Duration kCollectionPollInterval = 250ms;

}  // namespace handoff::flow
