#include "cli/framework/text_format.h"

#include <fmt/format.h>

#include <boost/algorithm/string/erase.hpp>
#include <nlohmann/json.hpp>

#include "cli/report/quantities.h"

namespace handoff::cli {
namespace {

using client::Json;
using Rows = std::vector<std::vector<std::string>>;

std::string format_value(std::string_view path, const Json& value) {
  if (value.is_number()) {
    return report::format_number_field(path, value);
  }
  if (value.is_boolean()) {
    return value.get<bool>() ? "yes" : "no";
  }
  if (value.is_string()) {
    std::string text = value;
    std::ranges::replace_if(text, [](unsigned char character) { return std::iscntrl(character); }, ' ');
    return text;
  }
  std::vector<std::string> parts;
  for (const auto& [key, element] : value.items()) {
    parts.push_back(value.is_object() ? key + "=" + format_value(key, element) : format_value(path, element));
  }
  return fmt::to_string(fmt::join(parts, value.is_object() ? " " : ", "));
}

void append_fields(const std::string& path, const Json& value, Rows& rows) {
  if (value.is_object()) {
    for (const auto& [key, member] : value.items()) {
      append_fields(fmt::format("{}.{}", path, key), member, rows);
    }
  } else if (std::string text = format_value(path, value); !text.empty()) {
    // A duration is shown with its own unit.
    rows.push_back(
        {boost::erase_last_copy(boost::erase_last_copy(path, "_ms"), "_seconds"), std::move(text)});
  }
}

Rows make_table(const Json& elements, const Columns& columns) {
  Rows rows(elements.size() + 1);
  for (const Column& column : columns) {
    rows.front().push_back(column.header);
    for (size_t index = 0; index < elements.size(); ++index) {
      const Json* value = report::find_field(elements[index], column.path);
      const std::string text = value != nullptr ? format_value(column.path, *value) : "";
      rows[index + 1].push_back(text.empty() ? "-" : text);
    }
  }
  return rows;
}

}  // namespace

std::string format_document(const Json& document, const TextLayout& layout) {
  std::vector<Rows> sections(1);
  for (const auto& [key, value] : document.items()) {
    if (const auto table = layout.tables.find(key); table == layout.tables.end()) {
      if (!layout.hidden_fields.contains(key)) {
        append_fields(key, value, sections.front());
      }
    } else if (!value.empty() || document.size() == 1) {
      sections.push_back(make_table(value, table->second));
    }
  }
  std::string text;
  for (const Rows& rows : sections) {
    if (!rows.empty()) {
      text += fmt::format("{}{}\n", text.empty() ? "" : "\n", fmt::join(align_rows(rows), "\n"));
    }
  }
  return text;
}

std::vector<std::string> align_rows(const Rows& rows) {
  constexpr size_t kColumnGap = 2;
  std::vector<size_t> widths;
  for (const auto& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t index = 0; index < row.size(); ++index) {
      widths[index] = std::max(widths[index], row[index].size());
    }
  }
  std::vector<std::string> lines;
  for (const auto& row : rows) {
    std::string& line = lines.emplace_back();
    for (size_t index = 0; index < row.size(); ++index) {
      fmt::format_to(std::back_inserter(line), "{:<{}}", row[index], widths[index] + kColumnGap);
    }
    line.erase(line.find_last_not_of(' ') + 1);
  }
  return lines;
}

}  // namespace handoff::cli
