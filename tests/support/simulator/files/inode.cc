#include "tests/support/simulator/files/inode.h"

#include <algorithm>

namespace handoff::sim {
namespace {

void apply_update(const Inode::Entries& update, Inode::Entries& entries) {
  for (const auto& [name, inode] : update) {
    if (inode) {
      entries[name] = inode;
    } else {
      entries.erase(name);
    }
  }
}

void invert_bit(FileContents& contents, uint64_t offset) {
  const Buffer byte = Buffer::allocate(1);
  if (contents.read_at(offset, byte.as_span()) == 1) {
    *byte.data() ^= std::byte{1};
    contents.write_at(offset, PackedBuffer(byte.as_span()));
  }
}

bool should_keep_change(PowerLossMode mode, Scheduler& scheduler) {
  return mode == PowerLossMode::kRandom ? scheduler.generate_bool(0.5) : mode == PowerLossMode::kKeepUnsynced;
}

}  // namespace

void Inode::Change::apply_to(FileContents& contents) const {
  if (data.empty()) {
    contents.set_size(offset);
  } else {
    contents.write_at(offset, data);
  }
}

void Inode::Change::apply_random_sectors_to(FileContents& contents, Scheduler& scheduler) const {
  const uint64_t end = offset + data.size();
  for (uint64_t start = offset; start < end;) {
    const uint64_t sector_end = std::min(end, align_up(start + 1, kSectorSize));
    if (scheduler.generate_bool(0.5)) {
      contents.write_at(start, data.slice(start - offset, sector_end - start));
    }
    start = sector_end;
  }
}

uint64_t Inode::write_at(uint64_t offset, PackedBuffer data) {
  unsynced_changes_.emplace_back(Change{++last_sequence_, offset, std::move(data)}).apply_to(contents_);
  return last_sequence_;
}

uint64_t Inode::set_size(uint64_t size) { return write_at(size, {}); }

void Inode::sync_changes(uint64_t last_sequence) {
  for (const Change& change : unsynced_changes_) {
    if (change.sequence <= last_sequence) {
      change.apply_to(durable_contents_);
    }
  }
  discard_changes(last_sequence);
}

void Inode::sync_change(uint64_t sequence) {
  const auto change = std::ranges::find(unsynced_changes_, sequence, &Change::sequence);
  if (change == unsynced_changes_.begin()) {
    sync_changes(sequence);
  } else if (change != unsynced_changes_.end()) {
    change->is_durable = true;
    change->apply_to(durable_contents_);
  }
}

void Inode::discard_changes(uint64_t last_sequence) {
  std::erase_if(unsynced_changes_, [&](const Change& change) { return change.sequence <= last_sequence; });
}

void Inode::corrupt_byte(uint64_t offset) {
  invert_bit(contents_, offset);
  invert_bit(durable_contents_, offset);
}

void Inode::update_entries(Entries update) {
  apply_update(update, entries_);
  unsynced_updates_.push_back(std::move(update));
}

void Inode::sync_entries() {
  for (const Entries& update : unsynced_updates_) {
    apply_update(update, durable_entries_);
  }
  unsynced_updates_.clear();
}

uint64_t Inode::get_tree_size() const {
  uint64_t size = contents_.get_size();
  for (const auto& [name, child] : entries_) {
    size += child->get_tree_size();
  }
  return size;
}

size_t Inode::corrupt_pattern(std::string_view pattern) {
  size_t occurrence_count = 0;
  for (const uint64_t offset : contents_.find_pattern(pattern)) {
    corrupt_byte(offset);
    ++occurrence_count;
  }
  for (const auto& [name, child] : entries_) {
    occurrence_count += child->corrupt_pattern(pattern);
  }
  return occurrence_count;
}

void Inode::apply_power_loss(PowerLossMode mode, Scheduler& scheduler) {
  for (const Change& change : unsynced_changes_) {
    if (change.is_durable || should_keep_change(mode, scheduler)) {
      change.apply_to(durable_contents_);
    } else if (mode == PowerLossMode::kRandom && scheduler.generate_bool(0.5)) {
      change.apply_random_sectors_to(durable_contents_, scheduler);
    }
  }
  unsynced_changes_.clear();
  contents_ = durable_contents_;

  std::erase_if(unsynced_updates_, [&](const Entries&) { return !should_keep_change(mode, scheduler); });
  sync_entries();
  entries_ = durable_entries_;
  for (const auto& [name, child] : entries_) {
    child->apply_power_loss(mode, scheduler);
  }
}

std::shared_ptr<Inode> Inode::clone_tree() const {
  auto clone = std::make_shared<Inode>(type_);
  clone->contents_ = clone->durable_contents_ = contents_;
  for (const auto& [name, child] : entries_) {
    clone->entries_[name] = child->clone_tree();
  }
  clone->durable_entries_ = clone->entries_;
  return clone;
}

}  // namespace handoff::sim
