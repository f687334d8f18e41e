#pragma once

#include <functional>

#include "base/io/file_system.h"
#include "base/io/sync.h"
#include "protocol/catalog_witness.pb.h"

namespace handoff::wire {

// Whether `witness` has a valid layout. The other functions ignore any other.
bool has_catalog_layout(const CatalogWitness& witness);

// Whether `other` has a higher membership number, or `known` has no layout.
bool has_newer_membership(const CatalogWitness& other, const CatalogWitness& known);

// Keeps the newer membership and addresses, and the higher position. It ignores the catalog of
// another cluster. Returns whether `known` changed.
bool merge_catalog_witness(CatalogWitness& known, const CatalogWitness& other);

// A node's copy of what controllers have told it. Other nodes have copies, so a failure is only logged.
class CatalogWitnessFile {
 public:
  // The writes of the file are at least min_write_interval apart. check_directory, unless it is null, must
  // succeed before each.
  CatalogWitnessFile(FileSystem& file_system, const std::string& data_directory, Duration min_write_interval,
                     std::function<Task<Result<>>()> check_directory = nullptr)
      : file_system_(file_system),
        path_(data_directory + "/catalog-witness"),
        min_write_interval_(min_write_interval),
        check_directory_(std::move(check_directory)) {}

  Task<> load_witness();
  // Updates the witness at once, and the file in the background.
  void merge_witness(const CatalogWitness& witness);
  void stop_writing() { writer_.cancel_all(); }
  const CatalogWitness& get_witness() const { return witness_; }

 private:
  Task<> write_latest_witness();

  FileSystem& file_system_;
  const std::string path_;
  const Duration min_write_interval_;
  const std::function<Task<Result<>>()> check_directory_;
  CatalogWitness witness_;
  bool has_unwritten_witness_ = false;
  TaskScope writer_;
};

}  // namespace handoff::wire
