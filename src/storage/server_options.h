#pragma once

#include <string>
#include <vector>

#include "base/common/sizes.h"
#include "base/emulation/throttled_file_system.h"
#include "protocol/platform.pb.h"
#include "storage/engine/index/key_value_store.h"
#include "storage/identity/boot_record.h"
#include "storage/identity/directory_check.h"

namespace handoff::storage {

// docs/reference/storage.md describes the corresponding flags.
struct ServerOptions {
  std::string name;
  std::string data_directory;
  // 0 if it is unknown.
  uint64_t link_bytes_per_second = 0;
  std::string listen_address;
  // Empty selects the bound address.
  std::string advertise_address;
  // Empty selects `machine`.
  std::string failure_domain;
  std::string zone;
  // Empty if it is unknown. The server is then alone in its default failure domain.
  std::string machine;
  wire::Platform platform = wire::PLATFORM_VIRTUAL;
  std::vector<std::string> controller_addresses;
  // For all shards together. With 0, only the file system limits the size.
  uint64_t capacity_bytes = 0;
  // Whether the logs that grow fastest are refused before the server is full.
  bool limits_growth = true;
  // For all shards together. 0 stops the periodic scrub; reads still verify and repair.
  uint64_t scrub_bytes_per_second = 16 * kMiB;
  // The scrub exceeds that rate if a pass would take longer.
  Duration scrub_period = 7 * 24h;
  // For all shards together: the segment files that stay open.
  size_t max_open_segment_count = 512;
  engine::DeviceLimits device_limits;
  engine::KeyValueStoreOpener open_index;
  // Without it, data_directory is assumed to stay mounted.
  DirectoryCheck check_data_directory;
  // Without it, a restart of the process counts as a reboot.
  BootRecordOpener open_boot_record;
  // See wire::StorageStatus.
  std::string boot_id{};
  std::vector<std::string> machine_addresses{};
  std::function<int64_t()> get_certificate_expiry_time_ns = [] { return 0; };
};

}  // namespace handoff::storage
