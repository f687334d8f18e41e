#pragma once

// The types that leave Inventory as the only code that can change or erase a record.

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>
#include <string>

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

// A std::map without the methods that erase, and with a hash index: a search of the tree misses the CPU's
// cache at most of its levels. operator[] adds an entity with an empty record, which its first editor stores.
template <typename Key, typename Value>
class EntityMap : std::map<Key, Value> {
  friend class Inventory;

  using Map = std::map<Key, Value>;
  // A string refers to the key in the tree.
  using IndexKey = std::conditional_t<std::same_as<Key, std::string>, std::string_view, Key>;

 public:
  using Map::begin, Map::end, Map::rbegin, Map::rend, Map::empty, Map::size, Map::lower_bound,
      Map::upper_bound;
  using typename Map::key_type, typename Map::const_iterator;

  EntityMap() = default;
  EntityMap(const EntityMap& other) : Map(other) {
    for (auto entry = begin(); entry != end(); ++entry) {
      index_.emplace(entry->first, entry);
    }
  }
  EntityMap& operator=(const EntityMap&) = delete;

  typename Map::iterator find(const Key& key) {
    const auto entry = index_.find(key);
    return entry == index_.end() ? end() : entry->second;
  }
  const_iterator find(const Key& key) const {
    const auto entry = index_.find(key);
    return entry == index_.end() ? end() : const_iterator(entry->second);
  }
  bool contains(const Key& key) const { return index_.contains(key); }
  Value& at(const Key& key) { return index_.at(key)->second; }
  const Value& at(const Key& key) const { return index_.at(key)->second; }
  Value& operator[](const Key& key) {
    auto entry = find(key);
    if (entry == end()) {
      entry = Map::try_emplace(key).first;
      index_.emplace(entry->first, entry);
    }
    return entry->second;
  }

 private:
  struct KeyHash {
    template <typename Scalar>
    size_t operator()(const Scalar& key) const {
      return std::hash<Scalar>()(key);
    }
    template <typename First, typename Second>
    size_t operator()(const std::pair<First, Second>& key) const {
      return boost::hash_value(std::pair((*this)(key.first), (*this)(key.second)));
    }
  };

  typename Map::node_type extract(const Key& key) {
    index_.erase(key);
    return Map::extract(key);
  }
  void erase(const Key& key) { extract(key); }

  boost::unordered_flat_map<IndexKey, typename Map::iterator, KeyHash> index_;
};

}  // namespace handoff::controller
