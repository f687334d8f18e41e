#include "cli/framework/text_format.h"

#include <fmt/compile.h>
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

std::string format_rows(const Rows& rows) {
  std::string text;
  for (const std::string& line : align_rows(rows)) {
    text.append(line).push_back('\n');
  }
  return text;
}

}  // namespace

Table::Table(Columns columns) : columns_(std::move(columns)), rows_(1) {
  std::ranges::transform(columns_, std::back_inserter(rows_.front()), &Column::header);
}

void Table::add_row(const Json& object) {
  std::ranges::transform(columns_, rows_.emplace_back(columns_.size()).begin(), [&](const Column& column) {
    const Json* value = report::find_field(object, column.path);
    std::string text = value != nullptr ? format_value(column.path, *value) : "";
    return text.empty() ? "-" : std::move(text);
  });
}

void Table::add_rows(const google::protobuf::Message& list) {
  std::vector<std::string> paths(columns_.size());
  std::ranges::transform(columns_, paths.begin(), &Column::path);
  client::visit_encoded_elements(list, paths, [this](const Json& element) { add_row(element); });
}

std::string Table::format_text() const { return format_rows(rows_); }

std::string format_document(const Json& document, const TextLayout& layout) {
  Rows fields;
  std::vector<Table> tables;
  for (const auto& [key, value] : document.items()) {
    if (const auto columns = layout.tables.find(key); columns == layout.tables.end()) {
      if (!layout.hidden_fields.contains(key)) {
        append_fields(key, value, fields);
      }
    } else if (!value.empty() || document.size() == 1) {
      Table& table = tables.emplace_back(columns->second);
      for (const Json& element : value) {
        table.add_row(element);
      }
    }
  }
  std::string text = format_rows(fields);
  for (const Table& table : tables) {
    text += (text.empty() ? "" : "\n") + table.format_text();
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
  fmt::memory_buffer buffer;
  for (const auto& row : rows) {
    buffer.clear();
    for (size_t index = 0; index < row.size(); ++index) {
      fmt::format_to(fmt::appender(buffer), FMT_COMPILE("{:<{}}"), row[index], widths[index] + kColumnGap);
    }
    std::string& line = lines.emplace_back(buffer.data(), buffer.size());
    line.erase(line.find_last_not_of(' ') + 1);
  }
  return lines;
}

}  // namespace handoff::cli
