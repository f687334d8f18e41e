#pragma once

#include <google/protobuf/io/tokenizer.h>
#include <google/protobuf/text_format.h>

namespace handoff::wire {

// Parses protobuf's text format without logging. It skips the fields of later versions.
inline bool parse_text_message(std::string_view text, google::protobuf::Message& message) {
  struct SilentCollector : google::protobuf::io::ErrorCollector {
    void AddError(int /*line*/, int /*column*/, const std::string& /*message*/) override {}
  } collector;
  google::protobuf::TextFormat::Parser parser;
  parser.AllowUnknownField(true);
  parser.RecordErrorsTo(&collector);
  return parser.ParseFromString(std::string(text), &message);
}

}  // namespace handoff::wire
