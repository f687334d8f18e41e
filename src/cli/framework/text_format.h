#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "cli/client/json_format.h"

namespace handoff::cli {

struct Column {
  std::string header;
  // The field of a row, with dots between nested keys: "owner.host".
  std::string path;
};

using Columns = std::vector<Column>;

// Keeps only the text of its cells.
class Table {
 public:
  explicit Table(Columns columns);

  void add_row(const client::Json& object);
  // Adds the elements of the first field of `list`. It encodes only what the columns show.
  void add_rows(const google::protobuf::Message& list);
  std::string format_text() const;

 private:
  Columns columns_;
  // The first one has the headers.
  std::vector<std::vector<std::string>> rows_;
};

// The keys are top-level fields.
struct TextLayout {
  // Arrays of objects that are shown as tables.
  std::map<std::string, Columns> tables;
  std::set<std::string> hidden_fields;
};

// Returns a line for each field that is not empty, then the tables. A key's suffix selects its value's unit.
std::string format_document(const client::Json& document, const TextLayout& layout);

// Returns one line for each row, with the cells aligned in columns.
std::vector<std::string> align_rows(const std::vector<std::vector<std::string>>& rows);

}  // namespace handoff::cli
