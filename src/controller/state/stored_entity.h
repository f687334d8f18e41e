#pragma once

// The types that leave Inventory as the only code that can change or erase a record.

#include <functional>
#include <map>

#include "base/common/scope_exit.h"

namespace handoff::controller {

class Inventory;

template <typename Record>
class StoredEntity {
  friend class Inventory;

  Record record_;

 public:
  StoredEntity() = default;
  // For an entity outside the inventory.
  explicit StoredEntity(Record initial_record) : record_(std::move(initial_record)) {}
  StoredEntity(const StoredEntity& other) : record_(other.record_) {}

  const Record& record = record_;
};

// Write access to a record. The destructor updates the inventory's indexes and queues the write, so an
// editor must not live across a suspension.
template <typename Record>
class [[nodiscard]] RecordEditor {
 public:
  RecordEditor(Record& record, std::function<void()> save_record)
      : record_(record), save_on_exit_(std::move(save_record)) {}

  Record& operator*() const { return record_; }
  Record* operator->() const { return &record_; }

 private:
  Record& record_;
  ScopeExit<std::function<void()>> save_on_exit_;
};

// A std::map without the methods that erase. operator[] adds an entity with an empty record, which its first
// editor stores.
template <typename Key, typename Value>
class EntityMap : std::map<Key, Value> {
  friend class Inventory;

  using Map = std::map<Key, Value>;

 public:
  using Map::at, Map::operator[], Map::contains, Map::find, Map::lower_bound, Map::upper_bound;
  using Map::begin, Map::end, Map::rbegin, Map::rend, Map::empty, Map::size;
  using typename Map::key_type, typename Map::const_iterator;
};

}  // namespace handoff::controller
