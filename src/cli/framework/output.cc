#include "cli/framework/output.h"

#include <nlohmann/json.hpp>

namespace handoff::cli {

using client::Json;

Output::Output() : Output(Json::object()) {}
Output::Output(Json object) : object_(std::make_unique<Json>(std::move(object))) {}
Output::Output(const google::protobuf::Message& message) : Output(client::encode_message(message)) {}
Output::Output(const Output& other)
    : object_(std::make_unique<Json>(*other.object_)),
      layout_(other.layout_),
      text_(other.text_),
      error_(other.error_) {}
Output::Output(Output&& other) noexcept = default;
Output& Output::operator=(Output&& other) noexcept = default;
Output::~Output() = default;

Output& Output::set_field(const std::string& key, const Value& value) {
  std::visit([&](const auto& alternative) { (*object_)[key] = alternative; }, value);
  return *this;
}

Output& Output::append_row(const std::string& key, const Output& row) {
  (*object_)[key].push_back(*row.object_);
  return *this;
}

Output& Output::set_columns(const std::string& key, Columns columns) {
  layout_.tables[key] = std::move(columns);
  return *this;
}

Output& Output::hide_in_text(std::initializer_list<std::string> keys) {
  layout_.hidden_fields.insert(keys);
  return *this;
}

Output& Output::set_text(std::string text) {
  text_ = std::move(text);
  return *this;
}

Output& Output::set_error(Error error) {
  error_ = std::move(error);
  return *this;
}

std::string Output::format_json() const {
  const auto dump_document = [](const Json& document) {
    return document.dump(2, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace) + "\n";
  };
  if (!error_) {
    return dump_document(*object_);
  }
  Json document = *object_;
  document["error"] = {{"code", get_error_name(error_->code)}, {"message", error_->message}};
  return dump_document(document);
}

std::string Output::format_text() const { return text_ ? *text_ : format_document(*object_, layout_); }

}  // namespace handoff::cli
