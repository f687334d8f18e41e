#include "storage/engine/index/index_reserve.h"

#include "base/common/sizes.h"

namespace handoff::engine {
namespace {

constexpr Duration kReservePollInterval = 250ms;

Task<> release_reserve_when_full(FileSystem& file_system, std::string data_directory) {
  Result<SpaceUsage> usage;
  do {
    co_await sleep_for(kReservePollInterval);
    usage = co_await file_system.get_space_usage(data_directory);
  } while (!usage || usage->available_bytes >= kMiB);
  // The reserve may have been released before.
  std::ignore = co_await file_system.remove_file(get_index_reserve_path(data_directory));
}

}  // namespace

Task<Result<std::unique_ptr<KeyValueStore>>> open_index_using_reserve(Runtime& runtime,
                                                                      KeyValueStoreOpener open_store,
                                                                      std::string index_directory,
                                                                      std::string data_directory) {
  TaskScope scope;
  scope.spawn(release_reserve_when_full(runtime.get_file_system(), std::move(data_directory)));
  co_return co_await open_store(runtime, std::move(index_directory));
}

}  // namespace handoff::engine
