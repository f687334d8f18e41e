#include "base/config/table.h"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <cmath>
#include <filesystem>
#include <sstream>

#include "base/common/names.h"
#include "base/common/units.h"
#include "base/config/table_view.h"

namespace handoff::config {
namespace {

Failure make_type_error(const toml::node& node, std::string_view expected) {
  std::ostringstream type_name;
  type_name << node.type();
  return make_error(ErrorCode::kInvalidArgument, "expected {}, found a value of type {}", expected,
                    type_name.str());
}

Result<bool> convert_bool(const toml::node& node) {
  if (!node.is_boolean()) {
    return make_type_error(node, "true or false");
  }
  return node.as_boolean()->get();
}

Result<std::string> convert_string(const toml::node& node) {
  if (!node.is_string()) {
    return make_type_error(node, "a string");
  }
  if (node.as_string()->get().find('\0') != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument, "the string contains a NUL character");
  }
  return node.as_string()->get();
}

Result<uint64_t> convert_integer(const toml::node& node) {
  if (!node.is_integer()) {
    return make_type_error(node, "an integer");
  }
  return check_range<int64_t>(node.as_integer()->get(), {}, format_number<int64_t>);
}

Result<double> convert_number(const toml::node& node) {
  if (!node.is_number()) {
    return make_type_error(node, "a number");
  }
  const std::optional<double> value = node.value<double>();
  if (!value || !std::isfinite(*value)) {
    return make_error(ErrorCode::kInvalidArgument, "expected a finite double-precision number");
  }
  return *value;
}

Result<uint64_t> convert_bytes(const toml::node& node, Result<uint64_t> (*parse_text)(std::string_view)) {
  if (node.is_string()) {
    return parse_text(node.as_string()->get());
  }
  return node.is_integer() ? convert_integer(node)
                           : make_type_error(node, "an integer or a string with a unit");
}

Result<Duration> convert_duration(const toml::node& node) {
  if (node.value_exact<int64_t>() == 0) {
    return Duration::zero();
  }
  if (!node.is_string()) {
    return make_type_error(node, R"(a duration such as "250ms" or "5s")");
  }
  return parse_duration(node.as_string()->get());
}

Result<const toml::table*> convert_table(const toml::node& node) {
  if (!node.is_table()) {
    return make_type_error(node, "a table");
  }
  return node.as_table();
}

}  // namespace

Table Table::View::open_table(View view) {
  if (view.table != nullptr) {
    view.line = view.table->source().begin.line;
    view.document->opened_tables[view.table].key_prefix = view.key_prefix;
  }
  return Table(std::make_shared<View>(std::move(view)));
}

const toml::node* Table::View::consume_node(std::string_view key) const {
  if (table != nullptr) {
    document->opened_tables[table].known_keys.emplace(key);
  }
  return find_node(key);
}

void Table::View::record_error(const toml::node* node, std::string_view key, std::string_view cause) const {
  if (!document->first_error) {
    document->first_error =
        fmt::format("{}:{}: {}{}: {}", document->path, node != nullptr ? node->source().begin.line : line,
                    key_prefix, key, cause);
  }
}

template <typename T, typename Convert>
T Table::View::read_value(std::string_view key, std::optional<T> default_value, T fallback,
                          Convert convert) const {
  if (const toml::node* node = consume_node(key)) {
    Result<T> value = convert(*node);
    if (value) {
      return std::move(*value);
    }
    record_error(node, key, value.error().message);
  } else if (!default_value) {
    record_error(nullptr, key, "required key is missing");
  }
  return default_value.value_or(fallback);
}

template <typename T, typename Convert>
std::vector<T> Table::View::read_array(std::string_view key, Convert convert) const {
  const toml::node* node = consume_node(key);
  if (node == nullptr) {
    return {};
  }
  if (!node->is_array()) {
    record_error(node, key, make_type_error(*node, "an array").value().message);
    return {};
  }
  std::vector<T> values;
  for (const toml::node& element : *node->as_array()) {
    Result<T> value = convert(element);
    if (!value) {
      record_error(&element, fmt::format("{}[{}]", key, values.size()), value.error().message);
      return {};
    }
    values.push_back(std::move(*value));
  }
  return values;
}

bool Table::contains(std::string_view key) const { return view_->find_node(key) != nullptr; }

bool Table::is_string(std::string_view key) const {
  return contains(key) && view_->find_node(key)->is_string();
}

std::vector<std::string> Table::get_keys() const {
  std::vector<std::string> keys;
  if (view_->table != nullptr) {
    for (const auto& [key, node] : *view_->table) {
      keys.emplace_back(key.str());
    }
  }
  std::ranges::sort(keys, std::less<>(),
                    [&](const std::string& key) { return view_->find_node(key)->source().begin; });
  return keys;
}

bool Table::get_bool(std::string_view key, std::optional<bool> default_value) const {
  return view_->read_value(key, default_value, false, convert_bool);
}

std::string Table::get_string(std::string_view key, std::optional<std::string> default_value) const {
  return view_->read_value(key, std::move(default_value), {}, convert_string);
}

std::string Table::get_scalar_text(std::string_view key) const {
  return view_->read_value<std::string>(
      key, kRequired, {}, [](const toml::node& node) -> Result<std::string> {
        if (node.is_boolean()) {
          return fmt::to_string(node.as_boolean()->get());
        }
        if (node.is_number()) {
          return node.is_integer() ? fmt::to_string(node.as_integer()->get())
                                   : fmt::to_string(node.as_floating_point()->get());
        }
        return node.is_string() ? convert_string(node)
                                : make_type_error(node, "a string, a number or a boolean");
      });
}

std::string Table::get_path(std::string_view key, std::optional<std::string> default_value) const {
  return view_->read_value(
      key, std::move(default_value), {}, [&](const toml::node& node) -> Result<std::string> {
        ASSIGN_OR_RETURN(const std::string path, convert_string(node));
        if (path.empty()) {
          return make_error(ErrorCode::kInvalidArgument, "the path is empty");
        }
        return (std::filesystem::path(view_->document->path).parent_path() / path).string();
      });
}

uint64_t Table::get_integer(std::string_view key, std::optional<uint64_t> default_value,
                            Range<uint64_t> range) const {
  return view_->read_value(key, default_value, range.min, [&](const toml::node& node) {
    return check_range(convert_integer(node), range, format_number<uint64_t>);
  });
}

double Table::get_number(std::string_view key, std::optional<double> default_value,
                         Range<double> range) const {
  return view_->read_value(key, default_value, range.min, [&](const toml::node& node) {
    return check_range(convert_number(node), range, format_number<double>);
  });
}

uint64_t Table::get_size(std::string_view key, std::optional<uint64_t> default_value,
                         Range<uint64_t> range) const {
  return view_->read_value(key, default_value, range.min, [&](const toml::node& node) {
    return check_range(convert_bytes(node, parse_size), range, format_size);
  });
}

uint64_t Table::get_bandwidth(std::string_view key, std::optional<uint64_t> default_value,
                              Range<uint64_t> range) const {
  return view_->read_value(key, default_value, range.min, [&](const toml::node& node) {
    return check_range(convert_bytes(node, parse_bandwidth), range, format_bandwidth);
  });
}

Duration Table::get_duration(std::string_view key, std::optional<Duration> default_value,
                             Range<Duration> range) const {
  return view_->read_value(key, default_value, range.min, [&](const toml::node& node) {
    return check_range(convert_duration(node), range, format_duration);
  });
}

std::vector<std::string> Table::get_strings(std::string_view key) const {
  return view_->read_array<std::string>(key, convert_string);
}

Table Table::get_table(std::string_view key) const {
  const auto* table = view_->read_value<const toml::table*>(key, nullptr, nullptr, convert_table);
  return View::open_table(
      {view_->document, table, fmt::format("{}{}.", view_->key_prefix, key), view_->line});
}

std::vector<Table> Table::get_tables(std::string_view key) const {
  std::vector<Table> tables;
  for (const toml::table* table : view_->read_array<const toml::table*>(key, convert_table)) {
    tables.push_back(View::open_table(
        {view_->document, table, fmt::format("{}{}[{}].", view_->key_prefix, key, tables.size())}));
  }
  return tables;
}

void Table::reject_key(std::string_view key, std::string_view cause) const {
  view_->record_error(view_->consume_node(key), key, cause);
}

void Table::mark_known(std::string_view key) const { view_->consume_node(key); }

size_t Table::get_choice_index(std::string_view key, const std::vector<std::string_view>& names) const {
  return view_->read_value<size_t>(key, kRequired, 0, [&](const toml::node& node) -> Result<size_t> {
    ASSIGN_OR_RETURN(const std::string text, convert_string(node));
    const auto match =
        std::ranges::find_if(names, [&](std::string_view name) { return boost::iequals(name, text); });
    if (match == names.end()) {
      return make_error(ErrorCode::kInvalidArgument, "unknown value {}; expected one of: {}",
                        quote_text(text), fmt::join(names, ", "));
    }
    return match - names.begin();
  });
}

}  // namespace handoff::config
