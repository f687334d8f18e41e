#pragma once

#include <map>
#include <set>

#include "tools/checker/format/event.h"

namespace handoff::checker {

struct RecordedCopy {
  CopyInfo info;
  std::string encoded_events;
  // Its log ends early.
  bool is_truncated = false;
};

// The copies of one boot of a VM, each after the copy that it resumed from. Never empty.
using RecordedBoot = std::vector<RecordedCopy>;

// The merged event logs of any number of hosts.
class History {
 public:
  // Reads history files, and directories that contain them at any depth. Guests may still be appending.
  // Unreadable input becomes a load error, which check_history reports as an incomplete history.
  static History load_files(const std::vector<std::string>& paths);

  // Adds a log without a file header.
  void add_log(std::string_view log, const std::string& log_name = "memory", bool is_truncated = false);
  // Removes the boots of all other VMs. Load errors remain.
  void retain_vms_with_prefix(std::string_view prefix);

  // The key is the boot ID.
  const std::map<uint64_t, RecordedBoot>& get_boots() const { return boots_; }
  std::set<std::string> get_vm_names() const;
  const std::vector<std::string>& get_load_errors() const { return load_errors_; }

 private:
  void find_files(const std::string& path, std::set<std::string>& file_paths);
  void add_file(const std::string& path);

  std::map<uint64_t, RecordedBoot> boots_;
  std::vector<std::string> load_errors_;
};

}  // namespace handoff::checker
