#include "base/config/document.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdio>

#include "base/common/names.h"
#include "base/common/units.h"
#include "base/config/table_view.h"

namespace handoff::config {
namespace {

// toml++ limits the nesting of values, but recurses without a limit on the segments of dotted keys.
// The number of dots bounds that depth without parsing.
constexpr size_t kMaxDotCount = 10'000;

Result<> check_text_limits(std::string_view text, const std::string& path) {
  if (text.size() > kMaxFileSize) {
    return make_error(ErrorCode::kInvalidArgument, "{}: the file is larger than the limit of {}", path,
                      format_size(kMaxFileSize));
  }
  size_t line = 1;
  size_t dot_count = 0;
  for (const char character : text) {
    line += character == '\n' ? 1 : 0;
    if (character == '.' && ++dot_count > kMaxDotCount) {
      return make_error(ErrorCode::kInvalidArgument, "{}:{}: the file exceeds the limit of {} '.' characters",
                        path, line, kMaxDotCount);
    }
  }
  return {};
}

Result<> check_nesting_depth(const toml::node& node, size_t depth, const std::string& path) {
  if (depth > kMaxNestingDepth) {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: nesting exceeds the limit of {} levels", path,
                      node.source().begin.line, kMaxNestingDepth);
  }
  if (const toml::table* table = node.as_table()) {
    for (const auto& [key, child] : *table) {
      RETURN_IF_ERROR(check_nesting_depth(child, depth + 1, path));
    }
  } else if (const toml::array* array = node.as_array()) {
    for (const toml::node& child : *array) {
      RETURN_IF_ERROR(check_nesting_depth(child, depth + 1, path));
    }
  }
  return {};
}

std::optional<std::string> describe_first_unknown_key(const DocumentState& document) {
  const toml::key* first_key = nullptr;
  const TableUsage* first_usage = nullptr;
  for (const auto& [table, usage] : document.opened_tables) {
    for (const auto& [key, node] : *table) {
      if (!usage.known_keys.contains(key.str()) &&
          (first_key == nullptr || key.source().begin < first_key->source().begin)) {
        first_key = &key;
        first_usage = &usage;
      }
    }
  }
  if (first_key == nullptr) {
    return std::nullopt;
  }
  return fmt::format("{}:{}: unknown key {}; expected one of: {}", document.path,
                     first_key->source().begin.line,
                     quote_text(first_usage->key_prefix + std::string(first_key->str())),
                     fmt::join(first_usage->known_keys, ", "));
}

}  // namespace

Result<std::string> read_text_file(const std::string& path) {
  const std::unique_ptr<FILE, int (*)(FILE*)> file(std::fopen(path.c_str(), "rbe"), std::fclose);
  if (!file) {
    return make_system_error(errno, path);
  }
  std::string text(kMaxFileSize + 1, '\0');
  text.resize(std::fread(text.data(), 1, text.size(), file.get()));
  if (std::ferror(file.get()) != 0) {
    return make_system_error(errno, path);
  }
  return text;
}

Result<Document> Document::load_file(const std::string& path) {
  ASSIGN_OR_RETURN(const std::string text, read_text_file(path));
  return parse_text(text, path);
}

Result<Document> Document::parse_text(std::string_view text, const std::string& path) {
  RETURN_IF_ERROR(check_text_limits(text, path));
  const auto state = std::make_shared<DocumentState>();
  state->path = path;
  try {
    state->root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}", path, error.source().begin.line,
                      error.description());
  }
  RETURN_IF_ERROR(check_nesting_depth(state->root, 0, path));
  return Document(Table::View::open_table({state, &state->root}));
}

Result<> Document::finish() const {
  const DocumentState& state = *root_.view_->document;
  std::vector<std::string> errors;
  for (const auto& error : {state.first_error, describe_first_unknown_key(state)}) {
    if (error) {
      errors.push_back(*error);
    }
  }
  if (!errors.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "{}", fmt::join(errors, "\n"));
  }
  return {};
}

}  // namespace handoff::config
