#pragma once

#include <vector>

#include "common/buffer.h"
#include "common/extent.h"
#include "common/result.h"
#include "io/sync.h"
#include "protocol/cache.pb.h"
#include "protocol/position.h"
#include "protocol/storage.pb.h"

namespace handoff::replication {

struct VolumeGeometry {
  uint64_t volume_id = 0;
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
  // Like read, without data and without the length limit. It may cover only a non-empty prefix.
  virtual Task<Result<std::vector<Extent>>> read_allocation(ByteRange range) = 0;

  // Must precede each append. Switchover and guest traffic do not wait for storage; bulk traffic waits
  // for its share of every healthy replica. Fails with kNoSpace if byte_count > 0 and the pool is full.
  virtual Task<Result<>> acquire_credit(size_t log_index, uint64_t byte_count, uint64_t extent_count,
                                        wire::TrafficClass traffic_class) = 0;
  // Assigns the log's next sequence before it returns. Futures become ready in sequence order, when the
  // record has committed or ownership is lost. Preconditions: `extents` are sorted, disjoint and in
  // segments of this log; the record is within the limits of protocol/limits.h.
  virtual Future<Result<>> append(size_t log_index, std::vector<Extent> extents, BufferList data,
                                  wire::TrafficClass traffic_class) = 0;
  // Applies to later appends of a bulk class. The initial route is kFanOut.
  virtual void set_bulk_route(PayloadRoute route) = 0;
  // Raises the log's uncommitted records to at least traffic_class.
  virtual void raise_priority(size_t log_index, wire::TrafficClass traffic_class) = 0;
  // The largest bulk record that does not delay other disks' urgent commits on the log's replicas.
  virtual uint64_t get_bulk_record_size(size_t log_index) const = 0;

  // Source of a handoff: returns what has committed since the previous call. The first call starts
  // change tracking and returns is_everything_changed.
  virtual wire::DiskDelta take_delta() = 0;
  virtual void stop_change_tracking() = 0;

  // Destination of a handoff: later reads of the log include the committed position `floor`.
  virtual void raise_read_floor(size_t log_index, wire::Position floor) = 0;
};

}  // namespace handoff::replication
