#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

namespace handoff::controller {

// A priority queue of draining hosts that also erases by name.
class SourceQueue {
 public:
  struct Entry {
    std::pair<size_t, int64_t> rank;
    std::string name;

    auto operator<=>(const Entry&) const = default;
  };

  bool empty() const { return entries_.empty(); }
  // Returns the entry with the lowest rank. Precondition: the queue is not empty.
  const Entry& get_first() const { return *entries_.begin(); }

  // Precondition: the queue does not contain entry.name.
  void insert(const Entry& entry) { positions_.emplace(entry.name, entries_.insert(entry).first); }
  void erase(const std::string& name) {
    if (const auto node = positions_.extract(name)) {
      entries_.erase(node.mapped());
    }
  }

 private:
  std::set<Entry> entries_;
  std::map<std::string, std::set<Entry>::iterator> positions_;
};

}  // namespace handoff::controller
