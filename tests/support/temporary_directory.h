#pragma once

#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <string>

#include "base/common/log.h"

namespace handoff::test {

// A real directory under TMPDIR, which is removed with its contents on destruction.
class TemporaryDirectory {
 public:
  TemporaryDirectory() : path_(std::filesystem::temp_directory_path() / "handoff-test-XXXXXX") {
    HANDOFF_CHECK(mkdtemp(path_.data()) != nullptr, "path={} errno={}", path_, errno);
  }
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;

  const std::string& get_path() const { return path_; }
  std::string get_child_path(const std::string& name) const { return path_ + "/" + name; }

 private:
  std::string path_;
};

}  // namespace handoff::test
