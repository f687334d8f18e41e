#include "hypervisor/qemu/console.h"

#include <absl/strings/escaping.h>

#include "hypervisor/qemu/command_line.h"

namespace handoff::qemu {

Task<Result<>> Console::fetch_output() {
  const Future<Result<>> result;
  fetches_.spawn([this, result]() -> Task<> { result.set_value(co_await read_ring_buffer()); });
  return result.wait();
}

Task<Result<>> Console::read_ring_buffer() {
  const Json arguments{{"device", kConsoleDevice}, {"size", kConsoleSize}, {"format", "base64"}};
  CO_ASSIGN_OR_RETURN(const Json encoded,
                      co_await monitor_.execute_command("ringbuf-read", arguments, kNoCommandTimeout));
  std::string new_output;
  if (!absl::Base64Unescape(get_string(encoded, ""), &new_output)) {
    co_return make_error(ErrorCode::kProtocolError, "the response to ringbuf-read is not base64");
  }
  output_ += new_output;
  const size_t excess_size = output_.size() - std::min(output_.size(), kConsoleSize);
  output_.erase(0, excess_size);
  start_offset_ += excess_size;
  co_return {};
}

std::string Console::get_output(uint64_t offset) const {
  const uint64_t index = offset - std::min(offset, start_offset_);
  return index < output_.size() ? output_.substr(index) : "";
}

void Console::save_history(GuestState& state) const {
  state.set_console_start_offset(start_offset_);
  state.set_console_output(output_);
}

void Console::load_history(const GuestState& state) {
  start_offset_ = state.console_start_offset();
  output_ = state.console_output();
}

}  // namespace handoff::qemu
