#include "controller/catalog/record_set.h"

#include <boost/endian/conversion.hpp>

#include "base/memory/checksum.h"

namespace handoff::controller {
namespace {

uint64_t hash_record(const std::string& key, const std::string& value) {
  const std::string digest = compute_sha256({Buffer::copy_from(key + '\0' + value)});
  return boost::endian::load_little_u64(reinterpret_cast<const unsigned char*>(digest.data()));
}

}  // namespace

void RecordSet::apply_mutation(Mutation mutation) {
  hash_ = compute_hash_after({&mutation, 1});
  if (const auto node = values_.extract(mutation.key)) {
    size_ -= node.key().size() + node.mapped().size();
  }
  if (mutation.value) {
    size_ += mutation.get_size();
    values_.emplace(std::move(mutation.key), std::move(*mutation.value));
  }
}

uint64_t RecordSet::compute_hash_after(std::span<const Mutation> mutations) const {
  uint64_t hash = hash_;
  for (const Mutation& mutation : mutations) {
    if (const auto entry = values_.find(mutation.key); entry != values_.end()) {
      hash -= hash_record(entry->first, entry->second);
    }
    if (mutation.value) {
      hash += hash_record(mutation.key, *mutation.value);
    }
  }
  return hash;
}

Task<std::vector<Mutation>> RecordSet::compute_difference(const RecordSet& target) const {
  std::vector<Mutation> mutations;
  RecordPacer pacer;
  for (const auto& [key, value] : values_) {
    if (!target.values_.contains(key)) {
      mutations.push_back({key, std::nullopt});
    }
    co_await pacer.count_record();
  }
  for (const auto& [key, value] : target.values_) {
    if (const auto entry = values_.find(key); entry == values_.end() || entry->second != value) {
      mutations.push_back({key, value});
    }
    co_await pacer.count_record();
  }
  co_return std::move(mutations);
}

std::vector<Mutation> RecordSet::copy_records(const std::string& first_key, uint64_t max_size) const {
  std::vector<Mutation> records;
  uint64_t size = 0;
  for (auto entry = values_.lower_bound(first_key); entry != values_.end() && size < max_size; ++entry) {
    size += records.emplace_back(entry->first, entry->second).get_size();
  }
  return records;
}

}  // namespace handoff::controller
