#pragma once

#include <memory>
#include <string>

#include "base/common/result.h"

namespace handoff::bench {

// A private directory that is removed, with its contents, on destruction.
class WorkDirectory {
 public:
  static Result<std::unique_ptr<WorkDirectory>> create(const std::string& parent_path);
  ~WorkDirectory();

  const std::string& get_path() const { return path_; }

 private:
  explicit WorkDirectory(std::string path) : path_(std::move(path)) {}

  const std::string path_;
};

// Creates `path` unless it is an empty directory. Fails if it has contents.
Result<> create_output_directory(const std::string& path);

}  // namespace handoff::bench
