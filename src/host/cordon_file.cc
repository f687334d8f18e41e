#include "host/cordon_file.h"

#include "common/log.h"
#include "io/file_util.h"

namespace handoff::host {
namespace {

constexpr Duration kWriteTimeout = 1s;

}  // namespace

Task<> CordonFile::load_state() {
  const Result<Buffer> contents = co_await read_file(file_system_, path_);
  if (contents ? !stored_state_.ParseFromArray(contents->data(), static_cast<int>(contents->size()))
               : contents.error().code != ErrorCode::kNotFound) {
    log_warning("ignoring an unreadable cordon file: path={}", path_);
    stored_state_.Clear();
  }
  latest_state_ = stored_state_;
}

void CordonFile::start_update(const wire::CordonState& state) {
  if (state.version() > latest_state_.version()) {
    latest_state_ = state;
    if (writer_.empty()) {
      writer_.spawn(write_latest_state());
    }
  }
}

Task<> CordonFile::update_state(wire::CordonState state) {
  start_update(state);
  if (!writer_.empty()) {
    co_await write_ended_.wait_until(get_time() + kWriteTimeout);
  }
}

Task<> CordonFile::write_latest_state() {
  while (stored_state_.version() < latest_state_.version()) {
    const wire::CordonState state = latest_state_;
    const Result<> written =
        co_await replace_file(file_system_, path_, Buffer::copy_from(state.SerializeAsString()));
    if (!written) {
      log_warning("cannot store the cordons: error={}", written.error().message);
    }
    stored_state_ = state;
  }
  write_ended_.notify_all();
}

}  // namespace handoff::host
