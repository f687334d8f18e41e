#include "host/hypervisor/qemu/console.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <unistd.h>

#include "base/process/blocking_call.h"
#include "base/uring/system_call.h"
#include "host/hypervisor/qemu/command_line.h"

namespace handoff::qemu {
namespace {

struct LogTail {
  std::string output;
  uint64_t end_offset = 0;
};

// Returns at most the last kConsoleSize bytes from `offset`, and frees the space before `offset`. It blocks.
Result<LogTail> consume_log(const std::string& path, uint64_t offset) {
  const uring::Descriptor file(open(path.c_str(), O_RDWR | O_CLOEXEC));
  RETURN_IF_ERROR(uring::check_system_call(file.get(), "open", path));
  const off_t size = lseek(file.get(), 0, SEEK_END);
  const off_t start = std::max<off_t>(static_cast<off_t>(offset), size - static_cast<off_t>(kConsoleSize));
  std::string output(std::max<off_t>(size - start, 0), '\0');
  const auto read_size = static_cast<int>(pread(file.get(), output.data(), output.size(), start));
  RETURN_IF_ERROR(uring::check_system_call(read_size, "read", path));
  output.resize(read_size);
  if (offset > 0 && read_size > 0) {
    // If the file system cannot punch holes, the bytes before `offset` only stay allocated.
    fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, static_cast<off_t>(offset));
  }
  return LogTail{.output = std::move(output), .end_offset = static_cast<uint64_t>(start + read_size)};
}

}  // namespace

void Console::use_log(std::string path, uint64_t offset) {
  log_path_ = std::move(path);
  log_offset_ = offset;
}

Task<Result<>> Console::fetch_output() {
  const Future<Result<>> result;
  fetches_.spawn([this, result]() -> Task<> {
    result.set_value(co_await (log_offset_ ? read_log() : read_ring_buffer()));
  });
  return result.wait();
}

Task<Result<>> Console::read_ring_buffer() {
  if (!has_ring_buffer_) {
    co_return {};
  }
  const Json arguments{{"device", kConsoleDevice}, {"size", kConsoleSize}, {"format", "base64"}};
  CO_ASSIGN_OR_RETURN(const Json encoded,
                      co_await monitor_.execute_command("ringbuf-read", arguments, kNoCommandTimeout));
  std::string new_output;
  if (!absl::Base64Unescape(get_string(encoded, ""), &new_output)) {
    co_return make_error(ErrorCode::kProtocolError, "the response to ringbuf-read is not base64");
  }
  append_output(new_output);
  co_return {};
}

Task<Result<>> Console::read_log() {
  const Semaphore::Permit permit = co_await log_mutex_.acquire();
  const auto consume = [path = log_path_, offset = log_offset_.value_or(0)] {
    return consume_log(path, offset);
  };
  CO_ASSIGN_OR_RETURN(const LogTail tail, co_await uring::call_on_worker(consume));
  append_output(tail.output);
  log_offset_ = tail.end_offset;
  co_return {};
}

void Console::append_output(std::string_view new_output) {
  output_ += new_output;
  const size_t excess_size = output_.size() - std::min(output_.size(), kConsoleSize);
  output_.erase(0, excess_size);
  start_offset_ += excess_size;
}

std::string Console::get_output(uint64_t offset) const {
  const uint64_t index = offset - std::min(offset, start_offset_);
  return index < output_.size() ? output_.substr(index) : "";
}

void Console::save_history(GuestState& state) const {
  state.set_console_id(id_);
  state.set_console_start_offset(start_offset_);
  state.set_console_output(output_);
}

void Console::load_history(const GuestState& state) {
  id_ = state.console_id();
  start_offset_ = state.console_start_offset();
  output_ = state.console_output();
}

}  // namespace handoff::qemu
