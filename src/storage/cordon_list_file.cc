#include "storage/cordon_list_file.h"

#include "common/log.h"
#include "io/file_util.h"

namespace handoff::storage {
namespace {

constexpr Duration kWriteRetryInterval = 5s;

}  // namespace

Task<> CordonListFile::load_list() {
  const Result<Buffer> contents = co_await read_file(file_system_, path_);
  if (contents ? !list_.ParseFromArray(contents->data(), static_cast<int>(contents->size()))
               : contents.error().code != ErrorCode::kNotFound) {
    log_warning("ignoring an unreadable cordon list: path={}", path_);
    list_.Clear();
  }
}

void CordonListFile::replace_list(wire::CordonList list) {
  list_ = std::move(list);
  has_unwritten_list_ = true;
  if (writer_.empty()) {
    writer_.spawn(write_latest_list());
  }
}

Task<> CordonListFile::write_latest_list() {
  while (std::exchange(has_unwritten_list_, false)) {
    const Result<> written =
        co_await replace_file(file_system_, path_, Buffer::copy_from(list_.SerializeAsString()));
    if (!written) {
      log_warning("cannot store the cordon list: error={}", written.error().message);
      has_unwritten_list_ = true;
      co_await sleep_for(kWriteRetryInterval);
    }
  }
}

}  // namespace handoff::storage
