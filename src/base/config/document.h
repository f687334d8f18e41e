#pragma once

#include "base/common/result.h"
#include "base/common/sizes.h"
#include "base/config/table.h"

namespace handoff::config {

inline constexpr size_t kMaxFileSize = 1 * kMiB;
inline constexpr size_t kMaxNestingDepth = 16;

// Reads at most one byte beyond kMaxFileSize, which makes Document::parse_text refuse the text.
Result<std::string> read_text_file(const std::string& path);

// A strictly read TOML file. Errors have the form "FILE:LINE: KEY: cause".
//
//   ASSIGN_OR_RETURN(const auto document, config::Document::load_file(path));
//   options.cache_size = document.get_root().get_size("cache_size", 1 * kGiB, {.min = 1 * kMiB});
//   RETURN_IF_ERROR(document.finish());
class Document {
 public:
  // Blocks on file I/O.
  static Result<Document> load_file(const std::string& path);
  // `path` is used in errors and to resolve relative paths.
  static Result<Document> parse_text(std::string_view text, const std::string& path);

  Table get_root() const { return root_; }

  // Returns kInvalidArgument with one line for the first recorded error, and one for the first key that
  // no getter requested. The values that were read are meaningful only if this succeeds.
  Result<> finish() const;

 private:
  explicit Document(Table root) : root_(std::move(root)) {}

  Table root_;
};

}  // namespace handoff::config
