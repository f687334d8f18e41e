#pragma once

#include "replication/change_tracker.h"
#include "replication/replicated_log.h"
#include "replication/volume_store.h"

namespace handoff::replication {

// Maps a volume's segments to its logs.
class ReplicatedVolume final : public VolumeStore {
 public:
  // on_rejection is LogObserver::on_rejection of every log.
  ReplicatedVolume(PoolContext& context, const wire::VolumeLayout& layout,
                   const std::function<void()>& on_rejection = {});

  const std::vector<std::unique_ptr<ReplicatedLog>>& get_logs() const { return logs_; }
  std::vector<wire::Position> get_committed_positions() const;
  // Adopts newer memberships and sealed positions.
  void update_layout(const wire::VolumeLayout& layout);
  // Precondition: `layout` describes this volume.
  void copy_memberships_to(wire::VolumeLayout& layout) const;
  // Until this call, appends fail with kNotOwner.
  void enable_appends() { is_writable_ = true; }

  const VolumeGeometry& get_geometry() const override { return geometry_; }
  Task<Result<VolumeContents>> read(ByteRange range, wire::TrafficClass traffic_class) override;
  Task<Result<std::vector<Extent>>> read_allocation(ByteRange range) override;
  Task<Result<>> check_free_space(size_t log_index) override { return logs_[log_index]->check_free_space(); }
  Task<Result<>> wait_for_capacity(size_t log_index, uint64_t byte_count,
                                   wire::TrafficClass traffic_class) override;
  Future<Result<>> append(size_t log_index, std::vector<Extent> extents, BufferList data,
                          wire::TrafficClass traffic_class) override;
  void set_bulk_route(PayloadRoute route) override { bulk_route_ = route; }
  void set_flush_route(PayloadRoute route) override { flush_route_ = route; }
  void raise_priority(size_t log_index, wire::TrafficClass traffic_class) override;
  uint64_t get_record_size(size_t log_index, wire::TrafficClass traffic_class) const override;
  Duration estimate_flush_latency(size_t log_index) const override;
  wire::DiskDelta take_delta() override { return changes_.take_delta(get_committed_positions()); }
  void stop_change_tracking() override { changes_ = {}; }
  void raise_read_floor(size_t log_index, wire::Position floor) override;

 private:
  // Asks the log that has range.offset.
  Task<Result<VolumeContents>> read_first_log(ByteRange range, wire::TrafficClass traffic_class,
                                              bool allocation_only);

  VolumeGeometry geometry_;
  PayloadRoute bulk_route_ = PayloadRoute::kFanOut;
  PayloadRoute flush_route_ = PayloadRoute::kFanOut;
  bool is_writable_ = false;
  ChangeTracker changes_;
  std::vector<std::unique_ptr<ReplicatedLog>> logs_;
};

}  // namespace handoff::replication
