#pragma once

#include <memory>
#include <string>

#include "base/common/result.h"
#include "base/uring/descriptor.h"

namespace handoff::client {

// A file with mode 0600 that appears at its path only when it is committed. The methods block.
class AtomicFile {
 public:
  // Without may_overwrite, an existing `path` is kAlreadyExists. Only a regular file is ever replaced.
  static Result<std::unique_ptr<AtomicFile>> create(const std::string& path, bool may_overwrite);
  ~AtomicFile();

  const std::string& get_path() const { return path_; }
  // For another program that writes the contents.
  int get_descriptor() const { return descriptor_.get(); }
  Result<> write_at(uint64_t offset, std::string_view data);
  Result<> set_size(uint64_t size);
  // Makes the contents and the directory entry durable.
  Result<> commit();

 private:
  AtomicFile(std::string path, std::string temporary_path, int descriptor, bool may_overwrite)
      : path_(std::move(path)),
        temporary_path_(std::move(temporary_path)),
        descriptor_(descriptor),
        may_overwrite_(may_overwrite) {}

  const std::string path_;
  const std::string temporary_path_;
  const uring::Descriptor descriptor_;
  const bool may_overwrite_;
};

// Creates or replaces `path`.
Result<> write_file_atomically(const std::string& path, std::string_view contents);

}  // namespace handoff::client
