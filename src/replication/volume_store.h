#pragma once

#include <vector>

#include "base/common/extent.h"
#include "base/common/result.h"
#include "base/io/sync.h"
#include "base/memory/buffer.h"
#include "protocol/cache.pb.h"
#include "protocol/position.h"
#include "protocol/storage.pb.h"

namespace handoff::replication {

struct VolumeGeometry {
  VolumeId volume_id;
  uint64_t size = 0;
  uint64_t segment_size = 0;
  size_t log_count = 0;

  size_t get_log_index(uint64_t offset) const { return offset / segment_size % log_count; }
};

struct VolumeContents {
  // Contiguous from the start of the requested range.
  std::vector<Extent> extents;
  // The concatenation of the data extents.
  Buffer data;
};

enum class PayloadRoute {
  // The host sends a copy to each replica.
  kFanOut,
  // It sends one copy, which that replica forwards. This costs latency and storage CPU time.
  kForwarded,
  // Forwarded while the network is the bottleneck on the paths to all replicas.
  kAutomatic,
};

// A disk's overlay or an image on replicated storage, as the cache sees it. Operations retry through
// server failures without a deadline; they fail only if ownership is lost or no replica has valid data.
class VolumeStore {
 public:
  virtual ~VolumeStore() = default;

  virtual const VolumeGeometry& get_geometry() const = 0;

  // Returns committed data that includes the read floor and every record committed before this call.
  // Precondition: `range` is inside one segment, and range.length <= kMaxReadSize.
  virtual Task<Result<VolumeContents>> read(ByteRange range, wire::TrafficClass traffic_class) = 0;
  // Like read, without data, for a range of any length and in any segments. It may cover only a non-empty
  // prefix.
  virtual Task<Result<std::vector<Extent>>> read_allocation(ByteRange range) = 0;

  // Fails with kNoSpace if a responsive replica of the log has only reserved space left, or refuses it for
  // its growth.
  virtual Task<Result<>> check_free_space(size_t log_index) = 0;
  // Must precede each append, without a suspension in between. Bulk traffic waits until the log's earlier
  // records are on their way to every healthy replica, and guest traffic only if a quorum is far behind.
  // Switchover traffic never waits. If byte_count > 0, it also fails as check_free_space does. A
  // discard does not wait behind records that full servers refuse, and fails with kNoSpace behind too many.
  virtual Task<Result<>> wait_for_capacity(size_t log_index, uint64_t byte_count,
                                           wire::TrafficClass traffic_class) = 0;
  // Assigns the log's next sequence before it returns. Futures become ready in sequence order, when the
  // record has committed or ownership is lost. Preconditions: `extents` are sorted, disjoint and in
  // segments of this log; the record is within the limits of protocol/limits.h.
  virtual Future<Result<>> append(size_t log_index, std::vector<Extent> extents, BufferList data,
                                  wire::TrafficClass traffic_class) = 0;
  // Applies to later appends of a bulk class. The initial route is kFanOut.
  virtual void set_bulk_route(PayloadRoute route) = 0;
  // The same for the switchover and guest classes, and for the records that raise_priority raises.
  virtual void set_flush_route(PayloadRoute route) = 0;
  // Raises the log's uncommitted records to at least traffic_class.
  virtual void raise_priority(size_t log_index, wire::TrafficClass traffic_class) = 0;
  // The record size that suits the paths to the log's replicas and their devices.
  virtual uint64_t get_record_size(size_t log_index, wire::TrafficClass traffic_class) const = 0;
  // The commit latency that a flush would see now. It rises while storage does not answer.
  virtual Duration estimate_flush_latency(size_t log_index) const = 0;

  // Source of a handoff: returns what has committed since the previous call. The first call starts
  // change tracking and returns is_everything_changed.
  virtual wire::DiskDelta take_delta() = 0;
  virtual void stop_change_tracking() = 0;

  // Destination of a handoff: later reads of the log include the committed position `floor`.
  virtual void raise_read_floor(size_t log_index, wire::Position floor) = 0;
};

}  // namespace handoff::replication
