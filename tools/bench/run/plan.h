#pragma once

#include "tools/bench/scenario/scenario.h"

namespace handoff::bench {

struct PlannedImage {
  std::string name;
  uint64_t size = 0;
  // The argument of checker::fill_base_image. Never 0.
  uint64_t image_id = 0;
  // The disk of the QEMU guest, which has neither `size` nor image_id.
  bool is_qemu = false;
};

struct PlannedVm {
  std::string name;
  size_t class_index = 0;
  size_t host_index = 0;
  std::vector<std::string> disk_names;
  // The base image of get_root_disk_name().
  std::optional<size_t> image_index;
  bool is_qemu = false;

  // The test guest of QEMU mounts its last disk.
  const std::string& get_root_disk_name() const { return is_qemu ? disk_names.back() : disk_names.front(); }
};

// The resources of a run.
struct Plan {
  uint64_t seed = 0;
  std::string name_prefix;
  std::vector<PlannedImage> images;
  std::vector<PlannedVm> vms;
};

// Depends only on its arguments.
Plan make_plan(const Scenario& scenario, uint64_t seed, const std::string& name_prefix);

}  // namespace handoff::bench
