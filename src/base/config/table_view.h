#pragma once

// Private to src/base/config.

#include <toml++/toml.h>

#include <map>
#include <set>

#include "base/config/table.h"

namespace handoff::config {

struct TableUsage {
  std::string key_prefix;
  std::set<std::string, std::less<>> known_keys;
};

// Shared by a Document and all of its tables.
struct DocumentState {
  std::string path;
  toml::table root;
  std::optional<std::string> first_error;
  std::map<const toml::table*, TableUsage> opened_tables;
};

struct Table::View {
  std::shared_ptr<DocumentState> document;
  // nullptr for an absent table.
  const toml::table* table = nullptr;
  // Such as "fleet." or "vm[2].".
  std::string key_prefix;
  // For an absent table, the line of its parent.
  size_t line = 1;

  // Returns the Table of `view`, and subjects it to the check for unknown keys.
  static Table open_table(View view);

  const toml::node* find_node(std::string_view key) const {
    return table != nullptr ? table->get(key) : nullptr;
  }
  // Like find_node, and marks `key` as known.
  const toml::node* consume_node(std::string_view key) const;
  void record_error(const toml::node* node, std::string_view key, std::string_view cause) const;

  // `convert` maps a toml::node to a Result<T>.
  template <typename T, typename Convert>
  T read_value(std::string_view key, std::optional<T> default_value, T fallback, Convert convert) const;
  template <typename T, typename Convert>
  std::vector<T> read_array(std::string_view key, Convert convert) const;
};

}  // namespace handoff::config
