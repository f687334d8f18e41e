#include "controller/context/context.h"

namespace handoff::controller {

Result<> check_message_size(const google::protobuf::Message& message, size_t max_size) {
  if (const size_t size = message.ByteSizeLong(); size > max_size) {
    return make_error(ErrorCode::kLimitExceeded, "{} is too large: size={} max_size={}",
                      message.GetDescriptor()->name(), size, max_size);
  }
  return {};
}

std::string sanitize_reason(std::string_view reason) {
  constexpr size_t kMaxReasonLength = 1000;
  std::string text(reason.substr(0, kMaxReasonLength));
  std::ranges::replace_if(text, [](char character) { return character < ' ' || character > '~'; }, '?');
  return text;
}

}  // namespace handoff::controller
