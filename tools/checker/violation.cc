#include "tools/checker/violation.h"

#include <fmt/format.h>

#include <algorithm>

namespace handoff::checker {

void ViolationList::add_violation(Violation violation) {
  if (counts_[violation.kind]++ < kMaxExamplesPerKind) {
    examples_.push_back(std::move(violation));
  }
}

void ViolationList::merge(const ViolationList& other) {
  for (const Violation& violation : other.examples_) {
    add_violation(violation);
  }
  for (const auto& [kind, count] : other.counts_) {
    counts_[kind] += count - std::min(count, kMaxExamplesPerKind);
  }
}

uint64_t ViolationList::get_total_count() const {
  uint64_t total_count = 0;
  for (const auto& [kind, count] : counts_) {
    total_count += count;
  }
  return total_count;
}

std::string_view get_violation_name(ViolationKind kind) {
  constexpr std::string_view kNames[] = {"stale_read",        "lost_acknowledged_write", "lost_flushed_write",
                                         "stale_epoch_write", "corrupt_sector",          "misdirected_sector",
                                         "foreign_sector",    "two_copies_served",       "io_error",
                                         "incomplete_history"};
  return kNames[static_cast<size_t>(kind)];
}

std::string format_violation(const Violation& violation) {
  const std::pair<std::string_view, std::string> fields[] = {
      {"vm", violation.vm_name},
      {"disk", violation.disk_name},
      {"sector", violation.sector ? std::to_string(*violation.sector) : ""},
      {"expected", violation.expected},
      {"found", violation.found}};
  std::string text = fmt::format("{}:", get_violation_name(violation.kind));
  for (const auto& [name, value] : fields) {
    text += value.empty() ? "" : fmt::format(" {}={}", name, value);
  }
  return fmt::format("{} ({})", text, violation.detail);
}

std::string format_violations(const ViolationList& violations) {
  std::string text;
  for (const Violation& violation : violations.get_examples()) {
    text += format_violation(violation) + "\n";
  }
  return text;
}

}  // namespace handoff::checker
