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
  CO_ASSIGN_OR_RETURN(const Json encoded, co_await monitor_.execute_command("ringbuf-read", arguments));
  std::string new_output;
  if (!absl::Base64Unescape(get_string(encoded, ""), &new_output)) {
    co_return make_error(ErrorCode::kProtocolError, "the response to ringbuf-read is not base64");
  }
  std::string& output = *history_.mutable_output();
  output += new_output;
  const size_t excess_size = output.size() - std::min(output.size(), kConsoleSize);
  output.erase(0, excess_size);
  history_.set_start_offset(history_.start_offset() + excess_size);
  co_return {};
}

std::string Console::get_output(uint64_t offset) const {
  const uint64_t index = offset - std::min(offset, history_.start_offset());
  return index < history_.output().size() ? history_.output().substr(index) : "";
}

}  // namespace handoff::qemu
