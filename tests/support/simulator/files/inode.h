#pragma once

#include <string>

#include "tests/support/simulator/files/file_contents.h"
#include "tests/support/simulator/scheduler.h"

namespace handoff::sim {

enum class PowerLossMode {
  // Each unsynced write is dropped, kept or torn per sector; each directory operation is dropped or kept.
  kRandom,
  kDropUnsynced,
  kKeepUnsynced,
};

enum class InodeType { kFile, kDirectory };

// A file or directory: its visible state, its durable state, and the unsynced changes between the two.
class Inode {
 public:
  using Entries = std::map<std::string, std::shared_ptr<Inode>>;

  explicit Inode(InodeType type) : type_(type) {}
  static std::shared_ptr<Inode> create_directory() { return std::make_shared<Inode>(InodeType::kDirectory); }

  InodeType get_type() const { return type_; }

  // Files. Each change returns its sequence number.
  const FileContents& get_contents() const { return contents_; }
  uint64_t write_at(uint64_t offset, PackedBuffer data);
  uint64_t set_size(uint64_t size);
  // A sync covers the changes up to the last one that had completed when it started.
  void mark_completed(uint64_t sequence) { completed_sequence_ = std::max(completed_sequence_, sequence); }
  uint64_t get_completed_sequence() const { return completed_sequence_; }
  void sync_changes(uint64_t last_sequence);
  // Makes only this change durable.
  void sync_change(uint64_t sequence);
  // The changes stay visible, but never become durable.
  void discard_changes(uint64_t last_sequence);
  void corrupt_byte(uint64_t offset);

  // Directories. One update is atomic; a null inode removes the entry.
  const Entries& get_entries() const { return entries_; }
  void update_entries(Entries update);
  void sync_entries();

  // These apply to the whole subtree.
  uint64_t get_tree_size() const;
  size_t corrupt_pattern(std::string_view pattern);
  void apply_power_loss(PowerLossMode mode, Scheduler& scheduler);
  // The visible state becomes the clone's visible and durable state.
  std::shared_ptr<Inode> clone_tree() const;

 private:
  // Writes `data` at `offset`; if `data` is empty, sets the file size to `offset`.
  struct Change {
    uint64_t sequence;
    uint64_t offset;
    PackedBuffer data;
    // It stays in the list while earlier changes are unsynced, because it may overwrite them.
    bool is_durable = false;

    void apply_to(FileContents& contents) const;
    void apply_random_sectors_to(FileContents& contents, Scheduler& scheduler) const;
  };

  InodeType type_;
  FileContents contents_;
  FileContents durable_contents_;
  std::vector<Change> unsynced_changes_;
  uint64_t last_sequence_ = 0;
  uint64_t completed_sequence_ = 0;
  Entries entries_;
  Entries durable_entries_;
  std::vector<Entries> unsynced_updates_;
};

}  // namespace handoff::sim
