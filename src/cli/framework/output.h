#pragma once

#include <memory>
#include <optional>
#include <variant>

#include "base/common/result.h"
#include "cli/framework/text_format.h"

namespace handoff::cli {

// The result of a command: a JSON object, from which the text form is derived.
class Output {
 public:
  using Value = std::variant<std::nullptr_t, bool, uint64_t, std::string, std::vector<std::string>>;

  Output();
  explicit Output(client::Json object);
  explicit Output(const google::protobuf::Message& message);
  Output(const Output& other);
  Output(Output&& other) noexcept;
  Output& operator=(Output&& other) noexcept;
  ~Output();

  Output& set_field(const std::string& key, const Value& value);
  // Appends the fields of `row` to the array `key`.
  Output& append_row(const std::string& key, const Output& row);
  // Shows the array `key` as a table.
  Output& set_columns(const std::string& key, Columns columns);
  Output& hide_in_text(std::initializer_list<std::string> keys);
  // Replaces the derived text form.
  Output& set_text(std::string text);
  // For a command that has a result although it failed. The exit code is then 1, or 3 for kPending.
  Output& set_error(Error error);

  const std::optional<Error>& get_error() const { return error_; }
  std::string format_json() const;
  std::string format_text() const;

 private:
  std::unique_ptr<client::Json> object_;
  TextLayout layout_;
  std::optional<std::string> text_;
  std::optional<Error> error_;
};

}  // namespace handoff::cli
