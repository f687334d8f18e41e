#pragma once

#include <absl/container/btree_map.h>

#include "tools/checker/format/event.h"
#include "tools/checker/violation.h"

namespace handoff::checker {

struct SectorRange {
  uint64_t first = 0;
  uint64_t end = 0;
};

// Who read, and when.
struct Observer {
  // The number of boots denotes a reader after a crash of the last one.
  size_t boot_index = 0;
  // Of the copy that read.
  uint64_t first_counter = 0;
  // The requests of that boot which had been submitted when the read completed.
  uint64_t submitted_count = 0;
  // Of the read request; empty for the final audit.
  std::optional<uint64_t> counter;
  std::string_view host_name;
};

// The contents that each sector of one disk may have, as the boots that used it are replayed in order.
class DiskModel {
 public:
  // `boots` are in ascending order. base_image_id is as in CheckOptions::fresh_disks, and empty if the
  // initial contents are unknown.
  DiskModel(DiskInfo disk, const std::vector<const CopyInfo*>& boots, std::optional<uint64_t> base_image_id);

  const DiskInfo& get_disk() const { return disk_; }
  size_t get_boot_count() const { return boots_.size(); }
  const std::string& get_last_vm_name() const { return boots_.back().vm_name; }
  // Disjoint, not adjacent, and ascending.
  std::vector<SectorRange> get_written_ranges() const;

  // The three stages of a write or discard.
  void mark_submitted(size_t boot_index, uint64_t counter, const Request& request);
  void mark_acknowledged(size_t boot_index, uint64_t counter, const Request& request);
  void mark_durable(size_t boot_index, uint64_t counter, const Request& request);

  // Adds a violation for each part of `range` in which `contents` is not permitted.
  void check_contents(SectorRange range, const SectorRun& contents, const Observer& observer,
                      ViolationList& violations) const;
  // The first read after a crash decides which of the unflushed writes survived.
  void record_recovered_contents(SectorRange range, const SectorRun& contents, const Observer& observer);

 private:
  // Orders all writes: by boot index and then by counter. 0 is the initial contents.
  using Version = uint64_t;

  struct Boot {
    uint64_t boot_id = 0;
    std::string vm_name;
    // One more than the counter of its latest write to this disk.
    uint64_t end_counter = 0;
  };

  struct SectorState {
    Version acknowledged = 0;
    // Flushed, or read after a crash.
    Version durable = 0;
    // The versions between `durable` and this one are known to have been lost in a crash.
    Version lost_end = 0;
    Version last_discard = 0;
    bool is_written = false;

    Version get_expected_version(size_t boot_index) const;
    bool is_permitted(Version version, size_t boot_index) const;
  };

  template <typename Function>
  void visit_range(SectorRange range, Function visit) const;
  template <typename Function>
  void update_range(SectorRange range, Function update);
  absl::btree_map<uint64_t, SectorState>::iterator split_at(uint64_t sector);

  bool is_own_data(const SectorRun& contents) const;
  bool can_be_initial(const SectorRun& contents, uint64_t sector) const;
  // Returns nullopt if the sector never had these contents.
  std::optional<Version> find_version(const SectorRun& contents, uint64_t sector, const SectorState& state,
                                      const Observer& observer) const;
  ViolationKind classify_unknown_contents(const SectorRun& contents, const Observer& observer) const;
  static ViolationKind classify_old_version(Version found, const SectorState& state,
                                            const Observer& observer);
  std::string format_version(Version version) const;

  DiskInfo disk_;
  std::optional<uint64_t> base_image_id_;
  std::vector<Boot> boots_;
  std::map<uint64_t, size_t> boot_indexes_;
  // A state applies from its key to the next key.
  absl::btree_map<uint64_t, SectorState> states_;
};

}  // namespace handoff::checker
