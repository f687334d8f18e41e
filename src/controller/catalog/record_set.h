#pragma once

#include <span>

#include "controller/metadata/metadata_store.h"

namespace handoff::controller {

// Serialized records, with a hash that depends only on the keys and values.
class RecordSet {
 public:
  const RecordMap& get_values() const { return values_; }
  // The sum of a 64-bit prefix of each record's SHA-256.
  uint64_t get_hash() const { return hash_; }
  // Of all keys and values, in bytes.
  uint64_t get_size() const { return size_; }

  void apply_mutation(Mutation mutation);
  // Returns the hash that `mutations`, whose keys are distinct, would give.
  uint64_t compute_hash_after(std::span<const Mutation> mutations) const;
  // Returns the mutations that make this set equal to `target`. Neither set may change until it returns.
  Task<std::vector<Mutation>> compute_difference(const RecordSet& target) const;
  // Returns the records from first_key on, and stops once they have max_size bytes.
  std::vector<Mutation> copy_records(const std::string& first_key, uint64_t max_size) const;

 private:
  RecordMap values_;
  uint64_t hash_ = 0;
  uint64_t size_ = 0;
};

}  // namespace handoff::controller
