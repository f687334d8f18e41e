#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace handoff::checker {

// docs/reference/guests-and-checker.md defines each kind.
enum class ViolationKind {
  kStaleRead,
  kLostAcknowledgedWrite,
  kLostFlushedWrite,
  kStaleEpochWrite,
  kCorruptSector,
  kMisdirectedSector,
  kForeignSector,
  kTwoCopiesServed,
  kIoError,
  kIncompleteHistory,
};

// Fields that do not apply to the kind are empty.
struct Violation {
  ViolationKind kind = ViolationKind::kIncompleteHistory;
  std::string vm_name;
  std::string disk_name;
  // The first of the consecutive sectors that are wrong in the same way.
  std::optional<uint64_t> sector;
  std::string expected;
  std::string found;
  std::string detail;
};

// Counts all violations and keeps the first few of each kind.
class ViolationList {
 public:
  static constexpr uint64_t kMaxExamplesPerKind = 20;

  void add_violation(Violation violation);
  void merge(const ViolationList& other);

  uint64_t get_total_count() const;
  const std::map<ViolationKind, uint64_t>& get_counts() const { return counts_; }
  const std::vector<Violation>& get_examples() const { return examples_; }

 private:
  std::map<ViolationKind, uint64_t> counts_;
  std::vector<Violation> examples_;
};

// Returns a name such as "stale_read".
std::string_view get_violation_name(ViolationKind kind);
// Returns one line, without a line break.
std::string format_violation(const Violation& violation);
// Returns one line per example; empty if there is no violation.
std::string format_violations(const ViolationList& violations);

}  // namespace handoff::checker
